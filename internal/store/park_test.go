package store

import (
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

func TestParkedWriteFollowsTheAcquisitionIntoTheLog(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == holder })
	holder.stalled[loop.LogLane] = true
	c.await("silence", func() bool { return others[0].Peers.Node(holder.loop.Node).Condition == health.Silent })
	id := &api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: make([]byte, 16)}
	for _, n := range others {
		n.submit(id, &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte("k"), Delta: 1}}})
	}
	acquiring := func(n *node) bool { return n.Replicas.Get(theRange).Acquiring() }
	c.await("the acquisition to be proposed", func() bool { return slices.ContainsFunc(others, acquiring) })
	heir := others[slices.IndexFunc(others, acquiring)]
	heir.stalled[loop.LogLane] = true // So that it cannot apply.
	if c.advance(step); !acquiring(heir) || heir.loop.Counters.Writes != 1 {
		t.Errorf("it has proposed %d writes, and has %d parked", heir.loop.Counters.Writes, heir.Replicas.Parking.Parked)
	}
}
