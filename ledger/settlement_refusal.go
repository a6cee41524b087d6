package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/rules/account"
)

// Several things can stop a transfer for good, and more come true as time passes. So the first that is given as an answer
// is recorded, by one transaction, in every account of the transfer that is not closed. Its conditions are that none of
// them has a record of the ID or an earlier refusal. A closed account needs neither, since it never changes again.
// A conflict needs no record of its own: the one that causes it stays, and fails those conditions from then on.

// obstacle is accountClosed, the refusal of a claim, or the HoldState in which a capture's hold has ended. Unlike a decline it stops every copy
// of the call by itself, so its record is a note, and the ID stays free for a transfer that goes round it.
type obstacle string

const accountClosed obstacle = "closed"

var obstacles = []obstacle{accountClosed, obstacle(HoldCaptured), obstacle(HoldVoided), obstacle(HoldExpired), obstacle(holdDeclined), refTaken, exceeded}

// obstacleNoteID names the whole call, since a leg's content covers the transfer's name.
func (g *leg) obstacleNoteID() string { return fmt.Sprintf("%s%x", account.StopNote, g.content) }

// stoppedBy returns the answer for an obstacle.
func (s *settlement) stoppedBy(o obstacle) error {
	switch o {
	case refTaken:
		return conflictf("one of the references belongs to another transfer (conflict)")
	case exceeded:
		return ErrExceedsOriginal
	}
	for _, g := range s.legs {
		switch {
		case o == accountClosed && g.head.closed():
			return g.m.because(ErrClosed)
		case o != accountClosed && g.capturing != nil:
			return g.m.holdEnded(g.capturing.id, HoldState(o))
		}
	}
	return ErrClosed
}

// checkNotStopped returns the answer for the obstacle that an earlier copy of the call has met, if one has.
func (s *settlement) checkNotStopped(ctx context.Context) error {
	met := make([]obstacle, len(s.legs))
	err := s.each(s.legs, func(i int, g *leg) (err error) {
		met[i], err = readNote(ctx, s.l, g.m, g.obstacleNoteID(), obstacles...)
		return err
	})
	if o := cmp.Or(met...); o != "" {
		return s.stoppedBy(o)
	}
	return err
}

// stop is refuse for an obstacle.
func (s *settlement) stop(ctx context.Context, o obstacle) error {
	return s.refuse(ctx, s.stoppedBy(o), "", o)
}

// decline is refuse for the leg that was short.
func (s *settlement) decline(ctx context.Context) error {
	answer := fmt.Errorf("%w in %s", s.why.err(), s.short.m.Name())
	s.short = nil
	return s.refuse(ctx, answer, s.why, "")
}

// refuse returns answer once it has been recorded as why or o, or else an earlier refusal. If it returns nil, the accounts must be read.
func (s *settlement) refuse(ctx context.Context, answer error, why refusal, o obstacle) error {
	if err := s.checkNotStopped(ctx); err != nil {
		return err
	}
	legs := slices.DeleteFunc(slices.Clone(s.legs), func(g *leg) bool { return g.head.closed() })
	if len(legs) == 0 {
		return answer
	}
	record := s.recordGeneral
	if s.typed {
		record = s.record
	}
	if recorded, err := record(ctx, legs, why, o); err != nil || !recorded {
		return err
	}
	return answer
}
