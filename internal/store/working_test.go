package store

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

func (n *node) syncing() bool { return len(n.jobs[loop.LogLane]) > 0 }

func TestALateLoopIsNeitherAStallNorASlowDisk(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	c.await("a sync", holder.syncing)
	holder.jobs[loop.LogLane][0]()
	holder.jobs[loop.LogLane] = nil
	c.now = c.now.Add(3 * health.Tick)
	if !holder.Peers.Working() {
		t.Error("a node whose loop is three ticks late sends its clients away")
	}
	c.advance(step)
	if holder.Peers.Self.Disk.Pace() > 0 {
		t.Error("it takes its disk for slow")
	}
}

func TestAStalledSyncSendsClientsAway(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.stalled[loop.LogLane] = true
	c.await("a sync", holder.syncing)
	c.advance(holder.Peers.StalledSync())
	if holder.Peers.Working() {
		t.Error("it says that it works")
	}
}

func TestANodeThatHearsOnlyAMinoritySendsClientsAway(t *testing.T) {
	c, holder := newCluster(t, voters(5)...)
	for _, n := range c.nodes {
		n.muted = n != holder && n != c.other(holder)
	}
	c.advance(health.Silence + 2*health.Tick)
	if holder.Peers.Working() {
		t.Error("it says that it works, since it hears its neighbour")
	}
}
