package store

import "testing"

func TestARangeSplitsAmongBracedIDs(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.Replicas.Split(theRange, []byte("east/{00000042~id/{till-7}-1"), theRange+1, c.must)
	c.await("the split", func() bool { return holder.Replicas.Get(theRange+1) != nil })
}
