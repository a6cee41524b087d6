package ranges

import (
	"cmp"
	"slices"
)

// Diverged reports whether two committed descriptors prove that some keys have two histories.
//
// In one history those that overlap form a chain: each generation has one descriptor, and a replica
// ID stays on its node until it goes for good. So no age of either can make this true. It may be
// false of two histories, if one has replaced every replica ID that the other has given out.
func Diverged(a, b *Descriptor) bool {
	if a.Space != b.Space || !a.Span.Overlaps(b.Span) {
		return false
	}
	if a.Generation == b.Generation {
		return compareMembers(a, b) != 0
	}
	if a.Generation > b.Generation {
		a, b = b, a
	}
	return slices.ContainsFunc(b.Replicas, func(later Replica) bool {
		earlier, _ := a.Replica(later.ID)
		return later.ID < a.NextReplica && earlier.Node != later.Node
	})
}

// CanReplace reports whether d has all of rival's keys, and its history has no use for rival's
// replicas: they are of another history, or have all been removed.
func (d *Descriptor) CanReplace(rival *Descriptor) bool {
	return d.Space == rival.Space && d.Span.Covers(rival.Span) && (d.Outlives(rival) || Diverged(d, rival))
}

// Outlives reports whether d is later than one that it overlaps, and has removed all its replicas.
func (d *Descriptor) Outlives(other *Descriptor) bool {
	return d.Generation > other.Generation && !slices.ContainsFunc(other.Replicas, func(r Replica) bool { return !d.Removed(r.ID) })
}

// Beats chooses between two histories that both serve, so that every node chooses alike. Ranges
// never merge, so the one that has not split goes on. Otherwise the one that has changed more does.
func (d *Descriptor) Beats(rival *Descriptor) bool {
	return d.CanReplace(rival) &&
		(!rival.Span.Covers(d.Span) || cmp.Or(cmp.Compare(d.Generation, rival.Generation), compareMembers(d, rival)) > 0)
}

func compareMembers(a, b *Descriptor) int {
	return slices.CompareFunc(a.Replicas, b.Replicas, func(x, y Replica) int {
		return cmp.Or(cmp.Compare(x.ID, y.ID), cmp.Compare(x.Node, y.Node))
	})
}
