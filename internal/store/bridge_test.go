package store

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// Its campaign would depose the holder, and then fail.
func TestATargetThatHearsOnlyTheHolderIgnoresAHandover(t *testing.T) {
	c, holder := newCluster(t, voters(5)...)
	target := c.other(holder)
	r := target.Replicas.Get(theRange)
	c.await("a fit target", func() bool { return holder.Peers.Node(target.loop.Node).Condition == health.Fit })
	c.overhear = func(from, _ ranges.NodeID, _ []byte) { target.deaf = from != holder.loop.Node }
	c.await("the target to miss the others", func() bool { return !r.HearsQuorum() })
	term := r.Group.Standing().Term
	holder.Replicas.Transfer(theRange, target.loop.Node, func(error) {})
	c.await("the move to end", func() bool { return holder.loop.Counters.FailedMoves == 1 || r.Group.Standing().Term > term })
	if now := r.Group.Standing().Term; now != term {
		t.Errorf("the target went from term %d to %d", term, now)
	}
}
