package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// fallBehind keeps a write from the given nodes until the holder has only its disk's copy.
func fallBehind(c *cluster, holder *node, away ...*node) {
	for _, n := range away {
		n.stalled[loop.LogLane] = true
	}
	c.await("silence", func() bool { return holder.Peers.Node(away[0].loop.Node).Condition == health.Silent })
	holder.add("k")
	for _, n := range away {
		n.stalled[loop.LogLane] = false
	}
}

// pretendedBacklog makes a node busy.
const pretendedBacklog = admission.BusyBacklog + 1

// pretendBusy also puts off the batch that the holder would send it all the same.
func (n *node) pretendBusy(holder *node) {
	n.applier.Bytes += pretendedBacklog
	holder.Peers.Links.Find(n.loop.Node).CatchUp.ResumesAt = clock.Never
}

func (n *node) applied() uint64 { return n.Replicas.Get(theRange).State.Applied.Index }

func TestBusyFollowerCatchesUpOnlyOnceItIsAtEaseNeededOrDue(t *testing.T) {
	for name, relieve := range map[string]func(c *cluster, busy *node){
		"at ease": func(_ *cluster, busy *node) { busy.applier.Bytes -= pretendedBacklog },
		"its turn": func(c *cluster, busy *node) {
			for _, n := range c.nodes {
				if l := n.Peers.Links.Find(busy.loop.Node); l != nil {
					l.CatchUp.ResumesAt = 0
				}
			}
		},
		"needed": func(c *cluster, busy *node) { c.other(busy).stalled[loop.LogLane] = true },
	} {
		t.Run(name, func(t *testing.T) {
			c, holder := newCluster(t, voters(3)...)
			busy := c.other(holder)
			busy.pretendBusy(holder)
			fallBehind(c, holder, busy)
			written := holder.applied()
			c.advance(4 * peer.FollowerCheck)
			if busy.applied() >= written {
				t.Fatal("a busy follower was sent old entries that its range could do without")
			}
			relieve(c, busy)
			c.await("the follower to catch up", func() bool { return busy.applied() >= written })
			if !holder.serving() || holder.loop.Counters.Acquisitions != 1 {
				t.Error("the holder lost its lease meanwhile")
			}
		})
	}
}

func TestFollowerThatLacksCommittedEntriesDoesNotCampaign(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	busy := c.other(holder)
	busy.pretendBusy(holder)
	fallBehind(c, holder, busy)
	before := busy.loop.Counters.Campaigns
	c.advance(15 * time.Second)
	if r := busy.Replicas.Get(theRange); r.Report().Reason != keeper.CatchingUp || busy.loop.Counters.Campaigns != before {
		t.Errorf("it campaigned %d times, and is %q", busy.loop.Counters.Campaigns-before, r.Report().Reason)
	}
}

func TestFollowerDoesNotSayThatItHasCaughtUpAsItsStallEnds(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	away := c.other(holder)
	fallBehind(c, holder, away)
	away.stalled[loop.LogLane] = true
	c.advance(4 * peer.FollowerCheck)
	// The news takes a while to reach the holder, as it does from another region.
	away.stalled[loop.LogLane], away.muted = false, true
	for range 3 * health.Tick / step {
		if c.advance(step); away.Monitor.Status().CaughtUp {
			t.Fatalf("it says so at entry %d of %d", away.applied(), holder.applied())
		}
	}
	away.muted = false
	c.await("the follower to catch up", func() bool { return away.Monitor.Status().CaughtUp })
}

func TestAReturnRenewsNoLeaseThatHasAMajorityWithoutIt(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	returned := c.other(holder)
	returned.deaf, returned.muted = true, true
	c.advance(2 * health.Silence)
	renewals := holder.loop.Counters.RenewalEntries + 1
	c.await("a renewal", func() bool { return holder.loop.Counters.RenewalEntries == renewals })
	returned.deaf, returned.muted = false, false
	c.advance(time.Second)
	if extra := holder.loop.Counters.RenewalEntries - renewals; extra != 0 {
		t.Errorf("the return cost %d renewals", extra)
	}

	// The lease is now far from its next renewal, and cannot do without the node that returned.
	third := c.other(returned)
	third.deaf, third.muted = true, true
	c.advance(health.Silence + 3*health.Tick)
	if !holder.serving() || holder.loop.Counters.Acquisitions != 1 {
		t.Error("the holder does not count the promises of the node that returned")
	}
}
