package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Replicas is how many voters a range has.
const Replicas = 5

// Node is a node that may take replicas.
type Node struct {
	ID     ranges.NodeID
	Region string
	// Zone is the part of its region that fails together, or empty if that is not known.
	Zone string
	// Seat fixes the node's place on its region's ring. A new node should take
	// the lowest that is free in its region.
	Seat uint32
}

// Topology sets each region's nodes evenly around a ring, and lays the rings over
// one another. A range keeps to nodes that are close on them, so a node's peers
// are its neighbours, however large the cluster is.
type Topology struct {
	regions  []string // sorted
	rings    map[string][]*spot
	spots    map[ranges.NodeID]*spot
	nearness Nearness
	// Measured may be set before the first use, to Rules.Measured.
	Measured Nearness
	// window is how many consecutive nodes of a ring one range may span.
	window int
	// zones counts each region's. A node with none counts as one, since nothing is known to fail with it.
	zones map[string]int
}

// spot is the rank'th of its ring's size nodes.
type spot struct {
	Node
	rank, size int
}

// NewTopology arranges nodes, whose order does not matter.
func NewTopology(nodes []Node, nearness Nearness) (*Topology, error) {
	if len(nodes) < Replicas {
		return nil, fmt.Errorf("%w: each range needs %d replicas on different nodes, and there are only %d nodes: start more",
			ErrInvalid, Replicas, len(nodes))
	}
	t := &Topology{rings: map[string][]*spot{}, spots: map[ranges.NodeID]*spot{}, nearness: nearness, zones: map[string]int{}}
	for _, node := range nodes {
		if node.ID == 0 || t.spots[node.ID] != nil {
			return nil, fmt.Errorf("%w: node ID %d is zero or used twice", ErrInvalid, node.ID)
		}
		if err := CheckRegion(node.Region); err != nil {
			return nil, fmt.Errorf("node %d: %w", node.ID, err)
		}
		t.spots[node.ID] = &spot{Node: node}
		if crowding(t.spots[node.ID], t.rings[node.Region]) == 0 {
			t.zones[node.Region]++
		}
		t.rings[node.Region] = append(t.rings[node.Region], t.spots[node.ID])
	}
	t.regions = slices.Sorted(maps.Keys(t.rings))
	for _, ring := range t.rings {
		// In order of reversed bits, successive seats fall far apart. New nodes
		// then relieve the whole ring, and barely shift the old ones.
		slices.SortFunc(ring, func(a, b *spot) int {
			return cmp.Or(cmp.Compare(bits.Reverse32(a.Seat), bits.Reverse32(b.Seat)), cmp.Compare(a.ID, b.ID))
		})
		for rank, s := range ring {
			s.rank, s.size = rank, len(ring)
		}
	}
	t.window = windowFor(len(t.regions))
	return t, nil
}

// windowFor gives a node about 2*window-1 peers in each of so many regions: 14 to 16 in all.
func windowFor(regions int) int { return max(3, 9/max(regions, 1)) }

// Regions returns the regions that have a node, sorted.
func (t *Topology) Regions() []string { return t.regions }

// Near divides the nodes into those within two windows of any of the given ones, in every region, and the rest.
// If none of the given ones is in t, as when they are all leaving, every node is near.
func (t *Topology) Near(around []ranges.NodeID) (near []ranges.NodeID, far map[ranges.NodeID]bool) {
	far = make(map[ranges.NodeID]bool, len(t.spots))
	for id := range t.spots {
		far[id] = true
	}
	for _, id := range around {
		anchor := t.spots[id]
		if anchor == nil {
			continue
		}
		for _, ring := range t.rings {
			level := (2*anchor.rank + 1) * len(ring) / (2 * anchor.size)
			// A node of a coarse ring shares ranges with a longer arc of a fine one, and has those as its peers.
			for step := -2 * t.window; step <= 2*t.window; step++ {
				if s := ring[((level+step)%len(ring)+len(ring))%len(ring)]; far[s.ID] {
					delete(far, s.ID)
					near = append(near, s.ID)
				}
			}
		}
	}
	if len(near) == 0 {
		return slices.Sorted(maps.Keys(far)), nil
	}
	return near, far
}

// Central returns the region that the others rank nearest. The table's policies
// stand in for round trips that were not given.
func (t *Topology) Central(table *Table) string {
	distance := map[string]int{}
	for _, home := range t.regions {
		preferred := []string{home}
		if i := slices.IndexFunc(table.Policies(), func(p Policy) bool { return p.Regions[0] == home }); i >= 0 {
			preferred = table.policies[i].Regions
		}
		for rank, region := range t.nearness.order(preferred, t.regions) {
			distance[region] += rank
		}
	}
	return slices.MinFunc(t.regions, func(a, b string) int { return cmp.Compare(distance[a], distance[b]) })
}

// Share is a region's number of one range's replicas.
type Share struct {
	Region   string
	Replicas int
}

// Shares divides a range's replicas among regions, home first: 2 + 2 + 1 where
// there are the nodes for it. A region gets a third only when every other is full
// or has two, since the range cannot outlive a region with three. It returns nil
// if no preferred region has a node.
func (t *Topology) Shares(preferred []string) []Share {
	if !slices.ContainsFunc(preferred, func(region string) bool { return t.rings[region] != nil }) {
		return nil
	}
	return t.divide(t.nearness.extended(t.Measured, preferred).order(preferred, t.regions))
}

func (t *Topology) divide(order []string) []Share {
	shares := make([]Share, len(order))
	for most, left := 2, Replicas; left > 0 && most <= Replicas; most++ {
		for i, region := range order {
			more := min(left, min(most, len(t.rings[region]))-shares[i].Replicas)
			shares[i] = Share{region, shares[i].Replicas + more}
			left -= more
		}
	}
	return slices.DeleteFunc(shares, func(s Share) bool { return s.Replicas == 0 })
}

// apart returns the distance between two spots, in nodes. It is whole-number
// arithmetic because every node must get the same answer on any processor.
func apart(a, b *spot) int {
	lap := 2 * a.size * b.size
	d := (2*a.rank+1)*b.size - (2*b.rank+1)*a.size
	d = max(d, -d)
	return min(d, lap-d) / (a.size + b.size)
}

// stretch returns how far s lies outside the windows of others, in all.
func (t *Topology) stretch(s *spot, others []*spot) (total int) {
	for _, other := range others {
		total += max(0, apart(s, other)-t.window+1)
	}
	return total
}

// scope is how far to look for a node.
type scope bool

const wholeRing, nearbyArc scope = true, false

// closest appends to buf the usable nodes of region that crowd a zone least, and of those the ones that stretch a
// range on members least, in ring order. On the whole ring, that is none only if all of those are in members.
func (t *Topology) closest(buf []*spot, region string, members []*spot, within scope, usable func(*spot) bool) []*spot {
	ring := t.rings[region]
	first, n := 0, len(ring)
	if len(members) > 0 {
		// Only the arc around the member with the finest ring is worth a look.
		anchor := slices.MaxFunc(members, func(a, b *spot) int { return cmp.Compare(a.size, b.size) })
		reach := (t.window+1)*(anchor.size+len(ring))/(2*anchor.size) + 1
		n = min(n, 2*reach+1)
		first = (2*anchor.rank+1)*len(ring)/(2*anchor.size) + len(ring) - n/2
	}
	least, fewest, unavoidable := 0, Replicas, t.leastCrowding(region, members)
	for i := 0; i < n || within == wholeRing && (len(buf) == 0 || fewest > unavoidable) && i < len(ring); i++ {
		s := ring[(first+i)%len(ring)]
		if slices.Contains(members, s) || !usable(s) {
			continue
		}
		switch crowd, stretch := crowding(s, members), t.stretch(s, members); {
		case len(buf) == 0 || crowd < fewest || crowd == fewest && stretch < least:
			buf, fewest, least = append(buf[:0], s), crowd, stretch
		case crowd == fewest && stretch == least:
			buf = append(buf, s)
		}
	}
	return buf
}

// emptiest returns the candidate with the fewest replicas. Ties go by a hash of
// salt, so that the same nodes do not always end up together.
func emptiest(candidates []*spot, replicas func(ranges.NodeID) int, salt uint64) *spot {
	start := int((salt * 0x9e3779b97f4a7c15 >> 32) % uint64(len(candidates)))
	best, fewest := candidates[start], replicas(candidates[start].ID)
	for i := 1; i < len(candidates); i++ {
		s := candidates[(start+i)%len(candidates)]
		if n := replicas(s.ID); n < fewest {
			best, fewest = s, n
		}
	}
	return best
}
