package main

import (
	"cmp"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

// holders lists the user ranges in key order.
type holders []holding

type holding struct {
	start string
	node  lab.NodeID
}

func holdersOf(census lab.Census) (h holders) {
	latest := census.Ranges()
	for node, leases := range census {
		for _, lease := range leases {
			if !lease.System && lease == latest[lease.Range] {
				h = append(h, holding{lease.Start, node})
			}
		}
	}
	slices.SortFunc(h, func(a, b holding) int { return cmp.Compare(a.start, b.start) })
	return h
}

// of returns the holder of the merchant's range.
func (h holders) of(m ledger.Merchant) lab.NodeID {
	group := fmt.Sprintf("%s/{%08d}", m.Region, m.Number)
	i, found := slices.BinarySearchFunc(h, group, func(r holding, key string) int { return cmp.Compare(r.start, key) })
	if !found {
		i = max(i-1, 0)
	}
	return h[i].node
}
