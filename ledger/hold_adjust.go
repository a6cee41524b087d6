package ledger

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// Adjustment asks for a change to an open hold. It has an amount, a time or both.
type Adjustment struct {
	// ID is unique among the merchant's adjustments.
	ID string
	// Hold is the hold's ID. With Amount, it is all that a repeat must match.
	Hold string
	// Amount, unless it is 0, is what the hold is to reserve from now on. Earlier captures do not count towards it.
	Amount int64
	// For, unless it is 0, is how long the hold is to last from now.
	For time.Duration
	// Floor, if set, is the least that a raise may leave available.
	Floor *int64
}

// AdjustHold raises, lowers, extends or shortens one of m's holds, or fails with ErrHoldEnded. If a raise is
// declined, the hold stays as it was. As for Post, the first answer for an ID is final, and a repeat returns the hold as it is then.
func (l *Ledger) AdjustHold(ctx context.Context, m Merchant, a Adjustment) (HoldReceipt, error) {
	switch err := cmp.Or(m.checkID(a.ID), m.checkID(a.Hold)); {
	case err != nil:
		return HoldReceipt{}, err
	case a.Amount < 0 || a.Amount == 0 && a.For == 0:
		return HoldReceipt{}, fmt.Errorf("%w: give the hold an amount above zero, a time, or both", ErrInvalid)
	case a.For != 0:
		if err := checkHoldTime(a.For); err != nil {
			return HoldReceipt{}, err
		}
	}
	if err := l.needDates(ctx); err != nil {
		return HoldReceipt{}, err
	}
	post := Hold{ID: a.ID, Amount: a.Amount, For: a.For, Floor: a.Floor}.proto()
	post.Adjusts = []byte(a.Hold)
	first, err := l.submit(ctx, m, post)
	return first.hold, err
}

// repeatAdjustment answers one whose ID has a record already.
func (l *Ledger) repeatAdjustment(ctx context.Context, m Merchant, p *api.Post, kv *client.KeyValue) (HoldReceipt, error) {
	switch record, err := m.parseIDRecord(string(p.Id), kv.Value); {
	case err != nil:
		return HoldReceipt{}, err
	case record.content == account.AdjustmentDigest(p, account.WordDeclined):
		return HoldReceipt{}, record.refusal.err()
	case record.content != account.AdjustmentDigest(p, account.WordOpen):
		return HoldReceipt{}, ErrConflict
	}
	return l.repeatedHold(ctx, m, string(p.Adjusts))
}

// unadjustable follows the refusal of an adjustment whose hold was not open. It returns nil if the adjustment must be sent again.
func (s *submission) unadjustable(ctx context.Context, hold string) error {
	if s.holdEnded != nil {
		return s.holdEnded
	}
	// Since that refusal the hold may have been placed, changed by another copy of the call, and ended. So only the next is final.
	_, state, err := s.l.findHold(ctx, s.m, hold)
	if err == nil && state != HoldOpen {
		s.holdEnded = s.m.holdEnded(hold, state)
	}
	return err
}
