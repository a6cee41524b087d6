package allocator

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

// Node 7 is to take the place of node 4, and this holder has yet to hear that it has been decommissioned too.
func TestAHolderThatMissedADecommissionGivesThatNodeNoVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(newWorld(7))
		f.node(4).Decommissioning = true
		stored := new(*f.view)
		stored.Nodes = slices.Clone(stored.Nodes)
		stored.Nodes[7-1].Decommissioning = true

		var cached atomic.Pointer[membership.View]
		cached.Store(f.view)
		cfg := f.config()
		cfg.View, cfg.RefreshView = cached.Load, func(context.Context) { cached.Store(stored) }
		id := f.acquire("1 4 2 5 3")
		f.run(t, cfg)
		time.Sleep(time.Minute)
		if got, want := f.nodes(id), "[1 2 5 3 6]"; got != want {
			t.Errorf("the range is on %s, want %s", got, want)
		}
	})
}
