package ledger

import (
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestACallerWithASlowClockFindsAHoldExpired(t *testing.T) {
	ctx := t.Context()
	for name, try := range map[string]func(*testing.T, *Ledger){
		"post":     func(t *testing.T, l *Ledger) { check(t, errorOf(l.Post(ctx, buyer, payout("p", 1000)))) },
		"transfer": func(t *testing.T, l *Ledger) { check(t, errorOf(l.Transfer(ctx, payment("t", 1000)))) },
		"hold":     func(t *testing.T, l *Ledger) { check(t, errorOf(l.Hold(ctx, buyer, order("b", 1000)))) },
		"void":     func(t *testing.T, l *Ledger) { wantError(t, l.Void(ctx, buyer, "a"), ErrHoldEnded) },
		"capture": func(t *testing.T, l *Ledger) {
			wantError(t, errorOf(l.Capture(ctx, buyer, "a", payment("c", 100))), ErrHoldEnded)
		},
		"many posts": func(t *testing.T, l *Ledger) {
			answers, err := l.PostAll(ctx, buyer, []Posting{payout("p", 500), payout("q", 500)})
			check(t, err)
			check(t, answers[1].Err)
		},
		"close": func(t *testing.T, l *Ledger) {
			check(t, errorOf(l.Post(ctx, buyer, Posting{ID: "all", Amount: -1000})))
			check(t, errorOf(l.Close(ctx, buyer)))
		},
		"account": func(t *testing.T, l *Ledger) {
			if got, err := l.Account(ctx, buyer); err != nil || got.Available() != 1000 {
				t.Errorf("got %+v, %v", got, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newMarket(t)
			slow := s.ledger(nil)
			slow.now = func() time.Time { return noonOf(monday - 1) }
			check(t, errorOf(slow.Hold(ctx, buyer, order("a", 600))))
			s.stopped.Add(int64(2 * time.Minute))
			try(t, slow)
		})
	}
}

// A full disk and a certificate that may only read both refuse every write.
func TestReadsLeaveOutExpiredHoldsWithoutWriting(t *testing.T) {
	t.Parallel()
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	// The captured hold keeps its keys, as it does if its caller dies.
	s.intercept.Store(new(func(req *api.Request) bool { return req.Batch.ThenOps[0].GetDelete() != nil }))
	for n := range expiredPerRead + 2 {
		check(t, errorOf(l.Hold(ctx, buyer, Hold{ID: fmt.Sprint(n), Amount: 100, For: time.Minute})))
	}
	check(t, errorOf(l.Hold(ctx, buyer, Hold{ID: "long", Amount: 7, For: time.Hour})))
	check(t, errorOf(l.Capture(ctx, buyer, "0", Transfer{ID: "c", Legs: []Leg{{buyer, -100, nil}, {shop, 100, nil}}})))
	s.stopped.Add(int64(2 * time.Minute))

	s.intercept.Store(new(func(*api.Request) bool { return true }))
	wantError(t, errorOf(l.Post(ctx, buyer, payout("p", 893))), client.ErrDiskFull)
	s.wantFunds(900, 7)

	s.intercept.Store(nil)
	check(t, errorOf(l.Post(ctx, buyer, payout("p", 893))))
	s.wantFunds(7, 7)
}

func TestACaptureThatArrivesAfterTheExpiryLoses(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	check(t, errorOf(s.ledger(nil).Hold(ctx, buyer, order("a", 600))))
	delayed := s.ledger(func(req *api.Request) {
		if batch.TransactionOf(req.Batch) != nil {
			s.stopped.Add(int64(2 * time.Minute))
		}
	})
	wantError(t, errorOf(delayed.Capture(ctx, buyer, "a", payment("c", 100))), ErrHoldEnded)
	s.wantFunds(1000, 0)
}
