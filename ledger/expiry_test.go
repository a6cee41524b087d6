package ledger

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/testkit/known"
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

// captureAfterAStepBack reads an account so late after its hold has expired, and captures the hold once the clock has gone back twice as far.
func captureAfterAStepBack(t *testing.T, late time.Duration, diskFull bool) error {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	check(t, errorOf(l.Hold(ctx, buyer, order("a", 600))))
	s.stopped.Add(int64(time.Minute + late))
	s.intercept.Store(new(func(*api.Request) bool { return diskFull }))
	shown, err := l.Account(ctx, buyer)
	check(t, err)
	s.intercept.Store(nil)
	s.stopped.Add(-int64(2 * late))
	if _, err := l.Capture(ctx, buyer, "a", payment("c", 100)); shown.Held == 0 && !errors.Is(err, ErrHoldEnded) {
		return fmt.Errorf("the capture of a hold that was shown as expired got %s", nameOf(err))
	}
	return nil
}

func TestAHoldThatWasShownAsExpiredStaysSoUnlessThatCouldNotBeRecorded(t *testing.T) {
	check(t, captureAfterAStepBack(t, 240*time.Millisecond, false))
	check(t, captureAfterAStepBack(t, 240*time.Millisecond, true))
	check(t, captureAfterAStepBack(t, clockAllowance/2, true))
	check(t, captureAfterAStepBack(t, 10*time.Second, false))
	known.Limit(t, "unrecorded-expiry", captureAfterAStepBack(t, 10*time.Second, true))
}

// The hold has been evaluated and has expired before the call begins, but reads see it only from the call's nth request on.
func TestAHoldThatExpiresBeforeReadsSeeItStopsNothing(t *testing.T) {
	ctx := t.Context()
	for name, try := range map[string]func(*Ledger) error{
		"post":     func(l *Ledger) error { return errorOf(l.Post(ctx, buyer, payout("p", 0))) },
		"transfer": func(l *Ledger) error { return errorOf(l.Transfer(ctx, payment("t", 0))) },
		"hold": func(l *Ledger) error {
			return errorOf(l.Hold(ctx, buyer, Hold{ID: "b", Amount: 1, For: time.Hour, Floor: new(int64(-1))}))
		},
		"close": func(l *Ledger) error { return errorOf(l.Close(ctx, buyer)) },
		"many posts": func(l *Ledger) error {
			answers, err := l.PostAll(ctx, buyer, []Posting{payout("p", 0)})
			check(t, err)
			return answers[0].Err
		},
		"void": func(l *Ledger) error {
			if l.Void(ctx, buyer, "a") == nil {
				return errors.New("it was voided")
			}
			return nil
		},
	} {
		for nth := 1; nth < 5; nth++ {
			s, requests := newMarket(t), 0
			check(t, errors.Join(errorOf(s.ledger(nil).Post(ctx, buyer, payout("all", 1000))), s.ledger(nil).allowHolds(ctx, buyer)))
			place := sync.OnceFunc(func() {
				s.stopped.Add(-int64(time.Hour))
				_, _ = s.ledger(nil).Hold(ctx, buyer, Hold{ID: "a", Amount: 600, For: time.Minute})
				s.stopped.Add(int64(time.Hour))
			})
			l := s.ledger(func(req *api.Request) {
				requests++
				if shape, _ := batch.Check(req); shape.Writes || requests == nth {
					place()
				}
			})
			l.serial = true
			l.holding.set(buyer, true)
			if err := try(l); err != nil {
				t.Errorf("%s, from request %d: %v", name, nth, err)
			}
		}
	}
}

func TestADebitThatHasEnoughMoneyWaitsForNoExpiredHold(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	check(t, errors.Join(errorOf(l.Hold(ctx, buyer, order("old", 1))), errorOf(l.Hold(ctx, buyer, Hold{ID: "long", Amount: 100, For: oneDay}))))
	s.stopped.Add(int64(time.Hour))
	check(t, errors.Join(errorOf(s.ledger(nil).Post(ctx, buyer, payout("p", 100))), errorOf(l.Transfer(ctx, payment("t", 100))),
		errorOf(l.Capture(ctx, buyer, "long", payment("c", 100)))))
	check(t, errorOf(l.kv.Get(ctx, buyer.keys().id(openHolds, "old"))))
}

func TestAReadOfAnAccountWithAnExpiredHoldWaitsForNoTransfer(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	check(t, errorOf(s.ledger(nil).Hold(ctx, buyer, order("old", 1))))
	s.stopped.Add(int64(time.Hour))
	check(t, errorOf(s.ledger(func(req *api.Request) {
		if !req.Batch.Overtake {
			t.Errorf("%v would wait", req)
		}
	}).Account(ctx, buyer)))
}

func TestATransferFreesTheExpiredHoldsOfAllItsPayers(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l, transfer := s.ledger(nil), Transfer{ID: "t", Legs: []Leg{{shop, 2 * postAttempts, nil}}}
	for n := range uint32(2 * postAttempts) {
		m := Merchant{"north", n}
		check(t, errors.Join(errorOf(l.Open(ctx, m, "EUR")), errorOf(l.Post(ctx, m, Posting{ID: "p", Amount: 1})), errorOf(l.Hold(ctx, m, order("a", 1)))))
		transfer.Legs = append(transfer.Legs, Leg{m, -1, new(int64)})
	}
	s.stopped.Add(int64(time.Hour))
	check(t, errorOf(l.Transfer(ctx, transfer)))
}

func TestCallsThatMeetTheSameExpiredHoldsEndThemOnce(t *testing.T) {
	s := newMarket(t)
	for n := range 2 * expiredPerBatch {
		check(t, errorOf(s.ledger(nil).Hold(t.Context(), buyer, order(fmt.Sprint(n), 1))))
	}
	s.stopped.Add(int64(time.Hour))
	var l *Ledger
	writes := 0
	l = s.ledger(func(req *api.Request) {
		if shape, _ := batch.Check(req); !shape.Writes {
			return
		}
		if writes++; writes == 1 {
			impatient, cancel := context.WithCancel(t.Context())
			cancel()
			_, _ = l.Account(impatient, buyer)
			_ = l.releaseExpired(impatient, buyer)
		}
	})
	l.serial = true
	if got, err := l.Account(t.Context(), buyer); err != nil || got.Held != 0 || writes != 2 {
		t.Errorf("got %+v, %v, after %d writes", got, err, writes)
	}
}
