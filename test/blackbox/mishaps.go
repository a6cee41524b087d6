package main

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

// mishaps are an operator's bad days, on which several features work at once.
var mishaps = []fault{
	// The holder wakes with no clock that can tell it how long it slept.
	{"frozen-machine", false, func(t *trial) {
		t.aimAtHot()
		t.fail(t.victim)
		t.fault("freeze-machine", t.victim)
		t.fault("isolate", t.victim)
		t.wait(3 * time.Second)
		t.thawMachine()
		// Its wall clock stays behind until it starts again.
		t.sigkill(t.victim)
	}},
	{"late-mount", true, func(t *trial) { t.mountLate(t.some(3)) }},
	{"two-copies", true, func(t *trial) { t.copyTwo() }},
	{"rot", true, func(t *trial) {
		t.rot(t.some(3))
		var working sync.WaitGroup
		working.Go(t.run.backUp)
		t.scrub()
		working.Wait()
	}},
	{"wrong-year", true, func(t *trial) {
		req := t.run.client.write(batch(add(merchant(0, 1)+"year", 1)))
		first := t.run.client.settle(t.ctx, req)
		t.lab("fault", "skew", "--node", list(t.some(5)), "--by=-8760h")
		t.wait(3 * time.Second)
		// A caller that lost the first answer must not now be told that its write had no effect.
		again := t.run.client.attempt(t.ctx, anyNode(), routed, req, 2*time.Second)
		t.run.refused.check(!fromTheFuture(again), func() string { return fmt.Sprintf("first %v\nagain %v", first, again) })
	}},
}

func (t *trial) some(count int) []labNode {
	nodes := t.all()
	t.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes[:count]
}

// scrub must find and mend all that is wrong with the tables.
func (t *trial) scrub() {
	out, code := t.run.lab.operate("scrub")
	t.run.scrubbed.check(code == 0, func() string { return out })
}

// rot changes one byte of a table under each running node.
func (t *trial) rot(nodes []labNode) {
	for _, n := range nodes {
		t.victim = n
		s := scene{dir: t.run.lab.dataDir(n), now: t.photographLive(), random: t.random}
		name := s.any(tables)
		at := t.random.IntN(len(s.now[name]))
		file, err := os.OpenFile(s.dir+"/"+name, os.O_WRONLY, 0)
		if errors.Is(err, os.ErrNotExist) {
			continue // A compaction has replaced it.
		}
		if err == nil {
			_, err = file.WriteAt([]byte{^s.now[name][at]}, int64(at))
			err = errors.Join(err, file.Close())
		}
		t.err = errors.Join(t.err, err)
	}
}

// mountLate runs nodes on empty directories for a while, and then on their own. Each must be its old self.
func (t *trial) mountLate(nodes []labNode) {
	was := map[labNode]uint32{}
	for _, n := range nodes {
		was[n] = t.clusterID(n)
	}
	unmounted := func(n labNode) string { return fmt.Sprint(t.run.lab.dir, "/unmounted-", n) }
	t.kill("kill", nodes...)
	for _, n := range nodes {
		dir := t.run.lab.dataDir(n)
		t.err = errors.Join(t.err, os.Rename(dir, unmounted(n)), os.Mkdir(dir, 0o700))
	}
	t.revive()
	t.wait(time.Second)
	t.waitUpTo(6 * time.Second)
	t.kill("kill", nodes...)
	for _, n := range nodes {
		dir := t.run.lab.dataDir(n)
		t.err = errors.Join(t.err, os.RemoveAll(dir), os.Rename(unmounted(n), dir))
	}
	t.revive()
	for _, n := range nodes {
		t.victim = n
		t.awaitReturn(harm{name: "late-mount", fate: kept}, was[n]).check(t.run.promises)
	}
}

// copyTwo starts two nodes on copies at once, so that each needs the other as a witness.
// Each copy is either current or some seconds old.
func (t *trial) copyTwo() {
	nodes := t.some(2)
	was, old := map[labNode]uint32{}, map[labNode]image{}
	for _, t.victim = range nodes {
		was[t.victim], old[t.victim] = t.clusterID(t.victim), t.photographLive()
	}
	t.wait(2 * time.Second)
	t.kill("kill", nodes...)
	copies := map[labNode]harm{}
	for _, t.victim = range nodes {
		copies[t.victim] = []harm{oldCopy, currentCopy}[t.random.IntN(2)]
		t.harm(copies[t.victim], old[t.victim])
	}
	t.revive()
	// A current copy waits for the node that an old one was, until the operator gives that up.
	for _, n := range nodes {
		if copies[n].fate == replaced && await(t.ctx, time.Minute, func() bool { id := t.clusterID(n); return id != 0 && id != was[n] }) {
			t.operate("node", "decommission", fmt.Sprint(was[n]), "--wait=false")
		}
	}
	for _, t.victim = range nodes {
		t.awaitReturn(copies[t.victim], was[t.victim]).check(t.run.promises)
	}
}
