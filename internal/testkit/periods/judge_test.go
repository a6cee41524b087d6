package periods

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/ledger"
)

const first, today ledger.Date = 100, 200

// fakeBooks keeps the books rightly, but for one bug.
type fakeBooks struct {
	bug     string
	mu      sync.Mutex
	closed  ledger.Date
	frozen  bool
	entries map[ledger.Merchant][]ledger.Entry
}

func (*fakeBooks) OpenWithFloor(context.Context, ledger.Merchant, string, int64) (ledger.Account, error) {
	return ledger.Account{}, nil
}

func (f *fakeBooks) state(m ledger.Merchant, change func()) (ledger.Account, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	return ledger.Account{Entries: int64(len(f.entries[m])), Frozen: f.frozen}, nil
}

func (f *fakeBooks) Account(_ context.Context, m ledger.Merchant) (ledger.Account, error) {
	return f.state(m, func() {})
}

func (f *fakeBooks) Freeze(_ context.Context, m ledger.Merchant) (ledger.Account, error) {
	return f.state(m, func() { f.frozen = true })
}

func (f *fakeBooks) Unfreeze(_ context.Context, m ledger.Merchant) (ledger.Account, error) {
	return f.state(m, func() { f.frozen = false })
}

// next returns the entry that a leg would make.
func (f *fakeBooks) next(leg ledger.Leg) ledger.Entry {
	e := ledger.Entry{Seq: 1, Amount: leg.Amount, Balance: leg.Amount}
	if earlier := f.entries[leg.Merchant]; len(earlier) > 0 {
		e.Seq, e.Balance = int64(len(earlier)+1), e.Balance+earlier[len(earlier)-1].Balance
	}
	return e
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
	switch payer := t.Legs[0]; {
	case f.frozen && payer.Merchant.Number == 0 && f.bug != "a frozen account pays":
		return nil, ledger.ErrFrozen
	case f.next(payer).Balance < floorOf(payer.Merchant) && f.bug != "floors are not kept":
		return nil, ledger.ErrDeclined
	}
	for _, leg := range t.Legs {
		e := f.next(leg)
		e.ID, e.Effective = t.ID, day
		f.entries[leg.Merchant] = append(f.entries[leg.Merchant], e)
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

// The clock is that of the test, so every run makes the same few hundred transfers between two closes.
func TestTheJudgeFindsEachPlantedBugAndNoOther(t *testing.T) {
	for _, bug := range []string{
		"", "legs have their own dates", "a default date is closed", "a closed day takes transfers", "an open day is refused", "later entries count",
		"a frozen account pays", "floors are not kept",
	} {
		synctest.Test(t, func(t *testing.T) {
			books := &fakeBooks{bug: bug, entries: map[ledger.Merchant][]ledger.Entry{}}
			r, err := Start(t.Context(), Config{Merchants: 9, Regions: []string{"east"}, Callers: 1, Pause: 7 * time.Millisecond, First: first}, books)
			if err != nil {
				t.Fatal(err)
			}
			for range 3 {
				time.Sleep(2 * time.Second)
				if _, err := r.CloseNext(t.Context(), books); err != nil {
					t.Error(err)
				}
			}
			r.Stop()
			if err := r.Judge(t.Context(), books); errors.Is(err, ErrBroken) != (bug != "") || bug == "" && err != nil {
				t.Errorf("with the bug %q, the verdict is %v", bug, err)
			}
		})
	}
}
