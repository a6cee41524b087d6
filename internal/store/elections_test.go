package store

import (
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// startMove returns once the target has stood for election and the voter has heard of that.
func (c *cluster) startMove(holder, target, voter *node) {
	c.advance(3 * time.Second)
	term := holder.Replicas.Get(theRange).Group.Standing().Term
	holder.Replicas.Transfer(theRange, target.loop.Node, func(error) {})
	c.await("the request for votes", func() bool { return voter.Replicas.Get(theRange).Group.Standing().Term > term })
}

// The rival has missed the end of the election, and stands before the winner has committed anything. The voters refuse it
// for its short log, and must not then wait out the time that the first election was given.
func TestWinnerIsSoonReelectedWhenALateRivalDeposesIt(t *testing.T) {
	c, holder := newCluster(t, voters(5)...)
	winner := c.other(holder)
	rival := c.other(winner)
	c.startMove(holder, winner, rival)
	rival.deaf = true
	won := winner.Replicas.Get(theRange)
	c.await("the election", won.Group.Leading)
	for _, n := range c.others(rival) {
		n.stalled[loop.LogLane] = true
	}
	c.advance(2 * step)
	rival.Replicas.Get(theRange).Group.Stand()
	c.await("the winner to be deposed", func() bool { return !won.Group.Leading() })
	for _, n := range c.nodes {
		n.stalled[loop.LogLane] = false
	}
	c.promptlyReplaced(winner, rival)
}

// The votes are slow to come, and the candidate's disk has a hiccup meanwhile, so its heartbeats are late when it wins.
func TestVotersTakeTheFirstEntryOfAWinnerThatIsLate(t *testing.T) {
	c, holder := newCluster(t, voters(5)...)
	winner := c.other(holder)
	voter := c.other(winner)
	c.startMove(holder, winner, voter)
	for _, n := range c.nodes {
		n.stalled[loop.LogLane] = true
	}
	c.await("the candidate to be a suspect", func() bool { return voter.Peers.QuietOf(winner.loop.Node) >= health.Suspicion })
	for _, n := range c.others(winner) {
		n.stalled[loop.LogLane] = false
	}
	won := winner.Replicas.Get(theRange)
	c.await("the election", won.Group.Leading)
	c.advance(2 * step)
	if got := &voter.Replicas.Get(theRange).Group; got.Standing() != won.Group.Standing() || got.Last() != won.Group.Last() {
		t.Errorf("the voter has %+v and entry %d, and the winner %+v and entry %d", got.Standing(), got.Last(), won.Group.Standing(), won.Group.Last())
	}
}

func TestHolderCallsAMoveOffWhenItsTargetDeclines(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	target := c.other(holder)
	c.advance(3 * time.Second)
	target.stalled[loop.LogLane] = true // So that it does not take over meanwhile.
	holder.Replicas.Transfer(theRange, target.loop.Node, func(error) {})
	c.advance(step)
	r := holder.Replicas.Get(theRange)
	decline := consensus.Message{Range: theRange, Kind: consensus.Decline, From: target.Replicas.Get(theRange).Self, To: r.Self, Term: r.Group.Standing().Term}
	r.Receive(&decline, holder.Peers.Link(target.loop.Node))
	if c.advance(step); holder.loop.Counters.FailedMoves != 1 {
		t.Errorf("it has started %d moves, and called %d off", holder.loop.Counters.Moves, holder.loop.Counters.FailedMoves)
	}
}

// The holder had enough leases for their elections to take a second, which is no reason to wait that long for a pre-vote.
func TestPreVoteThatIsLostInAStormIsSoonSentAgain(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	c.advance(3 * time.Second)
	holder.muted = true
	c.advance(step)
	survivors := c.others(holder)
	for _, n := range survivors {
		n.Peers.Link(holder.loop.Node).Latest.Work = health.Work{Leases: 2000, Load: 2000}
	}
	var candidate *node
	c.overhear = func(from, _ ranges.NodeID, _ []byte) {
		if n := c.nodes[from-1]; candidate == nil && n.Replicas.Get(theRange).Election().Campaigns() > 0 {
			candidate, n.deaf = n, true
		}
	}
	c.await("a pre-vote", func() bool { return candidate != nil })
	c.advance(health.Tick)
	candidate.deaf = false
	if c.advance(2 * keeper.ElectionTime); !slices.ContainsFunc(survivors, (*node).serving) {
		t.Error("the range has no holder")
	}
}
