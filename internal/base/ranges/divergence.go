package ranges

import (
	"cmp"
	"slices"
)

// Diverged reports whether two committed descriptors prove that some keys have two histories.
//
// In one history those that overlap form a chain: each generation has one descriptor, and a replica
// ID stays on its node until it goes for good. So no age of either can make this true. It may be
// false of two histories, if one has replaced every replica ID that the other has given out, or has merged the keys.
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
	return Related(a, b) && slices.ContainsFunc(b.Replicas, func(later Replica) bool {
		earlier, _ := a.Replica(later.ID)
		return later.ID < a.NextReplica && earlier.Node != later.Node
	})
}

// Apart reports whether two descriptors cannot both be served in one history. Besides those that have
// diverged, one may have removed all the replicas of the other, and a holder moves its lease before it leaves.
func Apart(a, b *Descriptor) bool {
	return Diverged(a, b) || a.Space == b.Space && a.Span.Overlaps(b.Span) && (a.outlives(b) || b.outlives(a))
}

func (d *Descriptor) outlives(other *Descriptor) bool {
	return d.Generation > other.Generation && Related(d, other) && !slices.ContainsFunc(other.Replicas, func(r Replica) bool { return !d.Removed(r.ID) })
}

func compareMembers(a, b *Descriptor) int {
	return slices.CompareFunc(a.Replicas, b.Replicas, func(x, y Replica) int {
		return cmp.Or(cmp.Compare(x.ID, y.ID), cmp.Compare(x.Node, y.Node))
	})
}
