package cut

import (
	"slices"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// The model tries every order of one cut's steps among three processes, with two keys,
// holds that lapse, and two writes: B begins once A has applied. It runs the real Gate,
// IsMark and Admits. A process that dies, or is frozen, simply takes no more steps.
const (
	processes      = 3
	judged, rivals = Epoch(2), Epoch(3)
)

// Each beginning allows different events. All at once, they
// would make too many states for a test.
var (
	twoRanges = world{ranges: [2]modelRange{{keys: 1}, {keys: 2, leader: 1, holder: 1}}, takeovers: 2}
	maySplit  = world{ranges: [2]modelRange{{keys: 3}}, takeovers: 1}
	// withRival lets another backup cut at a later epoch.
	withRival = world{ranges: twoRanges.ranges, takeovers: 1, rival: true}
)

// flaw is a rule that a search leaves out, to show that it is needed.
type flaw string

const (
	none               flaw = ""
	writesPassTheHold  flaw = "writes are not held"
	leasesPassTheHold  flaw = "acquisitions are not held"
	resumeEarly        flaw = "the coordinator resumes before all have held"
	noConfirmation     flaw = "a lapsed hold counts"
	anyHolder          flaw = "a mark counts whoever held the lease"
	laterEpochMarks    flaw = "an entry of a later epoch is a mark"
	unstampedAfterward flaw = "writes are not stamped"
)

type entryKind uint8

const (
	noEntry entryKind = iota
	writeA
	writeB
	renewal
	acquisition
	split
)

type entry struct {
	kind  entryKind
	epoch uint8
}

type modelRange struct {
	// keys has a bit for each of its keys, and is zero before it exists.
	keys uint8
	// leader proposes, and holder made the last acquisition to apply.
	leader, holder uint8
	log            [2]entry
	epoch          uint8
}

type write struct {
	key               uint8
	applied, inBackup bool
}

type world struct {
	gates  [processes]Gate
	ranges [2]modelRange
	writes [2]write
	// Each of these has a bit for each process.
	named, held, confirmed uint8
	resuming               bool
	// takeovers and rival are the events that may yet happen.
	takeovers uint8
	rival     bool
	// marked has the keys whose marks the coordinator may use.
	marked uint8
	// owed means that A had applied before the cut began.
	owed bool
}

func process(p uint8) Process { return Process{Node: ranges.NodeID(p + 1), Process: 1} }

func (w *world) violation(f flaw) string {
	a, b := w.writes[0], w.writes[1]
	switch {
	case !w.resuming || w.marked != 3 || w.confirmed != w.named && f != noConfirmation:
		return ""
	case b.inBackup && !a.inBackup:
		return "the backup has B and lacks A"
	case w.owed && !a.inBackup:
		return "the backup lacks a write from before it began"
	}
	return ""
}

// step calls change on a copy of the world, which is a successor if it reports true.
type step func(name string, change func(*world) bool)

func (w world) coordinate(f flaw, try step) {
	for named := uint8(1); w.named == 0 && named < 1<<processes; named++ {
		try("name", func(n *world) bool { n.named, n.owed = named, n.writes[0].applied; return true })
	}
	try("instant", func(n *world) bool {
		n.resuming = true
		return n.named != 0 && (n.held == n.named || f == resumeEarly)
	})
	for p := range processes {
		bit := uint8(1) << p
		try("hold", func(n *world) bool {
			n.held |= bit
			return w.named&^w.held&bit != 0 && n.gates[p].Hold(judged, 0) == nil
		})
		try("lapse", func(n *world) bool {
			// Resume now refuses, so only a coordinator that ignores that can go on to a backup.
			n.gates[p].Lapse(clock.Mono(MaxHold))
			return f == noConfirmation || n.gates[p].Resume(judged) == nil
		})
		try("resume", func(n *world) bool {
			n.confirmed |= bit
			return n.resuming && n.gates[p].Resume(judged) == nil
		})
		try("rival cut", func(n *world) bool {
			n.rival = false
			return w.rival && n.gates[p].Hold(rivals, 0) == nil && n.gates[p].Resume(rivals) == nil
		})
	}
}

func (w *world) propose(i int, kind entryKind, f flaw) bool {
	r := &w.ranges[i]
	e := entry{kind, uint8(w.gates[r.leader].Stamp(Epoch(r.epoch)))}
	if f == unstampedAfterward && kind <= writeB {
		e.epoch = 0
	}
	free := slices.Index(r.log[:], entry{})
	if free < 0 || r.log[0].kind == kind {
		return false
	}
	r.log[free] = e
	return true
}

func (w world) serve(i int, f flaw, try step) {
	r := w.ranges[i]
	for j, kind := range []entryKind{writeA, writeB} {
		for _, key := range []uint8{1, 2} {
			try("write", func(n *world) bool {
				n.writes[j].key = key
				return w.writes[j].key == 0 && r.keys&key != 0 && (j == 0 || w.writes[0].applied) &&
					(!w.gates[r.leader].Holding() || f == writesPassTheHold) && n.propose(i, kind, f)
			})
		}
	}
	try("renew", func(n *world) bool { return r.log[0] == entry{} && n.propose(i, renewal, f) })
	try("split", func(n *world) bool { return r.keys == 3 && n.propose(i, split, f) })
	for p := range uint8(processes) {
		try("take over", func(n *world) bool {
			// What the last leader had not committed is lost.
			n.takeovers, n.ranges[i].leader, n.ranges[i].log = n.takeovers-1, p, [2]entry{}
			return p != r.leader && w.takeovers > 0 && (!w.gates[p].Holding() || f == leasesPassTheHold) && n.propose(i, acquisition, f)
		})
	}
	try("apply", func(n *world) bool { return r.log[0] != entry{} && n.apply(i, f) })
}

func (w *world) apply(i int, f flaw) bool {
	r := &w.ranges[i]
	e, before := r.log[0], Epoch(r.epoch)
	r.log, r.epoch = [2]entry{r.log[1]}, max(r.epoch, e.epoch)
	named := Named{}
	for p := range uint8(processes) {
		named[process(p)] = w.named&(1<<p) != 0
	}
	isMark := IsMark(judged, before, Epoch(r.epoch)) || f == laterEpochMarks && before < judged && Epoch(r.epoch) > judged
	if isMark && !named.Admits(process(r.holder)) && f != anyHolder || !isMark && before < judged && Epoch(r.epoch) > judged {
		return false // The range can never be marked, so no backup can follow.
	}
	if isMark {
		w.marked |= r.keys
		for j := range w.writes {
			w.writes[j].inBackup = w.writes[j].inBackup || w.writes[j].applied && w.writes[j].key&r.keys != 0
		}
	}
	switch e.kind {
	case writeA, writeB:
		written := &w.writes[e.kind-writeA]
		written.applied = r.keys&written.key != 0
	case acquisition:
		r.holder = r.leader
	case split:
		w.ranges[1], r.keys = modelRange{keys: 2, leader: r.leader, holder: r.holder, epoch: r.epoch}, 1
	case noEntry, renewal:
	}
	return true
}

// search returns the shortest way to a wrong backup, if there is one, and how many states
// it saw in all and with a usable backup.
func search(f flaw, beginnings ...world) (violation string, states, usable int) {
	type origin struct {
		parent int32
		step   string
	}
	queue := slices.Clone(beginnings)
	origins, seen := slices.Repeat([]origin{{parent: -1}}, len(queue)), map[world]bool{}
	var next world
	for at := 0; at < len(queue); at++ {
		w := queue[at]
		if wrong := w.violation(f); wrong != "" {
			var steps []string
			for o := origins[at]; o.parent >= 0; o = origins[o.parent] {
				steps = slices.Insert(steps, 0, o.step)
			}
			return wrong + ", after: " + strings.Join(steps, ", "), len(queue), usable
		}
		if w.resuming && w.marked == 3 && w.confirmed == w.named {
			usable++
			continue // Nothing that follows changes the backup.
		}
		try := func(name string, change func(*world) bool) {
			if next = w; change(&next) && next != w && !seen[next] {
				seen[next], queue, origins = true, append(queue, next), append(origins, origin{int32(at), name})
			}
		}
		w.coordinate(f, try)
		for i, r := range w.ranges {
			if r.keys != 0 {
				w.serve(i, f, try)
			}
		}
	}
	return "", len(queue), usable
}

func TestNoOrderOfEventsGivesAWrongBackup(t *testing.T) {
	violation, states, usable := search(none, twoRanges, maySplit, withRival)
	if violation != "" || usable == 0 {
		t.Fatalf("%d backups were usable, and the search found %q", usable, violation)
	}
	t.Logf("%d states, of which %d have a usable backup", states, usable)
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, f := range []flaw{writesPassTheHold, leasesPassTheHold, resumeEarly, noConfirmation, anyHolder, laterEpochMarks, unstampedAfterward} {
		t.Run(string(f), func(t *testing.T) {
			beginning := twoRanges
			if f == laterEpochMarks {
				beginning = withRival
			}
			violation, states, _ := search(f, beginning)
			if violation == "" {
				t.Fatalf("none of %d states has a wrong backup", states)
			}
			t.Log(violation)
		})
	}
}
