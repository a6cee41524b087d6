package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

var threeRegions = []string{"east", "central", "west"}

// newRegions returns nine stores in three regions, with the usual layout: a third of the ranges is at home in each,
// with two replicas there, two in the next region and one in the last.
func newRegions(t testing.TB, count int) *crowd {
	orders := [][]int{{0, 1, 2}, {1, 0, 2}, {2, 1, 0}}
	var policies []placement.Policy
	for home, order := range orders {
		policies = append(policies, placement.Policy{Prefix: []byte{byte('a' + home)}, Regions: []string{threeRegions[order[0]], threeRegions[order[1]], threeRegions[order[2]]}})
	}
	c := newCrowdOf(t, 9, count, func(i int) (prefix byte, members []ranges.Replica) {
		home, spread := i%3, i/3
		for place, region := range orders[home] {
			for j := range min(3-place, 2) {
				node := ranges.NodeID(1 + 3*region + (spread+j)%3)
				members = append(members, ranges.Replica{ID: ranges.ReplicaID(len(members) + 1), Node: node, Region: threeRegions[region], Role: api.Role_ROLE_VOTER})
			}
			spread /= 3
		}
		return byte('a' + home), members
	})
	c.place(policies...)
	c.awaitLeases(c.nodes, count)
	c.advance(10 * time.Second)
	return c
}

// awaitLeases serves until the nodes have so many leases between them.
func (c *crowd) awaitLeases(nodes []*node, count int) {
	c.t.Helper()
	for deadline := c.now.Add(time.Minute); ; c.serve(step) {
		held := 0
		for _, n := range nodes {
			held += n.Peers.Self.Leases
		}
		if held >= count {
			return
		}
		if !c.now.Before(deadline) {
			c.t.Fatalf("the nodes have %d leases of %d", held, count)
		}
	}
}

// BenchmarkRegion reports the cost of a cut and of the return, for each of the region's leases. Each
// covers 6 s, and so includes 3.6 ordinary renewals.
func BenchmarkRegion(b *testing.B) {
	c := newRegions(b, 6000)
	east, others := c.nodes[:3], c.nodes[3:]
	within := func(event func()) func() {
		return func() {
			ends := c.now.Add(6 * time.Second)
			event()
			c.serve(ends.Mono.Sub(c.now.Mono))
		}
	}
	cut := within(func() {
		c.isolated = east
		c.awaitLeases(others, c.ranges)
	})
	heal := within(func() {
		c.isolated = nil
		c.awaitLeases(east, c.ranges/3*99/100)
	})
	rest := func() { c.serve(20 * time.Second) }
	c.per = c.ranges / 3
	b.Run("calm", func(b *testing.B) { c.reportMedians(b, func() {}, within(func() {}), func() {}) })
	b.Run("cut", func(b *testing.B) { c.reportMedians(b, rest, cut, heal) })
	b.Run("return", func(b *testing.B) {
		c.reportMedians(b, func() { rest(); cut(); c.serve(4 * time.Second) }, heal, func() {})
	})
}
