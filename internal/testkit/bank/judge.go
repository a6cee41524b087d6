package bank

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

// ErrBroken marks a broken promise. Any other error means that there is no verdict.
var ErrBroken = errors.New("the books are wrong")

func broken(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrBroken, fmt.Sprintf(format, args...))
}

// Settle follows Stop, once the cluster is whole. It repeats every call, so that all have an answer, voids
// the holds that are left, and then runs Check. kv must not overtake.
func (b *Bank) Settle(ctx context.Context, kv client.Requester, books Books) error {
	// This comes first, since the cluster must free its locks with no caller's help.
	if err := b.checkUnlocked(ctx, kv); err != nil {
		return err
	}
	err := each(b.scheduler, b.calls, func(c *call) error { return b.try(ctx, books, c, Timeout) })
	placed := slices.DeleteFunc(slices.Clone(b.holds), func(h *hold) bool { return !h.placing.done() })
	if err == nil {
		err = each(b.scheduler, placed, func(h *hold) error { return b.try(ctx, books, h.void, Timeout) })
	}
	if err = cmp.Or(b.wrong, err); err != nil {
		return err
	}
	return cmp.Or(b.count(placed), b.check(ctx, kv, books, time.Now(), true), b.checkNothingHeld(ctx, books))
}

// count completes the report, and fails if a hold has ended twice.
func (b *Bank) count(placed []*hold) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range b.calls {
		switch {
		case errors.Is(c.refusal, ledger.ErrDeclined):
			b.report.Declines++
		case errors.Is(c.refusal, ledger.ErrExceedsOriginal):
			b.report.Exceeding++
		case errors.Is(c.refusal, ledger.ErrConflict):
			b.report.TakenRefs++
		case len(c.receipts) == 0:
		case c.reverses:
			b.report.Refunds++
		case c.mayBeTooLarge:
			b.report.Parts++
		default:
			b.report.Transfers++
		}
	}
	for _, h := range placed {
		switch captured, voided := h.capture.done(), h.void.done(); {
		case captured && voided:
			return broken("%s was both captured and voided", h.placing.name)
		case captured:
			b.report.Captures++
		case voided:
			b.report.Voids++
		default:
			b.report.Expiries++
		}
	}
	return nil
}

// checkUnlocked makes a read of each account that waits for every transaction there.
func (b *Bank) checkUnlocked(ctx context.Context, kv client.Requester) error {
	reading, cancel := b.scheduler.WithTimeout(ctx, Timeout)
	defer cancel()
	return each(b.scheduler, b.Accounts(), func(m ledger.Merchant) error {
		if _, err := kv.Get(reading, m.String()); !errors.Is(err, client.ErrNotFound) {
			return cmp.Or(ctx.Err(), broken("%s stays locked: %v", m.Name(), err))
		}
		return nil
	})
}

func (b *Bank) checkNothingHeld(ctx context.Context, books Books) error {
	return each(b.scheduler, b.Accounts(), func(m ledger.Merchant) error {
		account, err := books.Account(ctx, m)
		if account.Held != 0 {
			return broken("every hold has ended, and %s still has %d held", m.Name(), account.Held)
		}
		return err
	})
}

// Check compares the books with what the callers were told. Every transfer must be there whole or not at all, and
// those that were acknowledged before the given time must be there. So it also suits a cluster that has been restored
// from a backup which began then. No caller may be using the cluster, and kv must not overtake.
func (b *Bank) Check(ctx context.Context, kv client.Requester, books Books, asOf time.Time) error {
	return b.check(ctx, kv, books, asOf, false)
}

// check is Check. complete means that the cluster has all that has ever been posted.
func (b *Bank) check(ctx context.Context, kv client.Requester, books Books, asOf time.Time, complete bool) error {
	entries, err := b.readEntries(ctx, kv, books)
	if err == nil {
		err = b.checkOriginals(ctx, books, entries, complete)
	}
	if err != nil {
		return err
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range b.calls {
		if err := entries.take(c, asOf); err != nil {
			return err
		}
	}
	for m, left := range entries {
		for _, e := range left {
			return broken("%s has entry %d, of %d, which nobody asked for", m.Name(), e.Seq, e.Amount)
		}
	}
	return nil
}

// readEntries reconciles every account, once no transaction is open in any.
func (b *Bank) readEntries(ctx context.Context, kv client.Requester, books Books) (entriesByID, error) {
	if err := b.checkUnlocked(ctx, kv); err != nil {
		return nil, err
	}
	accounts, entries := b.Accounts(), entriesByID{}
	for _, m := range accounts {
		entries[m] = map[string]ledger.Entry{}
	}
	err := each(b.scheduler, accounts, func(m ledger.Merchant) error {
		_, err := books.Audit(ctx, m, func(e ledger.Entry) { entries[m][e.ID] = e })
		if _, damaged := errors.AsType[*ledger.DamageError](err); damaged {
			return broken("%v", err)
		}
		return err
	})
	return entries, err
}

func regionOf(leg ledger.Leg) string {
	region, _, _ := strings.Cut(leg.Merchant.Region, "/")
	return region
}

type entriesByID map[ledger.Merchant]map[string]ledger.Entry

// take removes a call's entries, and judges them. Since each call's legs add up to zero, so does all that it takes.
func (entries entriesByID) take(c *call, asOf time.Time) error {
	t, posted, acknowledged := c.transfer, 0, c.done() && c.answered.Before(asOf)
	for i, leg := range t.Legs {
		e, found := entries[leg.Merchant][t.ID]
		if !found {
			continue
		}
		delete(entries[leg.Merchant], t.ID)
		switch posted++; {
		case e.Amount != leg.Amount || !slices.Equal(e.Data, t.Data) && (!e.DataElsewhere || regionOf(leg) == regionOf(t.Legs[0])):
			return broken("%s asked for %d in %s, and posted %d with the data %q", c.name, leg.Amount, leg.Merchant.Name(), e.Amount, e.Data)
		case e.Balance < floor && !c.mended:
			return broken("%s left %s at %d, below its floor of %d", c.name, leg.Merchant.Name(), e.Balance, floor)
		case acknowledged && c.receipts[i] != ledger.Receipt{Seq: e.Seq, Balance: e.Balance}:
			return broken("%s has the receipt %+v, but is entry %d of %s, with a balance of %d", c.name, c.receipts[i], e.Seq, leg.Merchant.Name(), e.Balance)
		}
	}
	switch {
	case posted > 0 && c.refusal != nil:
		return broken("%s was refused, and yet posted", c.name)
	case posted < len(t.Legs) && (posted > 0 || acknowledged):
		return broken("%s has been posted to only %d of its %d accounts", c.name, posted, len(t.Legs))
	}
	return nil
}
