package placement

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Weight is bytes of keys and values, and requests a second.
type Weight struct {
	Bytes int64
	Load  int
}

// These are in units of the limits at which a range splits.
const (
	// A range moves for its bytes or load from 1/worthMoving of the limit. Lighter ones even out the counts.
	worthMoving = 8
	// A range keeps its place at home until its load is below 1/stillWarm. That is far enough below
	// worthMoving for no noise to carry it out and back.
	stillWarm = 32
	// A node gives replicas away above hotRanges of load. At the defaults that is about one core's work.
	hotRanges = 3
	// A gap of fewer bytes than heavyRanges is left alone, as is one under 1/heavyShare of the node's,
	// or under 1/roomShare of its room. A few busy key groups open gaps all the time, which a roomy disk can bear.
	heavyRanges, heavyShare, roomShare = 4, 10, 20
)

// maxPeers is the most that a node may have and still take a busy range from beyond its window.
const maxPeers = 24

// Overheated reports whether a node that serves load, for long enough, should give busy ranges away.
func Overheated(load int, limits Weight) bool { return limits.Load > 0 && load > hotRanges*limits.Load }

// Cools reports whether a range with the given load is worth moving from one node to another. The receiver
// must end up clearly the cooler, so that it does not pass the range on, and one busy key group stays put.
func Cools(from, to, load int, limits Weight) bool {
	return Overheated(from, limits) && 3*(to+load) <= 2*from && to+load <= from-load
}

// Lightens reports whether a range of the given size is worth moving from one node to another.
func Lightens(from, to Standing, size int64, limits Weight) bool {
	return from.Bytes-to.Bytes > max(heavyRanges*limits.Bytes, from.Bytes/heavyShare, from.Room/roomShare, 2*size)
}

func (l *layout) large() bool { return l.Limits.Bytes > 0 && l.Bytes*worthMoving >= l.Limits.Bytes }

// pinned reports whether s may be there to serve the range's load, so that neither bytes nor distance should move it.
func (l *layout) pinned(s *spot) bool {
	holder := l.spots[l.Holder]
	return l.Limits.Load > 0 && l.Load*stillWarm >= l.Limits.Load && holder != nil && s.Region == holder.Region
}

// overheats and overfills keep a move for the counts from undoing one for load or bytes.
func (l *layout) overheats(from *spot, to Standing) bool {
	return l.pinned(from) && Overheated(to.Load+l.Load, l.Limits)
}

func (l *layout) overfills(from, to *spot) bool {
	giver, taker := l.nodes(from.ID), l.nodes(to.ID)
	giver.Bytes, taker.Bytes, taker.Room = giver.Bytes-l.Bytes, taker.Bytes+l.Bytes, taker.Room-l.Bytes
	return l.large() && Lightens(taker, giver, l.Bytes, l.Limits)
}

// cool takes the holder's own replica to the nearest node that is cool enough. Both halves of a split stay on the
// same nodes, so a busy span has only two to serve it at home, however the leases move. This move alone may stretch
// a range, since a window has just three. The range's other replicas may follow, and it is drawn back once it has cooled.
func (l *layout) cool() (Move, bool) {
	i := slices.IndexFunc(l.members, func(s *spot) bool { return s.ID == l.Holder })
	if !l.ForLoad || i < 0 || l.Load*worthMoving < l.Limits.Load {
		return Move{}, false
	}
	from, load := l.members[i], func(id ranges.NodeID) int { return l.nodes(id).Load }
	cools := func(to Standing) bool { return Cools(load(from.ID), to.Load, l.Load, l.Limits) }
	if slices.ContainsFunc(l.members, func(s *spot) bool { return s.Region == from.Region && cools(l.nodes(s.ID)) }) {
		return Move{}, false // The lease can go there, with nothing to copy.
	}
	to := l.pickAmong(from.Region, without(l.members, i), wholeRing, load, func(to Standing) bool {
		return !to.Burdened && to.Peers <= maxPeers && cools(to)
	})
	if to == nil || worsens(from, to, without(l.members, i)) {
		return Move{}, false
	}
	return Move{Add: to.Node, Remove: from.ID, Reason: Hot}, true
}

// lighten returns the swap within one region that closes the widest gap in bytes, and stretches the range no further.
// Every region's replicas drift down the same slope, so the range as a whole can travel beyond its first window.
func (l *layout) lighten() (best Move, found bool) {
	if !l.ForBytes || !l.large() {
		return Move{}, false
	}
	bytes, widest := func(id ranges.NodeID) int { return int(l.nodes(id).Bytes) }, 0
	for i, s := range l.members {
		others := without(l.members, i)
		to := l.pickAmong(s.Region, others, nearbyArc, bytes, func(to Standing) bool {
			return !to.Burdened && Lightens(l.nodes(s.ID), to, l.Bytes, l.Limits)
		})
		if to != nil && !l.pinned(s) && !worsens(s, to, others) && l.stretch(to, others) <= l.stretch(s, others) && bytes(s.ID)-bytes(to.ID) > widest {
			best, found, widest = Move{Add: to.Node, Remove: s.ID, Reason: Heavy}, true, bytes(s.ID)-bytes(to.ID)
		}
	}
	return best, found
}
