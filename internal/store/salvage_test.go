package store

import "testing"

// The followers would otherwise refuse every candidate until the lease had lapsed, since the leader's node is healthy.
func TestALeaderThatInstallsItsSalvagedCopyTellsItsFollowers(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.add("k")
	r := holder.Replicas.Get(theRange)
	led := r.Group.Standing()
	r.Upkeep.MarkDamaged()
	c.await("the salvage", func() bool { return r.Closed })
	c.advance(3 * step)
	if got := c.other(holder).Replicas.Get(theRange).Group.Standing(); got == led {
		t.Errorf("a follower still follows the closed replica: %+v", got)
	}
}
