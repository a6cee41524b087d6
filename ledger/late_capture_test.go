package ledger

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

var errWouldWait = errors.New("the request would wait for an open transfer")

// withOpenCapture returns a client whose requests fail if they would wait for an open capture of the buyer's hold "a".
func (s market) withOpenCapture() client.Requester {
	return client.Through(func(_ context.Context, req *api.Request) (*api.Response, error) {
		encoded, _ := req.MarshalVT()
		shape, _ := batch.Check(req)
		// A full disk refuses a write before it can wait.
		mayWrite := shape.Writes && s.intercept.Load() == nil
		if !req.Batch.Overtake && batch.TransactionOf(req.Batch) == nil || mayWrite && strings.Contains(string(encoded), buyer.keys().id(openHolds, "a")) {
			return nil, errWouldWait
		}
		resp, err := s.run(req)
		for i, op := range req.Batch.ThenOps {
			if err != nil || !op.GetScan().GetPendingPuts() {
				continue
			}
			page := resp.Result.Results[i]
			page.PendingPuts = new(api.PendingPuts)
			for at, kv := range page.Kvs {
				if h, _ := buyer.parseDue(kv); h.id == "a" {
					page.PendingPuts.Positions = []uint32{uint32(at)}
				}
			}
		}
		return resp, err
	})
}

// newLateMarket has the expired holds "a" of 600 and "b" of 300.
func newLateMarket(t *testing.T) market {
	s := newMarket(t)
	l := s.ledger(nil)
	check(t, errors.Join(errorOf(l.Hold(t.Context(), buyer, order("a", 600))), errorOf(l.Hold(t.Context(), buyer, order("b", 300)))))
	check(t, errorOf(New(s.withOpenCapture()).Account(t.Context(), buyer)))
	s.stopped.Add(int64(time.Hour))
	return s
}

func TestAReadNeverWaitsForATransfer(t *testing.T) {
	for _, diskFull := range []bool{false, true} {
		s := newLateMarket(t)
		if diskFull {
			s.intercept.Store(new(func(*api.Request) bool { return true }))
		}
		if got, err := New(s.withOpenCapture()).Account(t.Context(), buyer); err != nil || got.Held != 600 {
			t.Errorf("disk full %v: got %+v, %v, want 600 held for the capture", diskFull, got, err)
		}
	}
}

func TestOnlyACallThatNeedsALateCapturesMoneyWaitsForIt(t *testing.T) {
	ctx := t.Context()
	for name, take := range map[string]func(*Ledger, int64) error{
		"post":     func(l *Ledger, n int64) error { return errorOf(l.Post(ctx, buyer, payout("p", n))) },
		"hold":     func(l *Ledger, n int64) error { return errorOf(l.Hold(ctx, buyer, order("h", n))) },
		"transfer": func(l *Ledger, n int64) error { return errorOf(l.Transfer(ctx, payment("t", n))) },
		"many posts": func(l *Ledger, n int64) error {
			return errorOf(l.PostAll(ctx, buyer, []Posting{payout("p", 200), payout("q", n-200)}))
		},
	} {
		for amount, want := range map[int64]error{400: nil, 401: errWouldWait} {
			l := New(newLateMarket(t).withOpenCapture())
			check(t, errorOf(l.Open(ctx, buyer, "EUR"))) // This ends the other hold.
			if err := take(l, amount); !errors.Is(err, want) {
				t.Errorf("%s of %d: got %v", name, amount, err)
			}
		}
	}
}

func TestManyPostsThatFitOnlyOneByOneFreeExpiredHolds(t *testing.T) {
	s := newLateMarket(t)
	answers, err := s.ledger(nil).PostAll(t.Context(), buyer, []Posting{payout("p", 100), payout("q", 1)})
	if err != nil || answers[0].Err != nil || answers[1].Err != nil {
		t.Errorf("got %v, %v", answers, err)
	}
}

// A capture sends its leg without reading the hold, so only the leg's holder can find that it has expired.
func TestALegTakesNothingFromAHoldThatHasExpired(t *testing.T) {
	w, payer, payee := newTwin(t, typed), Merchant{"east", 1}, Merchant{"west", 2}
	for _, m := range []Merchant{payer, payee} {
		_, err := w.books.Open(t.Context(), m, "EUR")
		check(t, err)
	}
	for _, late := range []time.Duration{-time.Millisecond, time.Millisecond} {
		id := late.String()
		_, err := w.books.Hold(t.Context(), payer, Hold{ID: id, Amount: 5, For: time.Second})
		check(t, err)
		w.now = w.now.Add(time.Second + late)
		_, err = w.books.Capture(t.Context(), payer, id, Transfer{ID: id, Legs: []Leg{{Merchant: payer, Amount: -5}, {Merchant: payee, Amount: 5}}})
		if late < 0 && err != nil || late > 0 && !errors.Is(err, ErrHoldEnded) {
			t.Errorf("a capture that came %v after the expiry got %v", late, err)
		}
	}
}
