package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
)

// mend posts the legs that a transfer lacks, which have just been read. They are either lost, or about to be posted by the
// transaction that posted the others. In that case the conditions on their IDs wait for it, and then fail.
//
// The transfer has happened, so nothing refuses it any more. What keeps a leg from being posted is damage, which
// is reported once the other legs have been posted.
func (s *settlement) mend(ctx context.Context) error {
	if s.short != nil {
		s.short.blocked = s.short.lost(fmt.Sprintf("cannot post it again (%v). Repeat the transfer with no floor, or once the balance allows it", s.why.err()))
	}
	var postable []*leg
	var blocked []error
	for _, g := range s.legs {
		if g.answer != nil && g.answer.Err == nil {
			continue
		}
		switch current, err := s.checkMendable(ctx, g); {
		case isDamage(err), errors.Is(err, ErrNoAccount), errors.Is(err, ErrCurrency):
			blocked = append(blocked, err)
		case !current:
			return err
		default:
			postable = append(postable, g)
		}
	}
	if len(postable) == 0 {
		return errors.Join(blocked...)
	}
	if !slices.ContainsFunc(s.legs, func(g *leg) bool { return g.currency == "" }) {
		if err := s.checkSums(); err != nil {
			return postable[0].lost(fmt.Sprintf("an account has since been opened in another currency (%v)", err))
		}
	}
	// The lost legs take the date of the others, even if that day has been closed.
	kept := s.answeredWith(nil)
	e, err := s.l.entry(ctx, kept.m, kept.answer.Seq)
	if err != nil {
		return err
	}
	if err := s.findHome(kept, e); err != nil {
		return err
	}
	s.mending, s.effective = true, cmp.Or(e.Effective, DateOf(e.Time))
	return s.transact(ctx, postable)
}

// findHome takes the entry of a leg that has been posted. The first call may have had its legs in another order.
func (s *settlement) findHome(kept *leg, e storedEntry) error {
	record, err := kept.m.recordIn(e)
	if s.home = kept; record == nil {
		s.home = nil
	}
	for _, g := range s.legs {
		if bytes.Equal(g.m.group(), record.GetHome()) {
			s.home = g
		}
	}
	return err
}

// checkMendable judges a leg that has no receipt. It reports false after an error, or if the account must be read again.
func (s *settlement) checkMendable(ctx context.Context, g *leg) (bool, error) {
	switch err := cmp.Or(g.blocked, g.m.checkUsable(g.head, g.currency)); {
	case g.answer != nil:
		return false, g.lost("has since used that ID again")
	case g.head.closed():
		return false, g.lost("has since been closed")
	case err != nil:
		return false, err
	case g.capturing != nil && g.capturing.amount == 0:
		return s.l.traceHold(ctx, g, s.order.keepOpen)
	}
	g.trace = api.HoldTrace_HOLD_TRACE_OPEN
	return true, nil
}

func (g *leg) lost(and string) error {
	return g.m.damaged("it has lost its leg of transfer %q, and %s", g.ID, and)
}

// traceHold sets g's trace. It reports false after an error, or if the account must be read again.
func (l *Ledger) traceHold(ctx context.Context, g *leg, keepOpen bool) (bool, error) {
	id := g.capturing.id
	switch state, err := l.endOfHold(ctx, g.m, id); {
	case state == HoldCaptured && !keepOpen: // A hold can have many that keep it open, and a later one may have been repeated first.
		if _, err := l.history(g.m).recordOfID(ctx, g.ID); !errors.Is(err, ErrNotFound) {
			return false, err // A copy of this capture has ended it.
		}
		return false, g.lost(fmt.Sprintf("hold %q is on record as captured. It has since paid another capture, or a restore of part of the account left only that record of this one", id))
	case !errors.Is(err, ErrNoHold):
		g.trace = api.HoldTrace_HOLD_TRACE_ENDED
		return err == nil, err
	}
	_, err := l.history(g.m).recordOfID(ctx, holdAnswerID(id))
	if g.trace = api.HoldTrace_HOLD_TRACE_ANSWERED; errors.Is(err, ErrNotFound) {
		g.trace, err = api.HoldTrace_HOLD_TRACE_NONE, nil
	}
	return err == nil, err
}
