package periods

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/ledger"
)

// ErrBroken marks a broken promise. Any other error means that there is no verdict.
var ErrBroken = errors.New("the closed books are wrong")

func broken(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrBroken, fmt.Sprintf(format, args...))
}

// Judge follows Stop, once the cluster is whole. It checks each transfer's dates and each account's rules, and then as CheckClosed does.
func (r *Run) Judge(ctx context.Context, books Books) error {
	entries, err := r.readEntries(ctx, books)
	if err != nil {
		return err
	}
	for _, t := range r.transfers {
		if err := t.judge(entries); err != nil {
			return err
		}
	}
	if err := r.judgeRules(entries); err != nil {
		return err
	}
	for _, c := range r.closes {
		for i, m := range r.accounts {
			var sum int64
			for _, e := range entries[m] {
				if e.Effective <= c.day {
					sum += e.Amount
				}
			}
			if sum != c.balances[i] {
				return broken("%s had %d when %v was closed, and its entries up to then now add up to %d", m.Name(), c.balances[i], c.day, sum)
			}
		}
	}
	return r.CheckClosed(ctx, books, time.Now())
}

func (r *Run) judgeRules(entries entriesByID) error {
	for i, m := range r.accounts {
		for _, e := range entries[m] {
			frozen := i == 0 && slices.ContainsFunc(r.freezes, func(f freeze) bool { return f.from < e.Seq && e.Seq <= f.to })
			if e.Balance < floorOf(m) || frozen && e.Amount < 0 {
				return broken("entry %d of %s took %d and left %d, against its floor or a freeze", e.Seq, m.Name(), -e.Amount, e.Balance)
			}
		}
	}
	return nil
}

// CheckClosed checks the days that had been closed before a time. Their balances must add up to zero and be as they
// were, and they must refuse a transfer. So it also suits a cluster that has been restored from a backup which began then.
func (r *Run) CheckClosed(ctx context.Context, books Books, asOf time.Time) error {
	r.mu.Lock()
	closes := slices.DeleteFunc(slices.Clone(r.closes), func(c closing) bool { return !c.ended.Before(asOf) })
	r.mu.Unlock()
	for _, c := range closes {
		var total int64
		for _, balance := range c.balances {
			total += balance
		}
		switch now, err := r.balancesAt(ctx, books, c.day); {
		case total != 0:
			return broken("the balances of %v added up to %d when it was closed", c.day, total)
		case err != nil:
			return err
		case !slices.Equal(now, c.balances):
			return broken("the balances of %v were %v when it was closed, and are now %v", c.day, c.balances, now)
		}
	}
	// Neighbours share a range most often, so these do not all lean on one range's terms.
	for i := 1; i < len(r.accounts) && len(closes) > 0; i += 2 {
		late := ledger.Transfer{ID: "late", Effective: closes[len(closes)-1].day, Legs: []ledger.Leg{{Merchant: r.accounts[i], Amount: -1}, {Merchant: r.accounts[i+1], Amount: 1}}}
		if _, err := books.Transfer(ctx, late); err == nil {
			return broken("%v has been closed, and has taken another transfer", late.Effective)
		} else if !errors.Is(err, ledger.ErrPeriodClosed) {
			return err
		}
	}
	return nil
}

type entriesByID map[ledger.Merchant]map[string]ledger.Entry

func (r *Run) readEntries(ctx context.Context, books Books) (entriesByID, error) {
	entries, audits := entriesByID{}, new(errgroup.Group)
	for _, m := range r.accounts {
		own := map[string]ledger.Entry{}
		entries[m] = own
		audits.Go(func() error {
			_, err := books.Audit(ctx, m, func(e ledger.Entry) { own[e.ID] = e })
			if _, damaged := errors.AsType[*ledger.DamageError](err); damaged {
				return broken("%v", err)
			}
			return err
		})
	}
	return entries, audits.Wait()
}

// judge allows a transfer of unknown outcome to have only some legs yet.
func (t *transfer) judge(entries entriesByID) error {
	var dates []ledger.Date
	for _, leg := range t.Legs {
		if e, found := entries[leg.Merchant][t.ID]; found {
			dates = append(dates, e.Effective)
		}
	}
	switch refused := errors.Is(t.err, ledger.ErrPeriodClosed); {
	case refused && (t.Effective == 0 || t.Effective > t.begun):
		return broken("transfer %s was refused for %v, when no day after %v had been closed", t.ID, t.Effective, t.begun)
	case (refused || errors.Is(t.err, ledger.ErrDeclined)) && len(dates) > 0, t.err == nil && len(dates) < len(t.Legs):
		return broken("transfer %s ended with %v, and has %d of its %d legs", t.ID, t.err, len(dates), len(t.Legs))
	case len(dates) == 0:
	case slices.Min(dates) != slices.Max(dates), dates[0] == 0, t.Effective != 0 && dates[0] != t.Effective:
		return broken("transfer %s asked for the date %v, and its legs have %v", t.ID, t.Effective, dates)
	}
	return nil
}
