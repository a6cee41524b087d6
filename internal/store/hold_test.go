package store

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/repair"
)

// A later leader takes an announced hold for its follower's acknowledgement. It may have
// other entries than this one past the commit index.
func TestAHoldFollowsItsFollowerOnlyAsFarAsTheCommitIndex(t *testing.T) {
	c, holder := newCluster(t, voters(5)...)
	holder.add("k")
	follower, r := c.other(holder), holder.Replicas.Get(theRange)
	for _, n := range c.nodes {
		n.deaf = n != holder && n != follower
	}
	id := ranges.ReplicaID(follower.loop.Node)
	holder.submit(&api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: []byte("0123456789abcdef")},
		&api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte("never committed")}}})
	c.await("an acknowledgement past the commit index", func() bool {
		for _, f := range r.FollowerStates() {
			if f.Replica == id && f.Match > r.Group.Committed().Index {
				return true
			}
		}
		return false
	})

	r.Leadership().Followers.Behind = append(r.Leadership().Followers.Behind, id)
	h := repair.Of(r).HoldLog(id, 1, holder.loop.Node)
	h.Installed = true
	repair.Of(r).FollowCatchUp(h)
	if committed := r.Group.Committed().Index; h.Index != committed {
		t.Errorf("the hold is at entry %d, and the commit index is %d", h.Index, committed)
	}
}
