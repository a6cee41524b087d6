package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

// ErrLeaseChanged means that a command reached the log after the lease it was
// proposed under had changed. It had no effect on any replica.
var ErrLeaseChanged = errors.New("the lease changed before the command applied")

// ErrOutOfOrder means that a command was evaluated over an entry that was not the last
// to take effect. It had no effect on any replica.
var ErrOutOfOrder = errors.New("an earlier write that the command was evaluated over did not apply")

// Outcome is what applying one command did.
type Outcome struct {
	// Refused says why the command had no effect, apart from any extension.
	Refused error
	// Prolonged means that the lease was acquired or extended.
	Prolonged bool
	// Right is the new range that a split made.
	Right *State
}

// Apply moves s past the entry at the given position. If the command is a Write or
// a Request and is not refused, the caller then stores its effects or runs its batch.
func (s *State) Apply(at Position, c *Command) (out Outcome) {
	if at.Index != s.Applied.Index+1 {
		panic(fmt.Sprintf("range %d: applying entry %d after entry %d", s.Desc.ID, at.Index, s.Applied.Index))
	}
	s.Applied = at
	if s.Format1 = s.Format1 && (c.Format1 || c.Kind == Nothing); s.Format1 {
		s.Revision = int64(at.Index)
	}
	if c.Kind == Prove {
		// A name is true whoever holds the lease, so it is never refused.
		s.Roll = s.Roll.With(c.Names, s.Desc)
	}
	switch {
	case c.Kind == Nothing:
		return out
	case s.Desc.Sealed && refusedWhenSealed(c.Kind):
		return Outcome{Refused: fmt.Errorf("%w: range %d is sealed", ranges.ErrBadChange, s.Desc.ID)}
	case c.Kind == NewEpoch:
		return Outcome{Refused: s.startEpoch(c.Recovery, c.Forked)}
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
	if out.Prolonged && c.Redates {
		s.Redated = c.Period.Expires.Add(-c.Period.Length)
	} else if out.Prolonged && s.Lease.Expires == c.Period.Expires {
		s.Redated = 0
	}
	// A sealed range's keys may be taking writes elsewhere, so it closes no time, and gives no backup a mark.
	live := !s.Desc.Sealed
	if live {
		s.Mark, s.Epoch = max(s.Mark, c.Mark), max(s.Epoch, c.Epoch)
	}
	if (c.Kind == Write || c.Kind == Split || c.Kind == Seal || c.Kind == Merge) && c.Over != s.Head || s.backdates(c) {
		out.Refused = ErrOutOfOrder
		return out
	}
	if live {
		s.Time, s.Closed = max(s.Time, c.Time), max(s.Closed, c.Closed)
	}
	if live && c.Kind == Acquire && s.Parts == 0 {
		s.Closed = s.Time // The last holder has stopped, and this one serves nothing until it has stored every write.
	}

	switch c.Kind {
	case Release:
		if !c.Early {
			s.Lease = s.Lease.Release(c.Target)
		}
	case Split:
		out.Right, out.Refused = s.split(c)
	case Seal:
		out.Refused = s.seal()
	case Merge:
		out.Refused = s.merge(c.Sealed)
	case Keep:
		s.keep()
	case Reconfigure:
		out.Refused = s.reconfigure(c.Generation, c.Step)
	case Write:
		s.Head, s.Revision, s.Size = at, c.Revision, s.Size+c.Growth
		s.Importing, s.Lost = s.Importing && c.Import, c.Loss.Apply(s.Lost)
		s.Books = cmp.Or(c.Books, s.Books)
		if c.Time != 0 {
			s.LastWrite, s.Parts = c.Time, c.Parts
		}
	case Resize:
		out.Refused = s.resize(c.Data, c.Growth)
	case Outbid:
		s.Desc = new(*s.Desc)
		s.Desc.Generation = max(s.Desc.Generation, c.Generation) + 1
	case Request:
		s.Importing = s.Importing && imports(c.Data)
	default:
	}
	return out
}

// backdates reports whether c is a write at a time that the range may have closed. No holder
// proposes one on purpose. Refusing it here makes the log alone answer for a feed's marks.
func (s *State) backdates(c *Command) bool { return c.Kind == Write && s.Time != 0 && c.Time <= s.Time }

// startEpoch also starts the revision and the lease's sequence again from the epoch, since a
// lost history may have used the next ones. The holder is left in place, so that its successor
// still waits for it, but nothing more applies until the lease has been acquired again.
func (s *State) startEpoch(epoch ranges.RecoveryEpoch, forked bool) error {
	if uint64(epoch) <= max(s.Desc.Generation, uint64(s.Lease.Sequence)) || epoch > math.MaxInt64 {
		return fmt.Errorf("%w: range %d cannot go from generation %d to recovery epoch %d", ranges.ErrBadChange, s.Desc.ID, s.Desc.Generation, epoch)
	}
	from := s.Head
	if forked {
		from = Position{} // Positions in two histories cannot be compared.
	}
	next := *s.Desc
	next.StartEpoch(epoch, s.Desc, from.Term, from.Index)
	s.Desc, s.Revision, s.Lease.Sequence = &next, max(s.Revision, int64(epoch)), lease.Sequence(epoch)
	return nil
}

func imports(request []byte) bool {
	var req api.Request
	return req.UnmarshalVTUnsafe(request) == nil && batch.Imported(req.Batch) != nil
}

func (s *State) split(c *Command) (*State, error) {
	left, right, err := s.Desc.Split(c.Data, c.Right)
	if err != nil {
		return nil, err
	}
	right.Provisional = c.Provisional
	s.Desc, s.Size, s.Unmeasured = left, s.Size/2, s.Unmeasured || s.Size != 0
	if !s.Format1 {
		s.Head = s.Applied
	}
	// The holder stopped serving the right half's keys before it proposed the
	// split, so that half starts released, for the same replica to take up.
	half := *s
	half.Desc, half.Lease = right, s.Lease.Release(s.Lease.Holder.Replica)
	half.Born = s.Head
	s.Lost, half.Lost = s.Lost.Within(left.Span), s.Lost.Within(right.Span)
	return &half, nil
}

// resize takes the error that Size had at some earlier entry. Writes since then have kept that
// error as it was. A split or another correction has not, so either makes this one void.
func (s *State) resize(end []byte, by int64) error {
	if !s.Unmeasured || !bytes.Equal(end, s.Desc.Span.End) {
		return fmt.Errorf("%w: range %d has been split or resized since it was measured", ranges.ErrBadChange, s.Desc.ID)
	}
	s.Size, s.Unmeasured = s.Size+by, false
	return nil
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

// Apply returns what lost becomes. A nil change leaves it as it is.
func (l *LossChange) Apply(lost *keys.Set) *keys.Set {
	switch {
	case l == nil:
		return lost
	case l.Lost:
		return lost.With(l.Span)
	}
	return lost.Without(l.Span)
}
