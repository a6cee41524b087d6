//go:build faults

package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
	"tallybrook.example/leasekeeper/ledger"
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

// Every write of west's needs a node that is 280 ms away.
func TestLargeWritesCrossToAFarRegion(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	kv, key := c.connect(t), ledger.Merchant{Region: "west", Number: uint32(c.Merchants - 1)}.String()
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Delay, Nodes: c.nodesIn("west"), By: 235 * time.Millisecond}))
	var puts errgroup.Group
	for i := range 3 {
		puts.Go(func() error { return kv.Put(c.ctx, fmt.Sprint(key, i), make([]byte, 1<<20)) })
	}
	check(t, puts.Wait())
}
