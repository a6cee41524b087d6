package replica

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// seal stops the range for good. Its keys, revision and timestamps stay as they are from here
// on, so any replica that has applied the seal can hand the range over, with no lease.
func (s *State) seal() error {
	sealed, err := s.Sealable()
	if err == nil {
		s.Desc = sealed
	}
	return err
}

// Sealable returns the descriptor that a seal would give, or why there can be none now.
func (s *State) Sealable() (*ranges.Descriptor, error) {
	if s.Lost != nil {
		return nil, fmt.Errorf("range %d has lost keys: restore or release them first", s.Desc.ID)
	}
	return s.Desc.Seal()
}

// refusedWhenSealed reports whether a command of the kind would change a sealed range. A recovery
// epoch would also fence the range that has merged it.
func refusedWhenSealed(kind Kind) bool {
	return kind != Nothing && kind != Prove && kind != Acquire && kind != Renew && kind != Release
}

// merge takes in a sealed range. Whatever never falls for a key goes on from the higher of the two.
// As in a new recovery epoch, nothing more applies until the lease has been acquired again.
func (s *State) merge(right *State) error {
	merged, err := s.Desc.Merge(right.Desc)
	if err != nil {
		return err
	}
	s.Desc, s.Head, s.Importing = merged, s.Applied, false
	s.Lease.Sequence = max(s.Lease.Sequence, right.Lease.Sequence) + 1
	s.Revision = max(s.Revision, right.Revision) + 1
	// It counts as a write, which joins the two histories that feeds follow.
	s.Time = max(s.Time, right.Time) + 1
	s.LastWrite = s.Time
	if s.Parts += right.Parts; right.Parts > 0 {
		s.Closed = min(s.Closed, right.Closed) // An open part may commit at a time that the left range had closed.
	}
	s.Size, s.Unmeasured = s.Size+right.Size, s.Unmeasured || right.Unmeasured
	s.Epoch, s.Mark = max(s.Epoch, right.Epoch), max(s.Mark, right.Mark)
	if right.Books != nil {
		s.Books = s.Books.With(right.Books.Terms())
	}
	return nil
}

// keep makes the range's start a boundary that the allocator leaves alone.
func (s *State) keep() {
	s.Desc = new(*s.Desc)
	s.Desc.Generation, s.Desc.Provisional = s.Desc.Generation+1, false
}

// sealed reads or writes the range that a Merge takes in.
func (x *codec) sealed(v **State) {
	var desc, progress []byte
	if !x.reading {
		desc, progress = EncodeDescriptor((*v).Desc), (*v).AppendProgress(nil)
	}
	text(x, &desc)
	if text(x, &progress); !x.reading {
		return
	}
	decoded, err := DecodeDescriptor(desc)
	if *v = (&State{Desc: decoded}); err != nil || (*v).DecodeProgress(progress) != nil {
		x.from.Fail()
	}
}
