package replica

import (
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// ErrLeaseChanged means that a command reached the log after the lease it was
// proposed under had changed. It had no effect on any replica.
var ErrLeaseChanged = errors.New("the lease changed before the command applied")

// Outcome is what applying one command did.
type Outcome struct {
	// Refused says why the command had no effect, apart from any extension.
	Refused error
	// Prolonged means that the lease was acquired or extended.
	Prolonged bool
	// Right is the new range that a split made.
	Right *State
}

// Apply moves s past the entry at the given position. If the command is a Write
// and is not refused, the caller then runs its batch.
func (s *State) Apply(at Position, c *Command) (out Outcome) {
	if at.Index != s.Applied.Index+1 {
		panic(fmt.Sprintf("range %d: applying entry %d after entry %d", s.Desc.ID, at.Index, s.Applied.Index))
	}
	s.Applied = at
	switch {
	case c.Kind == Nothing:
		return out
	case c.Kind == Acquire:
		s.Lease, out.Prolonged = s.Lease.Acquire(c.Seen, c.Holder, at.Term, c.Period)
		if !out.Prolonged {
			return Outcome{Refused: ErrLeaseChanged}
		}
	case !s.Lease.Covers(c.Sequence, at.Term):
		return Outcome{Refused: ErrLeaseChanged}
	case c.Period.Length != 0:
		s.Lease, out.Prolonged = s.Lease.Extend(c.Period), true
	}
	s.Mark = max(s.Mark, c.Mark)

	switch c.Kind {
	case Release:
		s.Lease = s.Lease.Release(c.Target)
	case Split:
		out.Right, out.Refused = s.split(c.Data, c.Right)
	case Reconfigure:
		out.Refused = s.reconfigure(c.Generation, c.Step)
	case Write:
		s.Importing = s.Importing && imports(c.Data)
	case Nothing, Acquire, Renew:
	}
	return out
}

func imports(request []byte) bool {
	var req api.Request
	return req.UnmarshalVTUnsafe(request) == nil && batch.Imported(req.Batch) != nil
}

func (s *State) split(key []byte, id ranges.ID) (*State, error) {
	left, right, err := s.Desc.Split(key, id)
	if err != nil {
		return nil, err
	}
	s.Desc = left
	// The holder stopped serving the right half's keys before it proposed the
	// split, so that half starts released, for the same replica to take up.
	return &State{Desc: right, Applied: s.Applied, Lease: s.Lease.Release(s.Lease.Holder.Replica), Mark: s.Mark, Importing: s.Importing}, nil
}

func (s *State) reconfigure(generation uint64, step ranges.Step) error {
	next, err := s.Plan(generation, step)
	if err == nil {
		s.Desc = next
	}
	return err
}

// Plan returns the descriptor that step would give, or why the present holder
// may not take that step.
func (s *State) Plan(generation uint64, step ranges.Step) (*ranges.Descriptor, error) {
	if generation != s.Desc.Generation {
		return nil, fmt.Errorf("%w: range %d is at generation %d, not %d", ranges.ErrBadChange, s.Desc.ID, s.Desc.Generation, generation)
	}
	next, err := s.Desc.After(step)
	if err != nil {
		return nil, err
	}
	// A holder that had left the range could not be asked to stop serving.
	if _, stays := next.Replica(s.Lease.Holder.Replica); !stays {
		return nil, fmt.Errorf("%w: the holder of range %d must move its lease before it leaves", ranges.ErrBadChange, s.Desc.ID)
	}
	return next, nil
}
