package store

import "testing"

func TestNodeWithAFullDiskGivesItsLeaseAway(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.SetDiskFull(true)
	c.await("another holder", func() bool { return c.other(holder).serving() || c.other(c.other(holder)).serving() })
}
