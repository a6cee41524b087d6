package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

func TestCatchUpAllowance(t *testing.T) {
	const some = 4 * minAllowance
	for _, c := range []struct {
		name       string
		was        linkCatchUps
		busy       bool
		want, left int
	}{
		{"a new link gets the least", linkCatchUps{}, false, minAllowance, minAllowance},
		{"one that is not used up stays", linkCatchUps{allowance: some, spent: some - 1}, false, some, some},
		{"one that is used up grows", linkCatchUps{allowance: some, spent: some}, false, some + some/4, some + some/4},
		{"and an overdraft is carried over", linkCatchUps{allowance: some, spent: some + 10}, false, some + some/4, some + some/4 - 10},
		{"up to a limit", linkCatchUps{allowance: maxAllowance, spent: maxAllowance}, false, maxAllowance, maxAllowance},
		{"a busy follower halves it, and gets nothing", linkCatchUps{allowance: some}, true, some / 2, 0},
	} {
		c.was.refill(false, c.busy)
		if c.was.allowance != c.want || c.was.allowance-c.was.spent != c.left {
			t.Errorf("%s: %d of %d is spent, want %d of %d left", c.name, c.was.spent, c.was.allowance, c.left, c.want)
		}
	}
}

func TestBusyLeaderGoesOnSendingAtHalfThePace(t *testing.T) {
	c := linkCatchUps{allowance: 4 * minAllowance}
	c.refill(true, false)
	if c.allowance-c.spent != 2*minAllowance {
		t.Errorf("%d of %d is spent", c.spent, c.allowance)
	}
}

// fallBehind keeps a write from the given nodes until the holder has only its disk's copy.
func fallBehind(c *cluster, holder *node, away ...*node) {
	for _, n := range away {
		n.stalled[LogLane] = true
	}
	c.await("silence", func() bool { return holder.node(away[0].cfg.Node).Condition == health.Silent })
	holder.add("k")
	for _, n := range away {
		n.stalled[LogLane] = false
	}
}

// pretendedBacklog makes a node busy.
const pretendedBacklog = admission.BusyBacklog + 1

// pretendBusy also puts off the one beat in ten in which the holder would send it entries.
func (n *node) pretendBusy(holder *node) {
	n.applier.bytes += pretendedBacklog
	holder.links.find(n.cfg.Node).catchUps.paused = -1000
}

func (n *node) applied() uint64 { return n.replicas[theRange].state.Applied.Index }

func TestBusyFollowerCatchesUpOnlyOnceItIsAtEaseNeededOrDue(t *testing.T) {
	for name, relieve := range map[string]func(c *cluster, busy *node){
		"at ease": func(_ *cluster, busy *node) { busy.applier.bytes -= pretendedBacklog },
		"its turn": func(c *cluster, busy *node) {
			for _, n := range c.nodes {
				if l := n.links.find(busy.cfg.Node); l != nil {
					l.catchUps.paused = 0
				}
			}
		},
		"needed": func(c *cluster, busy *node) { c.other(busy).stalled[LogLane] = true },
	} {
		t.Run(name, func(t *testing.T) {
			c, holder := newCluster(t, voters(3)...)
			busy := c.other(holder)
			busy.pretendBusy(holder)
			fallBehind(c, holder, busy)
			written := holder.applied()
			c.advance(4 * followerCheck)
			if busy.applied() >= written {
				t.Fatal("a busy follower was sent old entries that its range could do without")
			}
			relieve(c, busy)
			c.await("the follower to catch up", func() bool { return busy.applied() >= written })
			if !holder.serving() || holder.counters.Acquisitions != 1 {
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
	before := busy.counters.Campaigns
	c.advance(15 * time.Second)
	if r := busy.replicas[theRange]; r.keeping.reason != keeper.CatchingUp || busy.counters.Campaigns != before {
		t.Errorf("it campaigned %d times, and is %q", busy.counters.Campaigns-before, r.keeping.reason)
	}
}

func TestFollowerDoesNotSayThatItHasCaughtUpAsItsStallEnds(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	away := c.other(holder)
	fallBehind(c, holder, away)
	away.stalled[LogLane] = true
	c.advance(4 * followerCheck)
	// The news takes a while to reach the holder, as it does from another region.
	away.stalled[LogLane], away.muted = false, true
	for range 3 * health.Beat / step {
		if c.advance(step); away.Status().CaughtUp {
			t.Fatalf("it says so at entry %d of %d", away.applied(), holder.applied())
		}
	}
	away.muted = false
	c.await("the follower to catch up", func() bool { return away.Status().CaughtUp })
}
