package placement

import (
	"cmp"
	"math"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Reason says why a replica should move. The more urgent come first.
type Reason uint8

const (
	// Missing means that the range has too few voters on the topology's nodes.
	Missing Reason = iota + 1
	// Cramped means that a voter is on a full disk, and another node of its region has room.
	Cramped
	// Outside means that a working voter is outside the regions to which the range is confined.
	Outside
	// Surplus means that a region, or the range, has more voters than its share.
	Surplus
	// Crowded means that two voters share a zone, and one could be in a zone that has fewer.
	Crowded
	// Stretched means that joins and departures have left two replicas far apart.
	Stretched
	// Hot means that the holder serves far more requests than a node near it, and the range is part of that.
	Hot
	// Heavy means that a neighbour has clearly fewer bytes, and the range is large.
	Heavy
	// Uneven means that a neighbour has clearly fewer replicas.
	Uneven
)

func (r Reason) String() string {
	return [...]string{
		"in place", "missing a replica", "a replica on a full disk", "a replica outside its regions", "replicas in the wrong regions",
		"replicas in one zone", "replicas far apart", "a busy holder", "nodes uneven in bytes", "nodes uneven in replicas",
	}[r]
}

// Move swaps one voter for another. Either may be zero.
type Move struct {
	Add    Node
	Remove ranges.NodeID
	Reason Reason
	// InTheWay is set only if no move is made. It lists the nodes that could
	// have taken a replica which the range needs, if their disks had room.
	InTheWay []ranges.NodeID
}

// Range is one whose replicas are to be placed.
type Range struct {
	Desc *ranges.Descriptor
	// Preferred lists the regions where it belongs, best first.
	Preferred []string
	// Only has the regions that it may not leave, even if it must then do with fewer replicas.
	Only Confinement
	// Bytes is the room that a replica needs.
	Bytes int64
	// Load is in requests a second, which Holder serves.
	Load   int
	Holder ranges.NodeID
	// Limits are the size and load at which a range splits. With the zero value, only counts of replicas are evened out.
	Limits Weight
	// ForLoad and ForBytes ask for Hot and Heavy moves.
	ForLoad, ForBytes bool
}

// Condition is what the caller of Next makes of a node.
type Condition uint8

const (
	// Usable nodes may be given replicas.
	Usable Condition = iota
	// Resting nodes keep their replicas, and are given no more.
	Resting
	// Full nodes give theirs to the nodes of their region that have room.
	Full
	// Dead nodes have theirs replaced, but still count towards their region's
	// share. So losing a region moves nothing to the others.
	Dead
	// Lost nodes are dead, but keep their replicas, since their region as a whole is
	// down or only just back. Its first nodes to return could not hold them all.
	Lost
)

// Standing is how a node is doing.
type Standing struct {
	Condition Condition
	Replicas  int
	// Weight sums its replicas' bytes, and the requests that it serves.
	Weight
	// Peers counts the nodes that it shares ranges with.
	Peers int
	// Room is how many bytes of new replicas its disk can take.
	Room int64
	// Burdened means that it is short of room, or has far more replicas or load than
	// its region's other nodes. It takes only a replica that has nowhere else to go.
	Burdened bool
}

// Next returns the move that brings a range's voters closer to where they belong,
// or false if they are there or no node can take one. It needs no agreement between
// callers to keep peers few. Voters on nodes that are not in t are replaced first,
// then those on dead nodes. Without a preference, a range keeps to the regions that
// it is in.
//
// Callers that share stale counts will all pick the same node, so they must pace
// their Hot, Heavy and Uneven moves. They should also put those off until repairs are done, which
// fill an empty node anyway.
func (t *Topology) Next(r Range, nodes func(ranges.NodeID) Standing) (Move, bool) {
	l := t.layOut(r, nodes)
	if move, ok := l.refill(); ok {
		return move, true
	}
	if move, ok := l.replaceDead(); ok {
		return move, true
	}
	if len(l.leaving) > 0 || len(l.members) < Replicas {
		return Move{InTheWay: l.inTheWay}, false
	}
	if move, ok := l.shed(); ok {
		return move, true
	}
	if move, ok := l.relieve(); ok {
		return move, true
	}
	if move, ok := l.spread(); ok {
		return move, true
	}
	if move, ok := l.cool(); ok {
		return move, true
	}
	tidying, untidy := l.tidy()
	if move, ok := l.lighten(); ok && tidying.Reason != Stretched {
		return move, true
	}
	if untidy {
		return tidying, true
	}
	return Move{InTheWay: l.inTheWay}, false
}

// layout is one range's voters.
type layout struct {
	*Topology
	Range
	nodes  func(ranges.NodeID) Standing
	shares []Share
	// members are in the topology and in the range's confinement, and leaving are not.
	members []*spot
	leaving []ranges.Replica
	// inTheWay is for the Move.
	inTheWay []ranges.NodeID
}

func (t *Topology) layOut(r Range, nodes func(ranges.NodeID) Standing) layout {
	t = t.Within(r.Only)
	l := layout{Topology: t, Range: r, nodes: nodes, shares: t.Shares(r.Preferred)}
	if l.shares == nil {
		l.shares = t.divide(t.presentOrder(r.Desc))
	}
	for _, member := range r.Desc.Replicas {
		switch s := t.spots[member.Node]; {
		case !member.Votes():
		case s == nil, !r.Only.Admits(s.Region):
			l.leaving = append(l.leaving, member)
		default:
			l.members = append(l.members, s)
		}
	}
	return l
}

// allows is the one judge of whether a node may be given a replica of the range, beside the voters
// that stay. Every move's target has passed it, whatever the move is for. All else is preference.
func (l *layout) allows(s *spot, staying []*spot) bool {
	standing := l.nodes(s.ID)
	return l.Only.Admits(s.Region) && standing.Condition == Usable && standing.Room >= l.Bytes && !slices.Contains(staying, s)
}

func (l *layout) replicas(id ranges.NodeID) int { return l.nodes(id).Replicas }

// pick returns the best node of region to join others, or nil.
func (l *layout) pick(region string, others []*spot) *spot {
	if to := l.pickUnburdened(region, others); to != nil {
		return to
	}
	to := l.pickAmong(region, others, wholeRing, l.replicas, func(Standing) bool { return true })
	if to == nil {
		l.noteDisks(region)
	}
	return to
}

// noteDisks lists the nodes of region that lack only the room.
func (l *layout) noteDisks(region string) {
	for _, s := range l.rings[region] {
		standing := l.nodes(s.ID)
		lacksRoom := standing.Condition == Full || standing.Condition == Usable && standing.Room < l.Bytes
		if lacksRoom && !slices.Contains(l.members, s) && !slices.Contains(l.inTheWay, s.ID) {
			l.inTheWay = append(l.inTheWay, s.ID)
		}
	}
}

// pickUnburdened is pick for a move that the range can do without.
func (l *layout) pickUnburdened(region string, others []*spot) *spot {
	return l.pickAmong(region, others, wholeRing, l.replicas, func(to Standing) bool { return !to.Burdened })
}

// pickAmong returns the one that has least, among the nearest nodes that suit.
func (l *layout) pickAmong(region string, others []*spot, within scope, has func(ranges.NodeID) int, suits func(Standing) bool) *spot {
	usable := func(s *spot) bool { return l.allows(s, others) && suits(l.nodes(s.ID)) }
	if candidates := l.closest(nil, region, others, within, usable); len(candidates) > 0 {
		return emptiest(candidates, has, uint64(l.Desc.ID))
	}
	return nil
}

func (l *layout) voters(region string) (n int) {
	for _, s := range l.members {
		if s.Region == region {
			n++
		}
	}
	return n
}

// spare returns how many voters region has beyond its share.
func (l *layout) spare(region string) int {
	if i := slices.IndexFunc(l.shares, func(s Share) bool { return s.Region == region }); i >= 0 {
		return l.voters(region) - l.shares[i].Replicas
	}
	return l.voters(region)
}

// pickShort returns a node in a region that is short of its share, or nil.
func (l *layout) pickShort(others []*spot) *spot {
	for _, share := range l.shares {
		if l.spare(share.Region) < 0 {
			if to := l.pick(share.Region, others); to != nil {
				return to
			}
		}
	}
	return nil
}

// refill makes up the number of voters, and retires one that is leaving.
func (l *layout) refill() (Move, bool) {
	if len(l.members) >= Replicas {
		return Move{Remove: l.retiree(""), Reason: Surplus}, len(l.leaving) > 0
	}
	to := l.pickShort(l.members)
	// A node that is only resting is worth the wait. If all are dead, then a voter was
	// taken out of a lost region, which is the order to rebuild it elsewhere.
	if to == nil && !slices.ContainsFunc(l.shares, func(s Share) bool { return l.spare(s.Region) < 0 && l.mayOffer(s.Region) }) {
		to = l.pickElsewhere()
	}
	if to == nil {
		return Move{}, false
	}
	move := Move{Add: to.Node, Remove: l.retiree(to.Region), Reason: Missing}
	if l.works(move.Remove) {
		// It is no repair, so a split at the policy's edge comes first, and leaves less to copy.
		move.Reason = Outside
	}
	return move, true
}

// works reports whether a node is staying and alive.
func (l *layout) works(id ranges.NodeID) bool {
	return l.spots[id] != nil && l.nodes(id).Condition < Dead
}

// mayOffer reports whether region has a live node that is not yet a voter.
func (l *layout) mayOffer(region string) bool {
	return slices.ContainsFunc(l.rings[region], func(s *spot) bool {
		return !slices.Contains(l.members, s) && l.nodes(s.ID).Condition < Dead
	})
}

// pickElsewhere returns a node of the region with the fewest voters that has one, or nil.
// It gives no region a majority that waiting for a resting node would avoid.
func (l *layout) pickElsewhere() *spot {
	avoidable := false
	for _, region := range slices.SortedStableFunc(slices.Values(l.regions), func(a, b string) int { return cmp.Compare(l.voters(a), l.voters(b)) }) {
		crowds := l.voters(region) >= Replicas/2
		if crowds && avoidable {
			break
		}
		if to := l.pick(region, l.members); to != nil {
			return to
		}
		avoidable = avoidable || !crowds && l.mayOffer(region)
	}
	return nil
}

// retiree returns the leaving voter that makes way for one in region, or zero if there is
// none. A voter counts towards its region's majority until it has left, so one of that
// same region goes first, and then one of the region that has the most.
func (l *layout) retiree(region string) ranges.NodeID {
	if len(l.leaving) == 0 {
		return 0
	}
	urgency := func(r ranges.Replica) int {
		if l.works(r.Node) {
			return 0 // It is only outside, and the range may need its vote.
		}
		if r.Region == region {
			return math.MaxInt
		}
		n := l.voters(r.Region)
		for _, other := range l.leaving {
			if other.Region == r.Region {
				n++
			}
		}
		return n
	}
	return slices.MaxFunc(l.leaving, func(a, b ranges.Replica) int { return cmp.Compare(urgency(a), urgency(b)) }).Node
}

// replaceDead keeps within the dead node's region, unless that has too many anyway.
func (l *layout) replaceDead() (Move, bool) {
	for i, s := range l.members {
		if l.nodes(s.ID).Condition != Dead {
			continue
		}
		var to *spot
		if l.spare(s.Region) > 0 {
			to = l.pickShort(without(l.members, i))
		}
		if to = cmp.Or(to, l.pick(s.Region, without(l.members, i))); to != nil {
			return Move{Add: to.Node, Remove: s.ID, Reason: Missing}, true
		}
	}
	return Move{}, false
}

// shed takes a voter from the fullest node of the regions that have too many.
func (l *layout) shed() (Move, bool) {
	from := -1
	for i, s := range l.members {
		if l.spare(s.Region) > 0 && (from < 0 || l.replicas(s.ID) > l.replicas(l.members[from].ID)) {
			from = i
		}
	}
	if from < 0 {
		return Move{}, false
	}
	move := Move{Remove: l.members[from].ID, Reason: Surplus}
	if to := l.pickShort(without(l.members, from)); to != nil {
		move.Add = to.Node
	}
	return move, move.Add.ID != 0 || len(l.members) > Replicas
}

// relieve takes a voter off a full disk.
func (l *layout) relieve() (Move, bool) {
	for i, s := range l.members {
		if l.nodes(s.ID).Condition != Full {
			continue
		}
		if to := l.pickUnburdened(s.Region, without(l.members, i)); to != nil && !endangers(s, to, without(l.members, i)) {
			return Move{Add: to.Node, Remove: s.ID, Reason: Cramped}, true
		}
	}
	return Move{}, false
}

// tidy returns the best swap within one region. Each lowers the range's stretch, or
// keeps it and evens two nodes out, so a run of them comes to an end.
func (l *layout) tidy() (best Move, found bool) {
	var bestSlack, bestRelief int
	for i, s := range l.members {
		others := without(l.members, i)
		to := l.pickAmong(s.Region, others, wholeRing, l.replicas, func(to Standing) bool { return !to.Burdened && !l.overheats(s, to) })
		if to == nil || worsens(s, to, others) {
			continue
		}
		slack, relief := l.stretch(s, others)-l.stretch(to, others), l.replicas(s.ID)-l.replicas(to.ID)
		move := Move{Add: to.Node, Remove: s.ID, Reason: Stretched}
		switch {
		case slack > 0 && !l.pinned(s):
		case slack == 0 && l.Lopsided(s.Region, l.replicas(s.ID), l.replicas(to.ID)) && !l.overfills(s, to):
			move.Reason = Uneven
		default:
			continue
		}
		if !found || cmp.Or(cmp.Compare(slack, bestSlack), cmp.Compare(relief, bestRelief)) > 0 {
			best, found, bestSlack, bestRelief = move, true, slack, relief
		}
	}
	return best, found
}

// Lopsided reports whether the counts of replicas on two neighbours in region are worth a move
// from the one to the other. A region's counts may be 4% apart. Replicas move only within a
// window, and the gaps that are left add up around the ring, so each hop gets its part of that.
func (t *Topology) Lopsided(region string, from, to int) bool {
	farthest, hop := len(t.rings[region])/2, t.window-1
	hops := max(1, (farthest+hop-1)/hop)
	return from-to > max(1, from/25/hops)
}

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
