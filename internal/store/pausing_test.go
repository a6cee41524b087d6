package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// strainingBacklog makes a node say that it is strained, though it would still take appends.
const strainingBacklog = admission.MaxFollowerBacklog / 2

func TestAStrainedFollowerIsSentNoEntriesAndDisturbsNobody(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	strained := c.other(holder)
	strained.applier.Bytes += strainingBacklog
	c.advance(2 * health.Tick)
	before, campaigns := holder.applied(), strained.loop.Counters.Campaigns
	for range 15 {
		holder.add("k")
		c.advance(time.Second)
	}
	if strained.applied() > before || strained.loop.Counters.Campaigns != campaigns {
		t.Errorf("it went from entry %d to %d, and campaigned %d times", before, strained.applied(), strained.loop.Counters.Campaigns-campaigns)
	}
	written := holder.applied()
	strained.applier.Bytes -= strainingBacklog
	c.await("the follower to catch up", func() bool { return strained.applied() >= written })
}

func TestARangeKeepsItsLeaseWhenItComesToNeedAPausedFollower(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	strained := c.other(holder)
	strained.applier.Bytes += strainingBacklog
	c.advance(2 * health.Tick)
	holder.add("k")
	written := holder.applied()
	c.other(strained).stalled[loop.LogLane] = true
	c.advance(15 * time.Second)
	if !holder.serving() || holder.loop.Counters.Acquisitions != 1 || strained.applied() < written {
		t.Errorf("serving is %t after %d acquisitions, with the follower at entry %d of %d",
			holder.serving(), holder.loop.Counters.Acquisitions, strained.applied(), written)
	}
}

// It is not pinged, since its leader already knows what it lacks.
func TestAFollowerThatRejectedAnAppendDoesNotCampaign(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	busy := c.other(holder)
	busy.pretendBusy(holder)
	c.advance(time.Second)
	busy.deaf = true
	holder.add("k")
	busy.deaf = false
	holder.add("k")
	before := busy.loop.Counters.Campaigns
	if c.advance(15 * time.Second); busy.loop.Counters.Campaigns != before {
		t.Errorf("it campaigned %d times", busy.loop.Counters.Campaigns-before)
	}
}

// In a flood most nodes are strained, and catching them up at full speed would add to it.
func TestAStrainedFollowerIsNotCaughtUpWhileAnotherStrainedOneIsCurrent(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	paused := c.other(holder)
	paused.applier.Bytes += strainingBacklog
	c.advance(2 * health.Tick)
	holder.add("k")
	written := holder.applied()
	c.other(paused).applier.Bytes += strainingBacklog
	if c.advance(15 * time.Second); paused.applied() >= written || !holder.serving() {
		t.Errorf("it is at entry %d of %d, and serving is %t", paused.applied(), written, holder.serving())
	}
}
