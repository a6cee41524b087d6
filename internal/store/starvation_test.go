package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/support"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// holdUp lets time pass in which no store has a turn.
func (c *cluster) holdUp(length time.Duration) {
	c.clockMu.Lock()
	defer c.clockMu.Unlock()
	c.now = c.now.Add(length)
}

func TestPromisesThatLapseWithNoElectionCostNoRenewal(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	c.advance(time.Second)
	renewals := holder.loop.Counters.RenewalEntries + 1
	c.await("a renewal", func() bool { return holder.loop.Counters.RenewalEntries == renewals })
	c.advance(5 * health.Tick)

	c.holdUp(support.MaxLength + health.Tick)
	if holder.serving() {
		t.Fatal("it serves on promises that have run out")
	}
	c.await("the holder to serve again", holder.serving)
	if extra := holder.loop.Counters.RenewalEntries - renewals; extra != 0 || holder.loop.Counters.Acquisitions != 1 {
		t.Errorf("the lapse cost %d renewals and %d acquisitions", extra, holder.loop.Counters.Acquisitions-1)
	}
}

func TestMovesThatHaveNotFinishedHoldOthersBack(t *testing.T) {
	c := newCrowd(t, 300)
	holder, target := c.nodes[0], c.nodes[1]
	target.Peers.Hooks.Dispatch = func(*consensus.Message, *peer.Link) {}
	before := holder.loop.Counters.Moves
	c.prefer("b", "a", "c", "d", "e")
	for range time.Second / step {
		if c.advance(step); c.ranges-holder.Peers.Self.Leases > c.ranges/3 {
			t.Fatalf("only %d of %d leases are held", holder.Peers.Self.Leases, c.ranges)
		}
	}
	if holder.loop.Counters.Moves == before {
		t.Error("no move began")
	}
}

func TestRenewalsThatAPauseHasBunchedSpreadOutAgain(t *testing.T) {
	c := newCrowd(t, 300)
	count := &c.nodes[0].loop.Counters.RenewalEntries
	c.holdUp(13 * health.Tick)
	c.advance(time.Second)
	for range 10 * time.Second / health.Tick {
		before := *count
		if c.advance(health.Tick); int(*count-before) > c.ranges/10 {
			t.Fatalf("one tick renewed %d of %d leases", *count-before, c.ranges)
		}
	}
	if c.nodes[0].loop.Counters.Acquisitions != uint64(c.ranges) {
		t.Error("the pause cost leases, so their acquisitions have spread them")
	}
}

func TestANodeThatTicksInEveryTurnStillSendsItsFrames(t *testing.T) {
	const ticks = 20
	c, holder := newCluster(t, voters(3)...)
	c.advance(time.Second)
	follower := c.other(holder)
	before := follower.loop.Counters.Frames
	for range ticks {
		c.holdUp(health.Tick)
		if _, err := follower.Turn(); err != nil {
			t.Fatal(err)
		}
	}
	if sent := follower.loop.Counters.Frames - before; sent < ticks {
		t.Errorf("it sent its two peers %d frames in %d ticks", sent, ticks)
	}
}
