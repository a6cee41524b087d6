package ledger

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// newBooks returns a range in which shop and payee are open, at 23:00 UTC on today.
func newBooks(t *testing.T, support api.LedgerSupport) (w *twin, payee Merchant, today Date) {
	w, payee = newTwin(t, support), Merchant{"west", 7}
	idle := feedFunc(func() error { return nil })
	w.books.feeder, w.server.l.feeder = idle, idle
	for _, m := range []Merchant{shop, payee} {
		check(t, errorOf(w.books.Open(t.Context(), m, "EUR")))
	}
	return w, payee, DateOf(w.now)
}

func paying(id string, payee Merchant, amount int64, day Date) Transfer {
	return Transfer{ID: id, Effective: day, Legs: []Leg{{Merchant: shop, Amount: -amount}, {Merchant: payee, Amount: amount}}}
}

func wantBalanceAt(t *testing.T, l *Ledger, m Merchant, day Date, want int64) {
	t.Helper()
	if got, err := l.BalanceAt(t.Context(), m, day); err != nil || got != want {
		t.Fatalf("%s has %d on %v, and should have %d: %v", m.Name(), got, day, want, err)
	}
}

// Some accounts start with entries of release 0.4, and amounts are large enough for a day's sum to overflow.
func FuzzABalanceAtADateIsTheSumOfTheEntriesUpToIt(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r, ctx := rand.New(rand.NewPCG(seed, 0)), t.Context()
		w, payee, first := newBooks(t, []api.LedgerSupport{typed, whole}[seed%2])
		old := NewDeterministic(w.kv, func() time.Time { return w.now })
		want, undated := map[Date]*big.Int{}, r.IntN(3)*5
		for n := range 40 {
			l, day, asked := w.books, DateOf(w.now), Date(0)
			amount := []int64{r.Int64N(100) - 50, math.MaxInt64 / 2, -math.MaxInt64 / 2}[max(0, r.IntN(8)-5)]
			if n < undated {
				l = old
			} else if r.IntN(2) == 0 {
				day -= Date(r.IntN(6))
				asked = day
			}
			var err error
			if id := fmt.Sprint(n); r.IntN(2) == 0 {
				_, err = l.Transfer(ctx, paying(id, payee, -amount, asked))
			} else {
				_, err = l.Post(ctx, shop, Posting{ID: id, Amount: amount, Effective: asked, Time: []time.Time{{}, {}, time.UnixMilli(5), w.now.Add(100 * time.Hour)}[r.IntN(4)]})
			}
			if !errors.Is(err, ErrDeclined) {
				check(t, err)
				want[day] = new(big.Int).Add(big.NewInt(amount), cmpOrZero(want[day]))
			}
			if w.now = w.now.Add(time.Duration(r.IntN(12)) * time.Hour); r.IntN(10) == 0 {
				check(t, errorOf(w.server.l.Archive(ctx, shop, 1)))
			}
			sum := new(big.Int)
			for day := first - 7; day <= DateOf(w.now)+1; day++ {
				if sum.Add(sum, cmpOrZero(want[day])); sum.IsInt64() {
					wantBalanceAt(t, w.books, shop, day, sum.Int64())
				} else {
					wantError(t, errorOf(w.books.BalanceAt(ctx, shop, day)), client.ErrOverflow)
				}
			}
			check(t, errorOf(w.server.l.Reconcile(ctx, shop)))
		}
	})
}

func cmpOrZero(n *big.Int) *big.Int {
	if n == nil {
		return new(big.Int)
	}
	return n
}

func TestAClosedDayRefusesNewEntriesAndStillAnswersRepeats(t *testing.T) {
	for _, support := range []api.LedgerSupport{typed, whole} {
		w, payee, today := newBooks(t, support)
		l, ctx := w.books, t.Context()
		post, transfer := Posting{ID: "p", Amount: 100, Effective: today - 2}, paying("t", payee, 30, today-1)
		check(t, errors.Join(errorOf(l.Post(ctx, shop, post)), errorOf(l.Transfer(ctx, transfer)), errorOf(l.Hold(ctx, shop, Hold{ID: "h", Amount: 5, For: time.Hour}))))
		wantError(t, errorOf(l.ClosePeriod(ctx, today)), ErrInvalid)
		for _, day := range []Date{today - 1, today - 5} {
			if books, err := l.ClosePeriod(ctx, day); err != nil || books != (Books{Zone: "UTC", ClosedThrough: today - 1, Today: today}) {
				t.Fatalf("closing %v gave %+v, %v", day, books, err)
			}
		}
		if r, err := l.Post(ctx, shop, post); err != nil || !r.Repeat {
			t.Errorf("a repeated post got %+v, %v", r, err)
		}
		if r, err := l.Transfer(ctx, transfer); err != nil || !r[0].Repeat {
			t.Errorf("a repeated transfer got %+v, %v", r, err)
		}
		for day, want := range map[Date]error{today - 1: ErrPeriodClosed, 1: ErrPeriodClosed, today + 1: ErrInvalid, -1: ErrInvalid} {
			wantError(t, errorOf(l.Post(ctx, shop, Posting{ID: "new", Amount: 1, Effective: day})), want)
			wantError(t, errorOf(l.Transfer(ctx, paying("new", payee, 1, day))), want)
			wantError(t, errorOf(l.Capture(ctx, shop, "h", paying("new", payee, 1, day))), want)
		}
		answers, err := l.PostAll(ctx, shop, []Posting{{ID: "new", Amount: 1, Effective: today - 1}, {ID: "new", Amount: 1, Effective: today}})
		if err != nil || !errors.Is(answers[0].Err, ErrPeriodClosed) || answers[1].Err != nil {
			t.Errorf("the ID of a refused post is not free: %+v, %v", answers, err)
		}
		// Nor does a clock that has gone back reach the closed days.
		w.now = w.now.Add(-48 * time.Hour)
		check(t, errorOf(l.Transfer(ctx, paying("late", payee, 7, 0))))
		wantBalanceAt(t, l, shop, today-2, 100)
		wantBalanceAt(t, l, shop, today-1, 70)
		wantBalanceAt(t, l, shop, today, 64)
		if sums, err := l.TrialBalanceAt(ctx, "", today-1); err != nil || fmt.Sprint(sums.Totals) != "map[EUR:100]" || sums.Accounts != 2 {
			t.Errorf("the trial balance is %+v, %v", sums, err)
		}
	}
}

func TestATrialBalanceSaysWhenItMayHaveOnlyAPartOfAnOldTransfer(t *testing.T) {
	w, payee, first := newBooks(t, typed)
	ctx, midnight := t.Context(), time.Date(2027, 1, 11, 0, 0, 0, 0, time.UTC)
	// The one clock goes back, so a statement stands in for a holder that has reached midnight before the payer's.
	old := NewDeterministic(w.kv, func() time.Time { return w.now })
	w.now = midnight
	check(t, errorOf(old.Period(ctx, payee, first, first)))
	w.now = midnight.Add(-time.Millisecond)
	check(t, errorOf(old.Transfer(ctx, paying("old", payee, 30, 0))))
	w.now = midnight.Add(24 * time.Hour)
	for _, state := range []string{"before", "after"} {
		split, err := w.books.TrialBalanceAt(ctx, "", first)
		if check(t, err); split.Totals["EUR"].Sign() != 0 {
			err = fmt.Errorf("the total is %v", split.Totals)
		}
		if known.Limit(t, "old-transfers-span-midnight", err); split.UndatedAccounts != 1 {
			t.Errorf("%s a dated transfer, the first day has %+v", state, split)
		}
		for day := first + 1; day <= first+2; day++ {
			if sums, err := w.books.TrialBalanceAt(ctx, "", day); err != nil || sums.Totals["EUR"].Sign() != 0 || sums.UndatedAccounts != 0 {
				t.Errorf("%s a dated transfer, %v has %+v, %v", state, day, sums, err)
			}
		}
		check(t, errorOf(w.books.Transfer(ctx, paying(state, payee, 5, 0))))
	}
}

// feedFunc is the feed of a range in which nothing is in flight. It is called for each first mark.
type feedFunc func() error

func (f feedFunc) Feed(context.Context, client.Span, client.FeedOptions) iter.Seq2[client.FeedEvent, error] {
	return func(yield func(client.FeedEvent, error) bool) { yield(client.FeedEvent{Mark: new(client.Mark)}, f()) }
}

// The mark is what waits for the legs that have voted.
func TestADayIsNotCalledClosedUntilAMarkHasFollowedEveryRangesTerms(t *testing.T) {
	w, _, today := newBooks(t, whole)
	for _, marked := range []error{client.ErrUnavailable, nil} {
		w.server.l.feeder = feedFunc(func() error {
			if !w.state.Books.IsClosed(int64(today - 1)) {
				t.Error("the feed has started before the range has its terms")
			}
			return marked
		})
		_, err := w.books.ClosePeriod(t.Context(), today-1)
		books, _ := w.books.Books(t.Context())
		if closed := books.ClosedThrough != 0; closed != (marked == nil) || errors.Is(err, client.ErrOutcomeUnknown) == closed {
			t.Errorf("after a feed that gave %v, closing gave %v and left %+v", marked, err, books)
		}
	}
}

func TestTheZoneDecidesTodayAndWhatCanBeClosed(t *testing.T) {
	w, _, utc := newBooks(t, whole)
	l, ctx := w.books, t.Context()
	for _, zone := range []string{"", "Local", "CET", "posix/Europe/Berlin", "Europe/Atlantis", "../etc/passwd"} {
		wantError(t, errorOf(l.SetBooks(ctx, BooksSettings{Zone: &zone})), ErrInvalid)
	}
	for zone, today := range map[string]Date{"America/New_York": utc, "Europe/Berlin": utc + 1, "UTC": utc} {
		books, err := l.SetBooks(ctx, BooksSettings{Zone: &zone})
		check(t, errors.Join(err, errorOf(l.Post(ctx, shop, Posting{ID: zone}))))
		if e, err := l.Lookup(ctx, shop, zone); err != nil || e.Effective != today || books != (Books{Zone: zone, Today: today}) {
			t.Errorf("with %+v, a post is effective on %v: %v", books, e.Effective, err)
		}
		wantError(t, errorOf(l.ClosePeriod(ctx, today)), ErrInvalid)
	}
	check(t, errorOf(l.SetBooks(ctx, BooksSettings{Zone: new("Europe/Berlin")})))
	check(t, errorOf(l.ClosePeriod(ctx, utc)))
}

func TestALostLegIsPostedOnItsTransfersDateEvenIfThatIsClosed(t *testing.T) {
	w, payee, today := newBooks(t, typed)
	l, ctx, transfer := w.books, t.Context(), paying("t", payee, 30, 0)
	check(t, errorOf(l.Transfer(ctx, transfer)))
	w.now = w.now.Add(72 * time.Hour)
	check(t, errorOf(l.ClosePeriod(ctx, today+1)))
	check(t, errorOf(w.kv.DeleteRange(ctx, client.Prefix(payee.String()))))
	check(t, errorOf(l.Open(ctx, payee, "EUR")))
	check(t, errorOf(l.Transfer(ctx, transfer)))
	wantBalanceAt(t, l, payee, today-1, 0)
	wantBalanceAt(t, l, payee, today, 30)
}

func TestGeneralOperationsMakeNoEntryOrHoldUnderTheBooksTerms(t *testing.T) {
	w, payee, today := newBooks(t, typed)
	ctx := t.Context()
	check(t, errorOf(w.books.ClosePeriod(ctx, today-1)))
	// This stands for a program that was built with release 0.4.
	stubborn := client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
		resp, err := w.do(ctx, req)
		if refusal := resp.GetError(); refusal != nil {
			refusal.Message = strings.ToUpper(refusal.Message)
		}
		return resp, err
	})
	for name, call := range map[string]func(*Ledger) error{
		"post":     func(l *Ledger) error { return errorOf(l.Post(ctx, shop, Posting{ID: "p", Amount: 1})) },
		"posts":    func(l *Ledger) error { return errorOf(l.PostAll(ctx, shop, []Posting{{ID: "a", Amount: 1}})) },
		"transfer": func(l *Ledger) error { return errorOf(l.Transfer(ctx, paying("t", payee, 1, 0))) },
		"hold":     func(l *Ledger) error { return errorOf(l.Hold(ctx, shop, Hold{ID: "h", Amount: 1, For: time.Hour})) },
	} {
		if err := call(New(stubborn)); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "REBUILD THE PROGRAM") {
			t.Errorf("an old program's %s got %v", name, err)
		}
		// A wrapper of the client does not tell that the upgrade is final.
		if err := call(New(w.kv)); err != nil {
			t.Errorf("a rebuilt program's %s got %v", name, err)
		}
	}
	wantBalanceAt(t, w.books, shop, today-1, 0)
	wantBalanceAt(t, w.books, shop, today, 1)
}

func TestReconcileFindsAWrongSumOfADay(t *testing.T) {
	for key, value := range map[string]string{account.PastKey: "4", account.DaySums + "0020000": "x", account.DaySums + "0020001": "", account.DaySums + "0019000": "1"} {
		w, _, _ := newBooks(t, typed)
		ctx := t.Context()
		for n := range 3 {
			check(t, errorOf(w.books.Post(ctx, shop, Posting{ID: fmt.Sprint(n), Amount: 1, Effective: Date(20_000 + n)})))
		}
		change := client.Put(shop.keys().of(key), []byte(value))
		if value == "" {
			change = client.Delete(shop.keys().of(key))
		}
		check(t, errorOf(w.kv.Do(ctx, client.Batch{Then: []client.Op{change}})))
		if _, err := w.books.Reconcile(ctx, shop); !isDamage(err) || !strings.Contains(err.Error(), key) {
			t.Errorf("with %q in %s, reconciling gave %v", value, key, err)
		}
	}
}

func TestAHolderAddsUpManyAccountsInPagesAndSkipsOtherKeys(t *testing.T) {
	w, _, today := newBooks(t, typed)
	ctx, want := t.Context(), int64(0)
	for n := range int64(3000) {
		m := Merchant{"central", uint32(n)}
		check(t, errorOf(w.books.PostAll(ctx, m, []Posting{{ID: "east/{00000001}/balance", Amount: n, Effective: today - 1}, {ID: "b", Amount: 1}})))
		if want += n; n%500 == 0 {
			check(t, errors.Join(errorOf(w.books.Archive(ctx, m, 1)), w.kv.Put(ctx, m.String()+"/a", nil), w.kv.Put(ctx, fmt.Sprint("central/", n), nil)))
		}
	}
	if sums, err := w.books.TrialBalanceAt(ctx, "central/", today-1); err != nil || sums.Totals[""].Int64() != want || sums.Accounts != 3000 {
		t.Errorf("got %+v, %v", sums, err)
	}
}
