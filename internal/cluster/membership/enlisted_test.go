package membership_test

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

func TestADirectoryIsTheLastNodeThatItWasMade(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	survivor, a := c.tracker(), membership.Applicant{Directory: "a", Addr: "a:1", Region: "east", Replaces: 1}
	_, err := survivor.Register(ctx, a) // The answer never reaches the directory.
	c.ok(err)
	view, enlisted := survivor.View().Enlist(a, time.Now())
	c.ok(view.Reseed(func(key, value []byte) {
		_, err := system.Do(c.Do).Batch(ctx, &api.Batch{ThenOps: []*api.Op{system.Put(key, value)}})
		c.ok(err)
	}, 9, 1<<30))

	a.Addr, a.Replaces = "a:2", 0
	if node, err := survivor.Register(ctx, a); err != nil || node.ID != enlisted || node.Addr != a.Addr {
		t.Errorf("node %d has moved, and got %+v, %v", enlisted, node, err)
	}
}
