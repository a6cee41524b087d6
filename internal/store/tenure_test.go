package store

import (
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

func TestNewHolderWaitsForItsEngine(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	target := c.other(holder)
	c.await("a fit target", func() bool { return holder.Peers.Node(target.loop.Node).Condition == health.Fit })
	target.stalled[loop.ApplyLane] = true
	holder.add("k")
	holder.Replicas.Transfer(theRange, target.loop.Node, c.must)
	c.await("the acquisition", target.Replicas.Get(theRange).Holding)

	answer := target.get("k")
	c.advance(health.Tick)
	target.stalled[loop.ApplyLane] = false
	if kvs := c.result(answer).Kvs; len(kvs) != 1 {
		t.Errorf("a read missed an acknowledged write: got %v", kvs)
	}
}

func TestWriteFollowsTheAcquisitionIntoTheLog(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	target := c.other(holder)
	c.await("a fit target", func() bool { return holder.Peers.Node(target.loop.Node).Condition == health.Fit })
	holder.Replicas.Transfer(theRange, target.loop.Node, c.must)
	r := target.Replicas.Get(theRange)
	c.await("the acquisition to be proposed", r.Acquiring)
	target.stalled[loop.LogLane] = true // So that it cannot apply.

	id := &api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: make([]byte, 16)}
	write, read := target.submit(id, &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte("k"), Delta: 1}}}), target.get("k")
	c.advance(2 * step) // One to admit the write, and one to propose it once it is evaluated.
	if !r.Acquiring() || target.loop.Counters.Writes != 1 || *write != nil || *read != nil {
		t.Fatalf("it has proposed %d writes, and answered %v and %v", target.loop.Counters.Writes, *write, *read)
	}
	target.stalled[loop.LogLane] = false
	if sum := c.result(write).Number; sum != 1 {
		t.Errorf("the sum is %d", sum)
	}
}

func TestHolderServesReadsUntilItsTargetIsReadyToCommit(t *testing.T) {
	c, holder := newCluster(t, voters(5)...)
	target := c.other(holder)
	c.advance(3 * time.Second)
	holder.Replicas.Transfer(theRange, target.loop.Node, c.must)
	c.await("the acquisition to be proposed", target.Replicas.Get(theRange).Acquiring)
	id := &api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: make([]byte, 16)}
	write, read := holder.submit(id, &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte("k"), Delta: 1}}}), holder.get("k")
	c.advance(step)
	if refusal := (*write).GetError(); !refusal.GetMoving() || refusal.GetHolder() != uint32(target.loop.Node) || (*read).GetResult() == nil {
		t.Errorf("the holder answered a write with %v, and a read with %v", *write, *read)
	}
	c.await("the holder to stop", func() bool {
		if target.Replicas.Get(theRange).Group.Committed().Term > holder.Replicas.Get(theRange).State.Lease.Term && holder.serving() {
			t.Fatal("the target has committed beside the holder")
		}
		return !holder.serving()
	})
	if c.advance(2 * step); !target.serving() {
		t.Error("the target does not serve on the holder's word")
	}
	c.advance(health.Tick)
}

// Until the upgrade is final, a release is the holder's word.
func TestHolderStopsServingInTheTurnThatItReleases(t *testing.T) {
	c, holder := newClusterAt(t, version.V4, replica.State{Applied: replica.Origin}, func(*node) {}, voters(3)...)
	target := c.other(holder).loop.Node
	c.await("a fit target", func() bool { return holder.Peers.Node(target).Condition == health.Fit })
	holder.Replicas.Transfer(theRange, target, func(error) {})
	c.advance(step)
	if holder.loop.Counters.Moves != 1 || holder.serving() {
		t.Errorf("after %d moves it serves %v", holder.loop.Counters.Moves, holder.Replicas.Leases())
	}
}

// failMove mutes one node, and returns once a move has been called off.
func (c *cluster) failMove(holder, target, muted *node) {
	c.await("a fit target", func() bool { return holder.Peers.Node(target.loop.Node).Condition == health.Fit })
	muted.muted = true
	holder.Replicas.Transfer(theRange, target.loop.Node, func(error) {})
	c.await("the move to fail", func() bool { return holder.loop.Counters.FailedMoves == 1 })
}

// promptlyReplaced unmutes n, which must depose the holder and cost the range one quick election.
func (c *cluster) promptlyReplaced(holder, n *node) {
	n.muted = false
	c.await("the holder to be deposed", func() bool { return !holder.Replicas.Get(theRange).Holding() })
	deposed := c.now
	c.await("a holder", func() bool { return slices.ContainsFunc(c.nodes, (*node).serving) })
	if gap := c.now.Mono.Sub(deposed.Mono); gap >= keeper.ElectionTime/2 {
		c.t.Errorf("after node %d was deposed, the range had no holder for %v", holder.loop.Node, gap)
	}
}

// The target has moved to a later term, so its return deposes the holder. Each node
// holds in turn, since they have different places in the order of candidates.
func TestHolderIsSoonReelectedWhenTheTargetOfAFailedMoveReturns(t *testing.T) {
	for i := range 5 {
		c, first := newCluster(t, voters(5)...)
		holder, target := c.nodes[i], c.other(c.nodes[i])
		c.advance(3 * time.Second)
		first.Replicas.Transfer(theRange, holder.loop.Node, c.must)
		c.await("the transfer", holder.serving)
		c.failMove(holder, target, target)
		c.advance(2 * time.Second)
		c.promptlyReplaced(holder, target)
	}
}

// Here the target's request for votes does arrive, once its disk lets it leave.
func TestHolderIsSoonReelectedWhenTheTargetOfAFailedMoveCampaignsLate(t *testing.T) {
	c, holder := newCluster(t, voters(5)...)
	target := c.other(holder)
	term := target.Replicas.Get(theRange).Group.Standing().Term
	c.await("a fit target", func() bool { return holder.Peers.Node(target.loop.Node).Condition == health.Fit })
	holder.Replicas.Transfer(theRange, target.loop.Node, func(error) {})
	c.await("its campaign", func() bool { return target.Replicas.Get(theRange).Group.Standing().Term > term })
	target.stalled[loop.LogLane] = true
	c.await("the lease to be taken back", func() bool { return holder.loop.Counters.FailedMoves == 1 && holder.serving() })
	target.stalled[loop.LogLane] = false
	c.promptlyReplaced(holder, target)
}

func TestTargetOfAFailedMoveMayLaterWinAnElection(t *testing.T) {
	for i := range 2 {
		c, holder := newCluster(t, voters(3)...)
		target := c.nodes[(int(holder.loop.Node)+i)%3]
		c.failMove(holder, target, holder)
		holder.muted = false
		c.advance(10 * time.Second)
		term := holder.Replicas.Get(theRange).Group.Standing().Term
		holder.muted = true
		c.await("an election", func() bool {
			return slices.ContainsFunc(c.nodes, func(n *node) bool { return n.Replicas.Get(theRange).Group.Standing().Term > term })
		})
		c.promptlyReplaced(holder, holder)
	}
}

func TestRightHalfIsNotServedOnceASplitIsProposed(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.stalled[loop.LogLane] = true // So only the others apply it.
	holder.Replicas.Split(theRange, []byte("m"), theRange+1, func(error) {})
	c.advance(step)
	if left, right := *holder.get("a"), *holder.get("m"); left.GetResult() == nil || right != nil {
		t.Errorf("the left half answered %v, and the right %v", left, right)
	}
}

func TestRetryAfterASplitAppliesOnce(t *testing.T) {
	c, holder := newCluster(t, voters(1)...)
	holder.add("x")
	holder.Replicas.Split(theRange, []byte("m"), theRange+1, c.must)
	c.await("both halves", func() bool { return len(holder.Replicas.Leases()) == 2 })
	if sum := holder.add("x"); sum != 1 {
		t.Errorf("the sum is %d", sum)
	}
}

// It cannot step down. A learner that took its word, and later became a voter,
// could replace it with no wait while it still served.
func TestSoleVoterDoesNotResign(t *testing.T) {
	c, holder := newCluster(t, api.Role_ROLE_VOTER, api.Role_ROLE_LEARNER)
	c.advance(time.Second)
	holder.stalled[loop.LogLane] = true
	c.advance(3 * health.Silence)
	holder.stalled[loop.LogLane] = false
	c.advance(time.Second)
	if learner := c.other(holder).Replicas.Get(theRange); !holder.serving() || learner.State.Lease.Sequence != 1 || learner.Takeover().Free() == 0 {
		t.Errorf("it serves %v, and the learner takes %+v for yielded: %t", holder.Replicas.Leases(), learner.State.Lease, learner.Takeover().Free() == 0)
	}
}
