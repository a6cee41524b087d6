package store

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Waiting is a range that hears a majority of its voters and still has no quorum, because
// too few of them are proved. It resumes when its silent voters return, or when an operator
// confirms the disks of its unproved ones.
type Waiting struct {
	Range  ranges.ID
	System bool
	// Unproved lists the voters that are heard and do not count, and Silent those that are not heard.
	Unproved, Silent []ranges.NodeID
}

// Confirm gives the store an operator's word that its disk was not restored before this
// incarnation began. It needs no range to be serving, and may be called before Run.
func (s *Store) Confirm() { s.inbox.post(func() { s.claims.own.Confirmed = true }, nil) }
