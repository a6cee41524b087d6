package bank

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// refundCurrency is that of the accounts whose payments are captured in parts, and refunded.
	refundCurrency = "GBP"
	// transfersPerSale sets the rate of such sales. Each is about seven calls.
	transfersPerSale = 5
	// racers is how many captures of one hold, or refunds of one payment, run at once. Together they ask for about half too much.
	racers = 3
)

// sale is a payment, and the calls that have tried to take it back.
type sale struct {
	*call
	refunds []*call
}

// tab is a hold that pays several captures.
type tab struct {
	*hold
	amount int64
	// adjusting asks for the amount adjusted, which is 0 if it only extends the hold.
	adjusting *call
	adjusted  int64
	captures  []*call
}

// race makes the calls at about the same time, and waits for them all.
func (c *customer) race(ctx context.Context, calls ...*call) {
	var waits []func()
	for _, call := range calls {
		racer := &customer{Bank: c.Bank, books: c.books, dice: rand.New(rand.NewPCG(c.dice.Uint64(), 0))}
		c.add(call)
		waits = append(waits, c.scheduler.Go(func() {
			c.scheduler.Sleep(ctx, racer.upTo(holdTime/4))
			racer.send(ctx, call)
		}))
	}
	for _, wait := range waits {
		wait()
	}
}

// shop pays, either at once or in parts from a hold, and then has refunds of one payment race.
func (c *customer) shop(ctx context.Context) {
	legs := c.payment(c.accounts[len(currencies)])
	var paying []*call
	if choice := c.dice.IntN(100); choice < 4 && c.archives {
		_, _ = c.books[0].Archive(ctx, legs[0].Merchant, 1) // The refunds of others then find their originals there.
	} else if choice < 50 {
		paying = c.runTab(ctx, legs)
	} else {
		paying = c.payOnce(ctx, legs)
	}
	paid := slices.IndexFunc(paying, c.succeeded)
	if paid < 0 {
		return
	}
	s := &sale{call: paying[paid]}
	for i := range racers {
		s.refunds = append(s.refunds, c.refund(s.transfer, fmt.Sprint(c.id, " refund ", i)))
	}
	c.mu.Lock()
	c.sales = append(c.sales, s)
	c.mu.Unlock()
	c.race(ctx, s.refunds...)
}

// payOnce has two transfers race for one reference, if the bank has those.
func (c *customer) payOnce(ctx context.Context, legs []ledger.Leg) (paying []*call) {
	for _, id := range []string{c.id, c.id + " rival"} {
		t := ledger.Transfer{ID: id, Legs: slices.Clone(legs), Data: []byte("for " + c.id), Metadata: map[string]string{"customer": c.id}}
		if c.refPrefix != "" {
			t.Refs = []string{c.refPrefix + c.id}
		}
		paying = append(paying, transferCall(t))
	}
	c.race(ctx, paying...)
	return paying
}

// runTab places a hold, and has captures of parts race with an adjustment, its expiry and perhaps a void.
func (c *customer) runTab(ctx context.Context, legs []ledger.Leg) []*call {
	m, asked := legs[0].Merchant, ledger.Hold{ID: c.id, Amount: -legs[0].Amount, For: c.upTo(2 * holdTime), Floor: legs[0].Floor}
	t := &tab{hold: c.addHold(m, asked), amount: asked.Amount, adjusted: c.dice.Int64N(2) * (1 + c.dice.Int64N(asked.Amount))}
	if c.send(ctx, t.placing); !c.succeeded(t.placing) {
		return nil
	}
	change := ledger.Adjustment{ID: c.id, Hold: c.id, Amount: t.adjusted, For: c.upTo(holdTime), Floor: asked.Floor}
	t.adjusting = &call{name: "adjustment " + c.id, do: func(ctx context.Context, b Books) ([]ledger.Receipt, error) {
		_, err := b.AdjustHold(ctx, m, change)
		return nil, err
	}}
	for i := range racers {
		// The capture has no floor, so only the hold keeps it from breaking one.
		amount := 1 + c.dice.Int64N(asked.Amount)
		part := ledger.Transfer{ID: fmt.Sprint(c.id, " part ", i), Legs: []ledger.Leg{{Merchant: m, Amount: -amount}, {Merchant: legs[1].Merchant, Amount: amount}}}
		t.captures = append(t.captures, &call{name: "capture " + part.ID, transfer: part, mayBeTooLarge: true,
			do: func(ctx context.Context, b Books) ([]ledger.Receipt, error) { return b.CapturePart(ctx, m, c.id, part) }})
	}
	c.mu.Lock()
	c.tabs = append(c.tabs, t)
	c.mu.Unlock()
	racing := append([]*call{t.adjusting}, t.captures...)
	if c.dice.IntN(3) == 0 {
		racing = append(racing, t.void)
	}
	c.race(ctx, racing...)
	return t.captures
}

// refund returns a call that takes back some of what original has paid into its second leg.
func (c *customer) refund(original ledger.Transfer, id string) *call {
	amount, via := 1+c.dice.Int64N(max(1, original.Legs[1].Amount)), original.Legs[c.dice.IntN(len(original.Legs))].Merchant
	t := ledger.Transfer{ID: id, Legs: []ledger.Leg{debit(original.Legs[1].Merchant, amount), {Merchant: original.Legs[0].Merchant, Amount: amount}}}
	return &call{name: "refund " + id, transfer: t, reverses: true, do: func(ctx context.Context, b Books) ([]ledger.Receipt, error) {
		return b.Reverse(ctx, via, original.ID, t)
	}}
}

// has reports whether c, which moves money, has been posted.
func (entries entriesByID) has(c *call) bool {
	_, found := entries[c.transfer.Legs[0].Merchant][c.transfer.ID]
	return found
}

// paidBy returns what those of calls that have been posted have moved, and their IDs in order.
func (entries entriesByID) paidBy(calls []*call) (sum int64, ids []string) {
	for _, c := range calls {
		if entries.has(c) {
			sum, ids = sum-c.transfer.Legs[0].Amount, append(ids, c.transfer.ID)
		}
	}
	return sum, ids
}

// ErrOriginal is the ErrBroken of the promises about partial captures, refunds and references.
var ErrOriginal = fmt.Errorf("%w about a payment", ErrBroken)

func misjudged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrOriginal, fmt.Sprintf(format, args...))
}

// checkOriginals judges the entries of sales and tabs. complete means that nothing can have been lost.
//
// A call that outlasts a recovery can use a reference, or the rest of an original, whose earlier use that has lost.
// So the limits are not asked of a key that has been rebuilt.
func (b *Bank) checkOriginals(ctx context.Context, books Books, entries entriesByID, complete bool) error {
	for _, t := range b.tabs {
		most := t.amount
		if t.adjusting.refusal == nil {
			most += t.adjusted // It may have come after all the rest had been captured.
		}
		if captured, _ := entries.paidBy(t.captures); captured > most && !b.rebuilt[t.captures[0].transfer.Legs[0].Merchant.String()] {
			return misjudged("%s has paid %d, and had at most %d", t.placing.name, captured, most)
		}
	}
	owners := map[string]*call{}
	for _, c := range b.calls {
		for _, ref := range c.transfer.Refs {
			if entries.has(c) && owners[ref] != nil && !b.rebuilt[account.RefKey(ref)] {
				return misjudged("%s and %s have the same reference", c.name, owners[ref].name)
			} else if entries.has(c) {
				owners[ref] = c
			}
		}
	}
	for _, c := range b.calls {
		if complete && errors.Is(c.refusal, ledger.ErrConflict) && owners[c.transfer.Refs[0]] == nil {
			return misjudged("%s was told that its reference is taken, and no transfer has that", c.name)
		}
	}
	for _, s := range b.sales {
		if err := s.checkRefunds(entries, complete); err != nil && !b.rebuilt[s.home()] {
			return err
		}
	}
	return each(b.scheduler, b.sales, func(s *sale) error { return b.checkFound(ctx, books, entries, s) })
}

// home returns the key group beside which the refunds of s are listed.
func (s *sale) home() string { return s.transfer.Legs[0].Merchant.String() }

func (s *sale) checkRefunds(entries entriesByID, complete bool) error {
	paid := s.transfer.Legs[1].Amount
	refunded, _ := entries.paidBy(s.refunds)
	if refunded > paid || refunded > 0 && !entries.has(s.call) {
		return misjudged("%d has been refunded of %s, which exceeds it", refunded, s.name)
	}
	for _, r := range s.refunds {
		if asked := r.transfer.Legs[1].Amount; complete && errors.Is(r.refusal, ledger.ErrExceedsOriginal) && refunded+asked <= paid {
			return misjudged("%s of %d was refused, though %d is left", r.name, asked, paid-refunded)
		}
	}
	return nil
}

// checkFound looks s up, by its reference if it has one.
func (b *Bank) checkFound(ctx context.Context, books Books, entries entriesByID, s *sale) error {
	if !entries.has(s.call) {
		return nil
	}
	_, posted := entries.paidBy(s.refunds)
	var found ledger.Payment
	var err error
	if refs := s.transfer.Refs; len(refs) > 0 && !b.rebuilt[account.RefKey(refs[0])] {
		found, err = books.GetTransferByRef(ctx, refs[0])
	} else {
		found, err = books.GetTransfer(ctx, s.transfer.Legs[1].Merchant, s.transfer.ID)
	}
	if oneOf(failures, err) != nil {
		return err
	}
	var listed []string
	for _, r := range found.Reversals {
		// A recovery can lose every leg of a refund, and keep its place in the list.
		if b.rebuilt == nil || slices.Contains(posted, r.ID) {
			listed = append(listed, r.ID)
		}
	}
	if slices.Sort(listed); err != nil || found.ID != s.transfer.ID || !slices.Equal(listed, posted) {
		return misjudged("%s has the refunds %q, and is found as %q with %q, %v", s.name, posted, found.ID, listed, err)
	}
	return nil
}
