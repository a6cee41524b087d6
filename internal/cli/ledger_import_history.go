package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/ledgerapi/sheet"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/ledger"
)

// importCalendar gives rows their effective dates. Its zone is nil if no row needs it, or the cluster has no such dates yet.
type importCalendar struct {
	zone  *time.Location
	today ledger.Date
}

// dateOf returns a row's effective date, or nothing for today's. A row with none counts from the day of its time, unless that is yet to come.
func (c importCalendar) dateOf(row sheet.Row) string {
	day := row.Effective
	if day == 0 && c.zone != nil && !row.Time.IsZero() {
		_, offset := row.Time.In(c.zone).Zone()
		if row.TimeIsDay {
			offset = 0
		}
		if day = max(ledger.DateOf(row.Time.Add(time.Duration(offset)*time.Second)), 1); day > c.today {
			day = 0
		}
	}
	if day == 0 {
		return ""
	}
	return day.String()
}

// checkDates learns the books' calendar, and refuses a date that is yet to come.
func (r *importRun) checkDates(ctx context.Context) error {
	var latest sheet.Row
	timed := false
	for _, account := range r.accounts {
		for row := range account.Rows() {
			if timed = timed || !row.Time.IsZero(); row.Effective > latest.Effective {
				latest = row
			}
		}
	}
	if !timed && latest.Effective == 0 {
		return nil
	}
	books, err := r.books.GetBooks(ctx, new(api.GetBooksRequest))
	if latest.Effective == 0 && (ledgerErrorName(err) == "invalid" || errors.Is(err, errLacksCall)) {
		return nil // The upgrade from release 0.4 is not final.
	} else if err != nil {
		return err
	}
	zone, zoneErr := account.LoadZone(books.Zone)
	today, err := ledger.ParseDate(books.Today)
	if r.calendar = (importCalendar{zone, today}); err == nil && latest.Effective > today {
		return exitError{fmt.Errorf("line %d: the effective date %v has yet to come, since it is %v in %s", latest.Line, latest.Effective, today, books.Zone), exitUsage}
	}
	return cmp.Or(zoneErr, err)
}

// checkPayments refuses a transfer whose legs do not add up in each of their accounts' currencies.
func (r *importRun) checkPayments() error {
	var mistakes []error
	for _, p := range r.payments {
		sums := map[string]int64{}
		for _, leg := range p.Legs {
			sums[r.currencies[leg.Merchant]] += leg.Amount
		}
		for currency, sum := range sums {
			if currency == "" || sum != 0 {
				why := fmt.Errorf("line %d: the transfer %q needs a currency in each of its accounts, and its legs must add up to zero in each", p.Line, p.ID)
				mistakes = append(mistakes, namedError{why, "currency"})
				break
			}
		}
	}
	return firstMistakes(mistakes)
}

// checkOrderFree refuses the rows of an account whose floor could decline one of them for good, merely because transfers keep no order.
func (r *importRun) checkOrderFree(account *sheet.Account, state *api.Account) error {
	if len(r.payments) == 0 || state == nil || state.Floor == nil {
		return nil
	}
	var legs, debits, credits bool
	for row := range account.Rows() {
		if legs, debits, credits = legs || row.Kind != sheet.Post, debits || row.Amount < 0, credits || row.Amount > 0; legs && debits && credits {
			return exitError{fmt.Errorf("line %d: %s has a floor, and transfers are made in no fixed order: import its credits first, in a file of their own", row.Line, row.Merchant.Name()), exitUsage}
		}
	}
	return nil
}

// transfer makes the file's transfers, a batch at a time.
func (r *importRun) transfer(ctx context.Context) error {
	for rest := r.payments; len(rest) > 0; {
		var calls []*api.BatchCall
		for legs, size := 0, 0; len(calls) < len(rest) && legs < importBatchRows && size < importBatchBytes; {
			p := rest[len(calls)]
			req := &api.LedgerTransferRequest{Id: p.ID, Data: p.Data, EffectiveDate: r.calendar.dateOf(p.Row)}
			for _, leg := range p.Legs {
				req.Legs = append(req.Legs, &api.Leg{Merchant: ledgerapi.Merchant(leg.Merchant), Amount: leg.Amount})
			}
			calls, legs, size = append(calls, &api.BatchCall{Call: &api.BatchCall_Transfer{Transfer: req}}), legs+len(p.Legs), size+len(p.Data)
		}
		answers, failures := r.batches.call(ctx, calls)
		for i, p := range rest[:len(calls)] {
			if err := r.noteTransfer(p, answers[i].GetTransfer().GetReceipts(), failures[i]); err != nil {
				return fmt.Errorf("making the transfer on line %d: %w", p.Line, err)
			}
		}
		rest = rest[len(calls):]
	}
	return nil
}

// noteTransfer counts each leg as a row. It returns failure unless that is a final answer.
func (r *importRun) noteTransfer(p *sheet.Payment, receipts []*api.Receipt, failure error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch name := ledgerErrorName(failure); {
	case rowRefusals[name] != "":
		for _, leg := range p.Legs {
			r.result.Refused = append(r.result.Refused, refusedRow{p.Line, blob(leg.Merchant.Name()), blob(p.ID), name})
		}
	case failure != nil:
		return failure
	case slices.ContainsFunc(receipts, func(r *api.Receipt) bool { return !r.Repeat }):
		r.result.Posted += len(p.Legs)
	default:
		r.result.Repeated += len(p.Legs)
	}
	return nil
}
