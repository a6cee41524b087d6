package store

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// A later leader takes an announced hold for its follower's acknowledgement. It may have
// other entries than this one past the commit index.
func TestAHoldFollowsItsFollowerOnlyAsFarAsTheCommitIndex(t *testing.T) {
	c, holder := newCluster(t, voters(5)...)
	holder.add("k")
	follower, r := c.other(holder), holder.replicas[theRange]
	for _, n := range c.nodes {
		n.deaf = n != holder && n != follower
	}
	id := ranges.ReplicaID(follower.cfg.Node)
	holder.submit(&api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: []byte("0123456789abcdef")},
		&api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte("never committed")}}})
	c.await("an acknowledgement past the commit index", func() bool {
		for _, f := range r.followerStates() {
			if f.Replica == id && f.Match > r.group.Committed().Index {
				return true
			}
		}
		return false
	})

	r.tenure.followers.behind = append(r.tenure.followers.behind, id)
	h := r.holdLog(id, 1, holder.cfg.Node)
	h.installed = true
	r.followCatchUp(h)
	if committed := r.group.Committed().Index; h.index != committed {
		t.Errorf("the hold is at entry %d, and the commit index is %d", h.index, committed)
	}
}
