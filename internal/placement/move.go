package placement

import (
	"cmp"
	"slices"

	"tallybrook.example/leasekeeper/internal/ranges"
)

// Reason says why a replica should move. The more urgent come first.
type Reason uint8

const (
	// Missing means that the range has too few voters on the topology's nodes.
	Missing Reason = iota + 1
	// Surplus means that a region, or the range, has more voters than its share.
	Surplus
	// Stretched means that joins and departures have left two replicas far apart.
	Stretched
	// Uneven means that a neighbour has clearly fewer replicas.
	Uneven
)

func (r Reason) String() string {
	return [...]string{"in place", "missing a replica", "replicas in the wrong regions", "replicas far apart", "nodes unevenly full"}[r]
}

// Move swaps one voter for another. Either may be zero.
type Move struct {
	Add    Node
	Remove ranges.NodeID
	Reason Reason
}

// Next returns the move that brings a range's voters closer to where they belong,
// or false if they are there. It needs no agreement between callers to keep peers
// few. Voters on nodes that are not in t are replaced first. Without a preference,
// a range keeps to the regions that it is in.
//
// replicas gives a node's replica count. Callers that share stale counts will all
// pick the same node, so they must pace their Uneven moves. They should also put
// those off until repairs are done, which fill an empty node anyway.
func (t *Topology) Next(desc *ranges.Descriptor, preferred []string, replicas func(ranges.NodeID) int) (Move, bool) {
	var members []*spot
	var lost ranges.NodeID
	for _, r := range desc.Replicas {
		switch s := t.spots[r.Node]; {
		case !r.Votes():
		case s == nil:
			lost = r.Node
		default:
			members = append(members, s)
		}
	}
	shares := t.Shares(preferred)
	if shares == nil {
		shares = t.divide(t.presentOrder(desc))
	}
	pick := func(region string, others []*spot) *spot {
		return emptiest(t.closest(nil, region, others), replicas, uint64(desc.ID))
	}

	spare := map[string]int{}
	for _, s := range members {
		spare[s.Region]++
	}
	for _, share := range shares {
		spare[share.Region] -= share.Replicas
	}
	move, staying := Move{Remove: lost, Reason: Missing}, members
	if len(members) >= Replicas {
		move.Reason = Surplus
	}
	if lost == 0 && len(members) >= Replicas {
		for i, s := range members {
			if spare[s.Region] > 0 && (move.Remove == 0 || replicas(s.ID) > replicas(move.Remove)) {
				move.Remove, staying = s.ID, without(members, i)
			}
		}
	}
	if i := slices.IndexFunc(shares, func(s Share) bool { return spare[s.Region] < 0 }); i >= 0 {
		move.Add = pick(shares[i].Region, staying).Node
	}
	if move.Add.ID != 0 || move.Remove != 0 {
		return move, true
	}
	return t.tidy(members, replicas, pick)
}

// tidy returns the best swap within one region. Each lowers the range's stretch, or
// keeps it and evens two nodes out, so a run of them comes to an end.
func (t *Topology) tidy(members []*spot, replicas func(ranges.NodeID) int, pick func(string, []*spot) *spot) (best Move, found bool) {
	var bestSlack, bestRelief int
	for i, s := range members {
		others := without(members, i)
		to := pick(s.Region, others)
		slack, relief := t.stretch(s, others)-t.stretch(to, others), replicas(s.ID)-replicas(to.ID)
		move := Move{Add: to.Node, Remove: s.ID, Reason: Stretched}
		if slack <= 0 {
			if slack < 0 || relief <= max(1, replicas(s.ID)/unevenFraction) {
				continue
			}
			move.Reason = Uneven
		}
		if !found || cmp.Or(cmp.Compare(slack, bestSlack), cmp.Compare(relief, bestRelief)) > 0 {
			best, found, bestSlack, bestRelief = move, true, slack, relief
		}
	}
	return best, found
}

// Neighbours whose counts are within one part in unevenFraction are left alone.
const unevenFraction = 25

// presentOrder ranks t's regions by how many voters the range has in each.
func (t *Topology) presentOrder(desc *ranges.Descriptor) []string {
	voters := map[string]int{}
	for _, r := range desc.Replicas {
		if r.Votes() {
			voters[r.Region]++
		}
	}
	return slices.SortedStableFunc(slices.Values(t.regions), func(a, b string) int { return cmp.Compare(voters[b], voters[a]) })
}

func without(members []*spot, i int) []*spot { return slices.Concat(members[:i], members[i+1:]) }
