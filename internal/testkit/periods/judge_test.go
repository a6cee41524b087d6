package periods

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/ledger"
)

const first, today ledger.Date = 100, 200

// fakeBooks keeps the books rightly, but for one bug.
type fakeBooks struct {
	bug     string
	mu      sync.Mutex
	closed  ledger.Date
	entries map[ledger.Merchant][]ledger.Entry
}

func (*fakeBooks) Open(context.Context, ledger.Merchant, string) (ledger.Account, error) {
	return ledger.Account{}, nil
}

func (f *fakeBooks) Transfer(_ context.Context, t ledger.Transfer) ([]ledger.Receipt, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	day := t.Effective
	switch {
	case day == 0 && f.closed > 0 && f.bug == "a default date is closed":
		day = f.closed
	case day == 0:
		day = today
	case day <= f.closed && f.bug != "a closed day takes transfers", f.bug == "an open day is refused":
		return nil, ledger.ErrPeriodClosed
	}
	for _, leg := range t.Legs {
		f.entries[leg.Merchant] = append(f.entries[leg.Merchant], ledger.Entry{ID: t.ID, Amount: leg.Amount, Effective: day})
		if f.bug == "legs have their own dates" && t.Effective == 0 {
			day++
		}
	}
	return nil, nil
}

func (f *fakeBooks) ClosePeriod(_ context.Context, day ledger.Date) (ledger.Books, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = day
	return ledger.Books{}, nil
}

func (f *fakeBooks) BalanceAt(ctx context.Context, m ledger.Merchant, day ledger.Date) (sum int64, _ error) {
	_, err := f.Audit(ctx, m, func(e ledger.Entry) {
		if e.Effective <= day || f.bug == "later entries count" {
			sum += e.Amount
		}
	})
	return sum, err
}

func (f *fakeBooks) Audit(_ context.Context, m ledger.Merchant, visit func(ledger.Entry)) (ledger.Statement, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, e := range f.entries[m] {
		visit(e)
	}
	return ledger.Statement{}, nil
}

func TestTheJudgeFindsEachPlantedBugAndNoOther(t *testing.T) {
	for _, bug := range []string{"", "legs have their own dates", "a default date is closed", "a closed day takes transfers", "an open day is refused", "later entries count"} {
		books := &fakeBooks{bug: bug, entries: map[ledger.Merchant][]ledger.Entry{}}
		r, err := Start(t.Context(), Config{Merchants: 9, Regions: []string{"east"}, Callers: 2, First: first}, books)
		if err != nil {
			t.Fatal(err)
		}
		sent := func() int {
			r.mu.Lock()
			defer r.mu.Unlock()
			return len(r.transfers)
		}
		for range 3 {
			for before := sent(); sent() < before+100; {
				time.Sleep(time.Millisecond)
			}
			if _, err := r.CloseNext(t.Context(), books); err != nil {
				t.Fatal(err)
			}
		}
		r.Stop()
		if err := r.Judge(t.Context(), books); errors.Is(err, ErrBroken) != (bug != "") || bug == "" && err != nil {
			t.Errorf("with the bug %q, the verdict is %v", bug, err)
		}
	}
}
