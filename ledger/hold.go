package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

const (
	// MaxHoldTime is the longest that a hold may last.
	MaxHoldTime = account.MaxHoldTime
	// MaxOpenHolds is the most that one account may have. They stay in its key group, where that many take about 15 MB.
	MaxOpenHolds = account.MaxOpenHolds
)

var (
	// ErrNoHold means that the account has had no hold with the ID so far. That is not final.
	ErrNoHold = errors.New("no hold has this ID")
	// ErrHoldEnded means that the hold was declined, or has already been captured, been voided or expired. That is final.
	ErrHoldEnded = errors.New("the hold has ended")

	errOtherHold = fmt.Errorf("an earlier hold has another amount: %w", ErrConflict)
)

// Hold asks for money to be reserved.
type Hold struct {
	// ID is unique among the merchant's holds. A post or a transfer may have the same one.
	ID string
	// Amount is above zero. It is all that a repeat must match.
	Amount int64
	// For is how long the hold lasts, from a millisecond to MaxHoldTime.
	For time.Duration
	// Floor, if set, is the least that the hold may leave available.
	Floor *int64
}

// HoldState is what has become of a hold.
type HoldState string

// A hold is open until it reaches exactly one of the other states.
const (
	HoldOpen     HoldState = account.WordOpen
	HoldCaptured HoldState = account.WordCaptured
	HoldVoided   HoldState = "voided"
	HoldExpired  HoldState = account.WordExpired
)

// HoldReceipt is the result of placing or changing a hold.
type HoldReceipt struct {
	// State is HoldOpen, unless this is a repeat.
	State HoldState
	// Held is what the hold still reserves, and Expires is by the store's clock. Both are zero once it has ended.
	Held    int64
	Expires time.Time
	// Repeat is set if an earlier call placed or changed the hold.
	Repeat bool
}

// Hold reserves money in m's account, which must be open and have a currency. That makes no entry and leaves the balance
// as it is, but lowers what is available, to which every floor applies. As for Post, the first answer for an ID is final.
func (l *Ledger) Hold(ctx context.Context, m Merchant, h Hold) (HoldReceipt, error) {
	if h.Amount <= 0 {
		return HoldReceipt{}, fmt.Errorf("%w: a hold's amount is above zero, not %d", ErrInvalid, h.Amount)
	} else if err := checkHoldTime(h.For); err != nil {
		return HoldReceipt{}, err
	}
	a, err := m.newAttempt(Posting{ID: h.ID, Amount: -h.Amount, Floor: h.Floor}, l.now())
	if err != nil {
		return HoldReceipt{}, err
	}
	if l.typed() {
		first, err := l.submit(ctx, m, h.proto())
		if errors.Is(err, ErrConflict) {
			err = errOtherHold
		}
		return first.hold, err
	}
	a.ID, a.content, a.hold = holdAnswerID(h.ID), holdDigest(h.Amount, holdDeclined), &h
	switch record, verdict, err := l.firstAnswer(ctx, m, &a); {
	case l.mustRetype(err):
		return l.Hold(ctx, m, h)
	case errors.Is(err, client.ErrOutOfBounds):
		return HoldReceipt{}, m.tooManyHolds()
	case err != nil:
		return HoldReceipt{}, err
	case record != nil:
		return l.repeatHold(ctx, m, h, record)
	case a.refusal != "" || !verdict.Batch.Succeeded:
		return HoldReceipt{}, a.refusal.err()
	default:
		return HoldReceipt{State: HoldOpen, Held: h.Amount, Expires: time.UnixMilli(verdict.Batch.Results[addHoldTime].Number).UTC()}, nil
	}
}

func checkHoldTime(lasts time.Duration) error {
	if lasts < time.Millisecond || lasts > MaxHoldTime {
		return fmt.Errorf("%w: a hold lasts from 1 ms to %d days, not %v", ErrInvalid, MaxHoldTime/oneDay, lasts)
	}
	return nil
}

func (m Merchant) tooManyHolds() error {
	return fmt.Errorf("%w: %s already has the limit of %d open holds", client.ErrOverloaded, m.Name(), MaxOpenHolds)
}

// repeatHold answers a hold whose ID has a record already.
func (l *Ledger) repeatHold(ctx context.Context, m Merchant, h Hold, kv *client.KeyValue) (HoldReceipt, error) {
	switch record, err := m.parseIDRecord(h.ID, kv.Value); {
	case err != nil:
		return HoldReceipt{}, err
	case record.content == holdDigest(h.Amount, holdDeclined):
		return HoldReceipt{}, record.refusal.err()
	case record.content == holdDigest(0, HoldCaptured):
		return HoldReceipt{State: HoldCaptured, Repeat: true}, nil // A recovery lost the hold, and its capture was repeated first.
	case record.content == holdDigest(0, HoldVoided), record.content == holdDigest(0, HoldExpired):
		// A restore of part of the account lost the first answer and left the end, or a capture of a part was repeated first.
	case record.content != holdDigest(h.Amount, HoldOpen):
		return HoldReceipt{}, errOtherHold
	}
	return l.repeatedHold(ctx, m, h.ID)
}

// repeatedHold returns the present state of a hold that is on record as placed.
func (l *Ledger) repeatedHold(ctx context.Context, m Merchant, id string) (HoldReceipt, error) {
	switch stored, state, err := l.findHold(ctx, m, id); {
	case errors.Is(err, ErrNoHold), state == holdDeclined:
		// Release 0.3 brought such records back from the archive.
		return HoldReceipt{}, m.damaged("a recovery has lost hold %q, but not the record of its ID: place it under a new ID", id)
	case err != nil:
		return HoldReceipt{}, err
	case state != HoldOpen:
		return HoldReceipt{State: state, Repeat: true}, nil
	default:
		return HoldReceipt{State: state, Held: stored.amount, Expires: time.UnixMilli(stored.expires).UTC(), Repeat: true}, nil
	}
}

// Capture is Transfer, paid for by one of m's holds. m's leg takes at most the held amount, and the same transaction
// frees the rest. If the hold was declined, has been voided, has expired or has had another capture, it fails with ErrHoldEnded.
// That leaves t.ID free, so Transfer can still make the payment, as it must if a recovery has lost the capture.
func (l *Ledger) Capture(ctx context.Context, m Merchant, holdID string, t Transfer) ([]Receipt, error) {
	return l.capture(ctx, m, paymentOrder{Transfer: t, hold: holdID})
}

// CapturePart is Capture, but leaves the rest held for further captures. The hold ends once nothing is left.
// A leg of more than is left gets ErrInvalid. A repeat must be a CapturePart too.
func (l *Ledger) CapturePart(ctx context.Context, m Merchant, holdID string, t Transfer) ([]Receipt, error) {
	return l.capture(ctx, m, paymentOrder{Transfer: t, hold: holdID, keepOpen: true})
}

// capture finds the payer of o, whose hold is m's.
func (l *Ledger) capture(ctx context.Context, m Merchant, o paymentOrder) ([]Receipt, error) {
	if o.payer = slices.IndexFunc(o.Legs, func(leg Leg) bool { return leg.Merchant == m }); o.payer < 0 || o.hold == "" {
		return nil, m.checkCapture(o.hold, 0)
	}
	return l.pay(ctx, o)
}

// checkCapture takes the amount of m's leg.
func (m Merchant) checkCapture(holdID string, amount int64) error {
	if err := m.checkID(holdID); err != nil || amount < 0 {
		return err
	}
	return fmt.Errorf("%w: a capture needs a leg with a negative amount for %s, which has the hold", ErrInvalid, m.Name())
}

// capture is run for an order that has a hold.
func (s *settlement) capture(ctx context.Context) ([]Receipt, error) {
	payer, held := s.legs[s.order.payer], &storedHold{id: s.order.hold}
	payer.capturing = held
	receipts, err := s.run(ctx, !s.typed || !s.guessCurrencies())
	if err == nil && receipts[s.order.payer].Repeat && held.amount > 0 && !s.order.keepOpen {
		// A restore of part of the account may have brought the hold back without its end, and it would pay again.
		_, err = s.l.kv.Do(ctx, client.Batch{Then: []client.Op{payer.endHold(*held, HoldCaptured)}})
	}
	if err != nil {
		return nil, err
	}
	return receipts, nil
}

// Void frees all that one of m's holds has reserved. A repeat changes nothing. If the
// hold was declined, has been captured or has expired, it fails with ErrHoldEnded.
func (l *Ledger) Void(ctx context.Context, m Merchant, holdID string) error {
	if err := m.checkID(holdID); err != nil {
		return err
	}
	if l.delegates() {
		_, _, err := l.call(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_Void{Void: []byte(holdID)}})
		return err
	}
	for range postAttempts {
		stored, state, err := l.findHold(ctx, m, holdID)
		if err != nil || state == HoldVoided {
			return err
		} else if state != HoldOpen {
			return m.holdEnded(holdID, state)
		}
		if result, err := l.kv.Do(ctx, client.Batch{Then: []client.Op{m.keys().endHold(stored, HoldVoided)}}); err != nil || result.Ops[0].Batch.Succeeded {
			return err
		}
	}
	return m.holdKeptChanging(holdID)
}

func (m Merchant) holdKeptChanging(id string) error {
	return fmt.Errorf("%w: hold %q of %s kept changing during one call", client.ErrOverloaded, id, m.Name())
}

func (m Merchant) holdEnded(id string, state HoldState) error {
	return fmt.Errorf("%w: %q of %s is already %s", ErrHoldEnded, id, m.Name(), state)
}
