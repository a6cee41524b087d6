package store

import (
	"fmt"
	"strconv"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

func TestMoreGapsThanATickVisitsAreEachCountedOnce(t *testing.T) {
	const count = replicas.GapsPerTick + 1
	c, holder := newCluster(t, voters(3)...)
	// The keeper shares the leases out meanwhile, so every node is asked.
	c.await("the splits", func() bool {
		for _, n := range c.nodes {
			for _, held := range n.Replicas.Leases() {
				if from, to := number(held.Desc.Span.Start, 0), number(held.Desc.Span.End, count); to-from > 1 {
					middle := (from + to) / 2
					n.Replicas.Split(held.Desc.ID, fmt.Appendf(nil, "%04d", middle), theRange+ranges.ID(middle), func(error) {})
				}
			}
		}
		return holder.Monitor.Status().Replicas == count
	})
	stall := func(stalled bool, want int) {
		for _, n := range c.nodes {
			n.stalled[loop.LogLane] = stalled
		}
		c.await(fmt.Sprint(want, " gaps"), func() bool {
			got := holder.Monitor.Status().Gaps[api.Space_SPACE_USER].Ranges
			if got > count {
				t.Fatalf("%d ranges have %d gaps", count, got)
			}
			return got == want
		})
	}
	stall(true, count)
	stall(false, 0)
}

// number reads a range's bound, which is empty at the ends of the space.
func number(key []byte, ifEmpty int) int {
	if n, err := strconv.Atoi(string(key)); err == nil {
		return n
	}
	return ifEmpty
}
