//go:build faults

package faults

import (
	"context"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
)

// West's round trips become 335 and 305 ms, over which a lease can still be held.
func TestLeasesReturnToAFarRegion(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 30)
	west := c.nodesIn("west")
	check(t, c.Stop(c.ctx, west[0]))
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Delay, Nodes: west, By: 260 * time.Millisecond}))
	c.startNodes(t, west...)
	ctx, cancel := context.WithTimeout(c.ctx, drill.HomeLimit)
	defer cancel()
	check(t, c.AwaitHome(ctx, c.Ranges))
}
