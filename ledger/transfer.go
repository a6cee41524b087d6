package ledger

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"time"

	"tallybrook.example/leasekeeper/internal/rules/account"
)

const (
	// MaxLegs is the most accounts that one transfer may have.
	MaxLegs = account.MaxLegs
	// maxTransferData bounds a transfer's data times its legs, since every leg may store the data.
	maxTransferData = 1_000_000
)

// Transfer asks for entries in several accounts, all or none.
type Transfer struct {
	// ID is the ID of each leg's entry, so no post or other transfer of those accounts may have it.
	ID string
	// Legs are 2 to MaxLegs different accounts, whose amounts add up to zero in each currency.
	// The first account's leaseholder does the most work, so put a busy one, such as a fee account, last.
	Legs []Leg
	// Data is stored with the legs in the first leg's region.
	Data []byte
	// Effective is as in a Posting. All the legs have the same, even if they commit on both sides of midnight.
	Effective Date
	// Refs are names by which GetTransferByRef finds the transfer. One that any other transfer has gets ErrConflict.
	Refs []string
	// Metadata is stored with the first leg only.
	Metadata map[string]string
}

// Leg is one account's share of a transfer.
type Leg struct {
	Merchant Merchant
	// Amount is negative for the account that pays.
	Amount int64
	// Floor is as in a Posting.
	Floor *int64
}

// Transfer posts all of t's legs atomically, and returns a receipt for each. If one would break its floor or
// overflow, it posts none and returns ErrDeclined. Every account must be open and have a currency.
//
// As for Post, the first answer for an ID is final. The content that a repeat must match is the data, references, metadata
// and each account's amount, in any order. If a recovery has lost some of the legs, a repeat posts those again.
// A decline uses up the ID in every account. ErrNoAccount and ErrCurrency are not final, so keep the ID after them.
func (l *Ledger) Transfer(ctx context.Context, t Transfer) ([]Receipt, error) {
	return l.pay(ctx, paymentOrder{Transfer: t})
}

// pay makes a caller's order.
func (l *Ledger) pay(ctx context.Context, o paymentOrder) ([]Receipt, error) {
	if err := l.checkOrder(ctx, o); err != nil {
		return nil, err
	}
	// Few callers may write the keys of references.
	if l.delegates() || len(o.Refs) > 0 {
		return l.delegateTransfer(ctx, o)
	}
	return l.settle(ctx, o, caller{now: l.now()})
}

func (l *Ledger) checkOrder(ctx context.Context, o paymentOrder) error {
	if err := o.Check(); err != nil {
		return err
	}
	if o.hold != "" {
		if err := o.Legs[o.payer].Merchant.checkCapture(o.hold, o.Legs[o.payer].Amount); err != nil {
			return err
		}
	}
	if !o.isPlain() {
		if err := l.needDates(ctx); err != nil {
			return err
		}
	}
	return l.checkEffective(ctx, o.Effective)
}

// caller is what a transfer's transactions have of the call that makes them.
type caller struct {
	// now stands in for the store's clock.
	now time.Time
	// writer is as in an attempt.
	writer uint64
}

// settle makes an order that has passed checkOrder, by transactions of its own.
func (l *Ledger) settle(ctx context.Context, o paymentOrder, by caller) ([]Receipt, error) {
	s, err := l.newSettlement(ctx, o, by)
	if err != nil {
		return nil, err
	} else if o.hold != "" {
		return s.capture(ctx)
	}
	return s.run(ctx, !s.guessCurrencies())
}

// Check returns the ErrInvalid that t's content would get, or nil.
func (t Transfer) Check() error {
	if n := len(t.Legs); n < 2 || n > MaxLegs {
		return fmt.Errorf("%w: a transfer has 2 to %d legs, not %d", ErrInvalid, MaxLegs, n)
	}
	if most := maxTransferData / len(t.Legs); len(t.Data) > most {
		return fmt.Errorf("%w: a transfer of %d legs may have %d bytes of data, not %d", ErrInvalid, len(t.Legs), most, len(t.Data))
	}
	var sum total
	for i, leg := range t.Legs {
		if slices.ContainsFunc(t.Legs[:i], func(earlier Leg) bool { return earlier.Merchant == leg.Merchant }) {
			return fmt.Errorf("%w: %s has two legs: make them one", ErrInvalid, leg.Merchant.Name())
		}
		sum.add(leg.Amount)
	}
	if sum.Sign() != 0 {
		return fmt.Errorf("%w: the legs add up to %v, and must add up to zero", ErrInvalid, &sum)
	}
	return t.checkLabels()
}

// total adds up amounts without wrapping round, which could make unbalanced legs seem to add up to zero.
type total struct{ big.Int }

func (t *total) add(amount int64) { t.Add(&t.Int, big.NewInt(amount)) }

// transferNameBytes is the length of what name returns.
const transferNameBytes = account.TransferNameBytes

// name stands for all of t's legs, and for the key of any hold that it captures. It starts the stored data of each leg. Without it, a
// transfer that shared an ID and one leg with an earlier one would pass for a repeat whose other legs a recovery had lost.
func (t Transfer) name(holdKey string) string {
	lines, room := make([][]byte, len(t.Legs)), make([]byte, 0, 256)
	for i, leg := range t.Legs {
		start := len(room)
		room = append(strconv.AppendInt(append(leg.Merchant.appendKeys(room), '}'), leg.Amount, 10), '\n')
		lines[i] = room[start:]
	}
	slices.SortFunc(lines, bytes.Compare)
	text := append(hex.AppendEncode(room[len(room):], []byte(t.ID)), '\n')
	for _, line := range lines {
		text = append(text, line...)
	}
	sum := sha256.Sum256(append(text, holdKey...))
	return hex.EncodeToString(sum[:transferNameBytes/2])
}

// storedData returns the data that e's post had, which is what its digest and fingerprint cover.
func (e Entry) storedData() []byte {
	if e.Transfer == "" {
		return e.Data
	}
	return append([]byte(e.Transfer+" "), e.Data...)
}
