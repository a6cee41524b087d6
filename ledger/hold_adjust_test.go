package ledger

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// wantHolds checks the buyer's open holds, each as ID=AMOUNT, and the sum that they reserve.
func (w *twin) wantHolds(t *testing.T, held int64, want ...string) {
	t.Helper()
	var got []string
	for after, more := "", true; more; more = after != "" {
		page, next, err := w.books.Holds(t.Context(), buyer, after, 2)
		check(t, err)
		for _, h := range page {
			got = append(got, fmt.Sprint(h.ID, "=", h.Amount))
		}
		after = next
	}
	if a, err := w.books.Account(t.Context(), buyer); err != nil || a.Held != held || !slices.Equal(got, want) {
		t.Fatalf("the holds are %v, of %d, %v, want %v, of %d", got, a.Held, err, want, held)
	}
}

func (w *twin) hold(t *testing.T, id string, amount int64, lasts time.Duration) {
	check(t, errorOf(w.books.Hold(t.Context(), buyer, Hold{ID: id, Amount: amount, For: lasts, Floor: new(int64(0))})))
}

func TestAHoldPaysSeveralCapturesAndNoMore(t *testing.T) {
	eachWay(t, func(t *testing.T, w *twin) {
		ctx := t.Context()
		w.hold(t, "h", 1000, time.Hour)
		for range 2 {
			check(t, errorOf(w.books.CapturePart(ctx, buyer, "h", payment("a", 400))))
			w.wantHolds(t, 600, "h=600")
			wantError(t, errorOf(w.books.Transfer(ctx, payment("rival", 31))), ErrDeclined)
			wantError(t, errorOf(w.books.CapturePart(ctx, buyer, "h", payment("b", 601))), ErrInvalid)
			wantError(t, errorOf(w.books.Capture(ctx, buyer, "h", payment("a", 400))), ErrConflict)
			w.archiveAll(t)
		}
		check(t, errorOf(w.books.CapturePart(ctx, buyer, "h", payment("b", 600))))
		w.wantHolds(t, 0)
		wantError(t, errorOf(w.books.CapturePart(ctx, buyer, "h", payment("c", 31))), ErrHoldEnded)
		check(t, errorOf(w.books.CapturePart(ctx, buyer, "h", payment("a", 400))))
		if p, err := w.books.GetTransfer(ctx, shop, "a"); err != nil || *p.Hold != (Link{buyer, "h"}) || !p.KeepOpen {
			t.Fatalf("found %+v, %v", p, err)
		}
	})
}

func TestTheRestOfAHoldEndsAsAWholeOneDoes(t *testing.T) {
	eachWay(t, func(t *testing.T, w *twin) {
		for _, id := range []string{"captured", "expired", "voided"} {
			w.hold(t, id, 300, time.Hour)
			check(t, errorOf(w.books.CapturePart(t.Context(), buyer, id, payment(id, 100))))
		}
		w.wantHolds(t, 600, "captured=200", "expired=200", "voided=200")
		check(t, errorOf(w.books.Capture(t.Context(), buyer, "captured", payment("last", 50))))
		check(t, w.books.Void(t.Context(), buyer, "voided"))
		w.wantHolds(t, 200, "expired=200")
		w.now = w.now.Add(time.Hour + time.Millisecond)
		w.wantHolds(t, 0)
		wantError(t, errorOf(w.books.CapturePart(t.Context(), buyer, "expired", payment("late", 50))), ErrHoldEnded)
	})
}

func TestAnAdjustmentAppliesOnceUnderTheRulesOfAHold(t *testing.T) {
	eachWay(t, func(t *testing.T, w *twin) {
		ctx, began := t.Context(), w.now
		adjust := func(id string, amount int64, lasts time.Duration) (HoldReceipt, error) {
			return w.books.AdjustHold(ctx, buyer, Adjustment{ID: id, Hold: "h", Amount: amount, For: lasts})
		}
		check(t, errorOf(w.books.OpenWithFloor(ctx, buyer, "EUR", 0)))
		wantError(t, errorOf(adjust("up", 900, 0)), ErrNoHold)
		w.hold(t, "h", 500, time.Hour)
		w.hold(t, "brief", 500, time.Minute)
		wantError(t, errorOf(adjust("early", 501, 0)), ErrDeclined)
		w.now = w.now.Add(2 * time.Minute)
		if got, err := adjust("up", 900, 0); err != nil || got != (HoldReceipt{HoldOpen, 900, began.Add(time.Hour), false}) {
			t.Fatalf("got %+v, %v", got, err)
		}
		check(t, errorOf(w.books.Freeze(ctx, buyer)))
		wantError(t, errorOf(adjust("frozen", 901, 0)), ErrFrozen)
		check(t, errorOf(adjust("down", 200, 2*time.Hour)))
		until := w.now.Add(2 * time.Hour)
		w.now = w.now.Add(90 * time.Minute)
		for range 2 {
			if got, err := adjust("up", 900, 0); err != nil || got != (HoldReceipt{HoldOpen, 200, until, true}) {
				t.Fatalf("the repeat got %+v, %v", got, err)
			}
			wantError(t, errorOf(adjust("early", 501, 0)), ErrDeclined)
			wantError(t, errorOf(adjust("up", 800, 0)), ErrConflict)
			wantError(t, errorOf(adjust("nothing", 0, 0)), ErrInvalid)
			w.wantHolds(t, 200, "h=200")
			w.archiveAll(t)
		}
		w.now = until.Add(time.Millisecond)
		wantError(t, errorOf(adjust("late", 0, time.Hour)), ErrHoldEnded)
		check(t, errorOf(w.books.Unfreeze(ctx, buyer)))
		check(t, errorOf(w.books.Post(ctx, buyer, Posting{ID: "all", Amount: -1000})))
		check(t, errorOf(w.books.Close(ctx, buyer)))
		wantError(t, errorOf(adjust("late", 0, time.Hour)), ErrHoldEnded)
		if got, err := adjust("down", 200, time.Hour); err != nil || got != (HoldReceipt{State: HoldExpired, Repeat: true}) {
			t.Fatalf("the repeat got %+v, %v", got, err)
		}
	})
}

// A call that was evaluated in time can apply between the read that finds a hold and the write that ends it.
func TestAHoldThatChangesAsItIsBeingEndedLosesNoMoney(t *testing.T) {
	void := func(ctx context.Context, l *Ledger) error { return l.Void(ctx, buyer, "h") }
	spend := func(ctx context.Context, l *Ledger) error { return errorOf(l.Transfer(ctx, payment("rest", 900))) }
	capture := func(ctx context.Context, l *Ledger) error {
		return errorOf(l.CapturePart(ctx, buyer, "h", payment("a", 100)))
	}
	extend := func(ctx context.Context, l *Ledger) error {
		return errorOf(l.AdjustHold(ctx, buyer, Adjustment{ID: "x", Hold: "h", For: 3 * time.Hour}))
	}
	for name, c := range map[string]struct {
		end, change func(context.Context, *Ledger) error
		after       time.Duration
		want        error
		holds       []string
	}{
		"a void meets a capture":           {void, capture, 0, nil, nil},
		"an expiry meets a capture":        {spend, capture, 2 * time.Hour, nil, nil},
		"an expiry meets an extension":     {spend, extend, 2 * time.Hour, ErrDeclined, []string{"h=500"}},
		"a late void meets an extension":   {void, extend, 2 * time.Hour, nil, nil},
		"a late void meets only a capture": {void, capture, 2 * time.Hour, ErrHoldEnded, nil},
	} {
		t.Run(name, func(t *testing.T) {
			eachWay(t, func(t *testing.T, w *twin) {
				w.hold(t, "h", 500, time.Hour)
				w.now = w.now.Add(c.after)
				changed := false
				ender := NewDeterministic(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
					if shape, _ := batch.Check(req); shape.Writes && !batch.CallsLedger(req.Batch) && !changed {
						w.now = w.now.Add(-c.after)
						check(t, c.change(ctx, w.books))
						w.now, changed = w.now.Add(c.after), true
					}
					return w.do(ctx, req)
				}), func() time.Time { return w.now })
				ender.support = supporting(typed)
				if wantError(t, c.end(t.Context(), ender), c.want); !changed {
					t.Fatal("nothing came between")
				}
				w.wantHolds(t, 500*int64(len(c.holds)), c.holds...)
			})
		})
	}
}

func TestLostCapturesOfOneHoldAreMendedInAnyOrder(t *testing.T) {
	for _, ids := range [][]string{{"part", "last"}, {"last", "part"}} {
		for _, kept := range []string{"nothing", "the hold", "its raise"} {
			eachWay(t, func(t *testing.T, w *twin) {
				losses := map[string]func(){"nothing": w.savepoint(t, buyer.String())}
				w.hold(t, "h", 100, time.Hour)
				losses["the hold"] = w.savepoint(t, buyer.String())
				check(t, errorOf(w.books.AdjustHold(t.Context(), buyer, Adjustment{ID: "up", Hold: "h", Amount: 500})))
				losses["its raise"] = w.savepoint(t, buyer.String())
				captures := map[string]func(context.Context, Merchant, string, Transfer) ([]Receipt, error){"part": w.books.CapturePart, "last": w.books.Capture}
				for i, id := range append([]string{"part", "last"}, ids...) {
					if check(t, errorOf(captures[id](t.Context(), buyer, "h", payment(id, 200)))); i == 1 {
						losses[kept]()
					}
				}
				w.hold(t, "h", 100, time.Hour)
				if a, err := w.books.Account(t.Context(), buyer); err != nil || a.Balance != 600 || a.Held != 0 {
					t.Errorf("with %s kept, and in the order %v, the account is %+v, %v", kept, ids, a, err)
				}
			})
		}
	}
}
