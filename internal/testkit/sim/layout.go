package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

const (
	replicasPerRange = 5
	maxMachines      = 9
	// ballastBytes is enough, twice over, to make a snapshot take the path of large ones.
	ballastBytes = 600 << 10
)

// layout is a cluster as it starts. Machines take the regions in turn.
type layout struct {
	machines int
	// Each region's keys, which prefer it, are cut into rangesPerRegion.
	rangesPerRegion, systemRanges int
	// delay is one way between neighbouring regions. The outer two are twice as far apart.
	delay time.Duration
	// logEntries is about how many a node keeps.
	logEntries int
	ballast    bool
	// busy has any request count as a heavy load, which brings short timeouts.
	busy bool
	// trustDisks has every marker outlast a reboot, which a restored disk makes unsafe.
	trustDisks bool
	// version is the cluster's version at the start, or zero for the latest.
	version version.Cluster
}

func (l layout) String() string {
	return fmt.Sprintf("%d machines, %d user and %d system ranges, regions %v apart, logs of %d entries, ballast %t",
		l.machines, l.rangesPerRegion*len(regions), l.systemRanges, l.delay, l.logEntries, l.ballast)
}

func (l layout) retention() loop.Retention {
	size := func(entries int) loop.LogSize { return loop.LogSize{Bytes: 1 << 20, Entries: entries} }
	return loop.Retention{
		Usual: size(l.logEntries), Extended: size(2 * l.logEntries), Growth: size(l.logEntries),
		Deferred: l.deferredBytes(),
		Segment:  raftlog.Options{SegmentBytes: 32 << 10, SegmentEntries: l.logEntries / 2},
	}
}

// deferredBytes has the followers of most clusters read nearly every write back from their logs.
func (l layout) deferredBytes() int { return l.machines % 3 * 100 }

// found bootstraps a cluster and starts it.
func (w *world) found(l layout) {
	w.layout = l
	w.note(0, "%v", l)
	var policies []placement.Policy
	for i, region := range regions {
		policies = append(policies, placement.Policy{Prefix: []byte(region + "/"), Regions: []string{region, regions[(i+1)%len(regions)]}})
	}
	var err error
	w.table, err = placement.NewTable(policies)
	must(err)

	for i := range l.machines {
		m := &machine{world: w, index: i, region: i % len(regions)}
		m.gate = version.NewGate(cmp.Or(l.version, version.Latest))
		m.format()
		w.machines = append(w.machines, m)
	}
	for home := range regions {
		w.cut(group(home*groupsPerRegion), groupsPerRegion, l.rangesPerRegion, home)
	}
	w.cut(userGroups, int(allGroups-userGroups), l.systemRanges, 0)
	for _, m := range w.machines {
		m.seed(w.operator.directory)
		m.start()
	}
	w.every(operatorEvery, w.operator.tend)
	w.every(auditEvery, w.replicas.auditOne)
	w.every(gapStep, w.gaps.check)
}

// cut adds the given number of ranges, which share count groups from first on.
func (w *world) cut(first group, count, pieces, home int) {
	for i := range pieces {
		lo, hi := first+group(i*count/pieces), first+group((i+1)*count/pieces)
		desc := &ranges.Descriptor{ID: w.operator.newRangeID(), Space: lo.space(), Generation: 1, NextReplica: replicasPerRange + 1}
		if lo != 0 && lo != userGroups {
			desc.Span.Start = groupNames[lo]
		}
		if hi != userGroups && hi != allGroups {
			desc.Span.End = groupNames[hi]
		}
		// Two at home, two in the next region, and the rest in the last.
		for step := range regions {
			there := w.inRegion((home + step) % len(regions))
			for n := range min(2, len(there), replicasPerRange-len(desc.Replicas)) {
				m := there[(i+n)%len(there)]
				desc.Replicas = append(desc.Replicas, ranges.Replica{ID: ranges.ReplicaID(len(desc.Replicas) + 1), Node: m.node, Region: regions[m.region]})
			}
		}
		w.operator.learn(desc)
	}
}

func (w *world) inRegion(region int) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.region != region })
}

// seed writes the machine's first replicas.
func (m *machine) seed(descs []*ranges.Descriptor) {
	engine := m.disk.openEngine()
	writer, revision := engine.NewWriter(), int64(replica.Origin.Index)
	for _, desc := range descs {
		if _, here := desc.On(m.node); !here {
			continue
		}
		writer.SaveDescriptor(desc)
		first := replica.Initial(desc, revision)
		first.Roll.Strict = true
		writer.SaveProgress(&first)
		for g := range groupsOf(desc).all() {
			writer.Put(g.space(), g.key(countKey), []byte("0"), revision)
			writer.Put(g.space(), g.key(valueKey), []byte("0"), revision)
			if g == 0 && m.layout.ballast {
				writer.Put(g.space(), g.key(ballastKey+"1"), make([]byte, ballastBytes), revision)
				writer.Put(g.space(), g.key(ballastKey+"2"), make([]byte, ballastBytes), revision)
			}
		}
	}
	must(writer.Commit())
	must(engine.Flush())
	must(engine.Close())
}
