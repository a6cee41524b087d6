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
	r := target.replicas[theRange]
	c.await("a fit target", func() bool { return holder.node(target.cfg.Node).Condition == health.Fit })
	c.overhear = func(from, _ ranges.NodeID, _ []byte) { target.deaf = from != holder.cfg.Node }
	c.await("the target to miss the others", func() bool { return !r.hearsQuorum() })
	term := r.group.Standing().Term
	holder.Transfer(theRange, target.cfg.Node, func(error) {})
	c.await("the move to end", func() bool { return holder.counters.FailedMoves == 1 || r.group.Standing().Term > term })
	if now := r.group.Standing().Term; now != term {
		t.Errorf("the target went from term %d to %d", term, now)
	}
}
