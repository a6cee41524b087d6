package placement

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// CheckZone holds a zone's name to the rules for a region's. It may be empty.
func CheckZone(name string) error {
	if name != "" && CheckRegion(name) != nil {
		return fmt.Errorf("%w: zone %q must be up to %d bytes of text without spaces, commas or quotes", ErrInvalid, name, maxRegionName)
	}
	return nil
}

// crowding counts the others in the zone of s. A node with no zone shares none: otherwise
// the first of a region's nodes to be given one would be sent a replica of every range.
func crowding(s *spot, others []*spot) (n int) {
	for _, other := range others {
		if s.Zone != "" && other.Zone == s.Zone && other.Region == s.Region {
			n++
		}
	}
	return n
}

// leastCrowding returns how many of members the region's emptiest zone has, if they are spread evenly.
func (t *Topology) leastCrowding(region string, members []*spot) int {
	n := 0
	for _, s := range members {
		if s.Region == region {
			n++
		}
	}
	return n / max(t.zones[region], 1)
}

// worsens reports whether a swap would put a voter in a zone that has more of the others.
func worsens(from, to *spot, others []*spot) bool {
	return crowding(to, others) > crowding(from, others)
}

// endangers reports whether it would also give that zone a majority.
func endangers(from, to *spot, others []*spot) bool {
	return worsens(from, to, others) && crowding(to, others) >= Replicas/2
}

// spread takes a voter to a zone of its region that has fewer. Only a zone's majority is worth burdening a node.
func (l *layout) spread() (best Move, found bool) {
	most := 0
	for i, s := range l.members {
		if l.zones[s.Region] == len(l.rings[s.Region]) {
			continue
		}
		others := without(l.members, i)
		crowd := crowding(s, others)
		// Of two that crowd each other, the holder stays.
		if crowd <= l.leastCrowding(s.Region, others) || crowd < most || crowd == most && s.ID == l.Holder {
			continue
		}
		to := l.pickUnburdened(s.Region, others)
		if crowd >= Replicas/2 && (to == nil || !worsens(to, s, others)) {
			to = l.pickAmong(s.Region, others, wholeRing, l.replicas, func(Standing) bool { return true })
		}
		if to != nil && worsens(to, s, others) {
			best, found, most = Move{Add: to.Node, Remove: s.ID, Reason: Crowded}, true, crowd
		}
	}
	return best, found
}

// VitalZone returns a zone, or else a region whose nodes name none, without which the range's voters have no majority.
func (t *Topology) VitalZone(desc *ranges.Descriptor) string {
	zoneOf := func(r ranges.Replica) string {
		if s := t.spots[r.Node]; s != nil && s.Zone != "" {
			return "zone " + s.Zone + " of " + r.Region
		}
		return r.Region
	}
	for _, member := range desc.Replicas {
		if zone := zoneOf(member); !desc.Majority(func(other ranges.Replica) bool { return zoneOf(other) != zone }) {
			return zone
		}
	}
	return ""
}
