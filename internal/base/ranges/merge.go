package ranges

import (
	"bytes"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
)

// Seal returns d as it is once it has stopped for good, to be merged into the range before it.
func (d *Descriptor) Seal() (*Descriptor, error) {
	switch {
	case d.System() || len(d.Span.Start) == 0:
		return nil, fmt.Errorf("%w: range %d has no user range before it", ErrBadChange, d.ID)
	case d.Sealed || slices.ContainsFunc(d.Replicas, func(r Replica) bool { return r.Role != api.Role_ROLE_VOTER }):
		return nil, fmt.Errorf("%w: range %d is being moved or merged", ErrBadChange, d.ID)
	}
	sealed := *d
	sealed.Generation, sealed.Sealed = d.Generation+1, true
	return &sealed, nil
}

// Merge returns d with the keys of the sealed range that follows it. It keeps d's ID and replicas.
//
// A seal cannot be undone. So if the range before a sealed one can merge it, so can whichever range a split or merge puts there.
func (d *Descriptor) Merge(right *Descriptor) (*Descriptor, error) {
	switch {
	case d.Sealed || !right.Sealed:
		return nil, fmt.Errorf("%w: of ranges %d and %d, only the second must be sealed", ErrBadChange, d.ID, right.ID)
	case d.System() || len(d.Span.End) == 0 || !bytes.Equal(d.Span.End, right.Span.Start):
		return nil, fmt.Errorf("%w: range %d does not end where range %d starts", ErrBadChange, d.ID, right.ID)
	case right.Generation <= d.EndSince:
		// It has been merged already, and another range has since been split off at the same key.
		return nil, fmt.Errorf("%w: range %d is older than the end of range %d", ErrBadChange, right.ID, d.ID)
	case d.RecoveryEpoch() < right.RecoveryEpoch():
		return nil, fmt.Errorf("%w: range %d is in a later recovery epoch than range %d", ErrBadChange, right.ID, d.ID)
	}
	merged := *d
	merged.Generation = max(d.Generation, right.Generation) + 1
	merged.Span.End, merged.EndSince, merged.Merged = slices.Clone(right.Span.End), right.EndSince, merged.Generation
	return &merged, nil
}

// Absorbs reports whether d, which has been committed, proves that another range has been merged away.
// A range keeps its first key for as long as it exists.
func (d *Descriptor) Absorbs(other *Descriptor) bool {
	return d.Merged > other.Generation && d.ID != other.ID && d.Space == other.Space && d.Span.Contains(other.Span.Start)
}

// Related reports whether two descriptors that overlap number their replicas and their logs alike.
// The halves of a split do. The keys of a range that is merged away go on under another's numbers.
func Related(a, b *Descriptor) bool { return a.ID == b.ID || a.Merged == b.Merged }
