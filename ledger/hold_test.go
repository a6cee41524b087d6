package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func order(id string, amount int64) Hold {
	return Hold{ID: id, Amount: amount, For: time.Minute, Floor: new(int64(0))}
}

func (s market) wantFunds(balance, held int64) {
	s.t.Helper()
	l := s.ledger(nil)
	if got, err := l.Account(s.t.Context(), buyer); err != nil || got.Balance != balance || got.Held != held {
		s.t.Fatalf("the buyer has %+v, %v, want %d with %d held", got, err, balance, held)
	}
	check(s.t, errorOf(l.Reconcile(s.t.Context(), buyer)))
}

// Each call is made by a Ledger that has yet to learn of the hold.
func TestNothingSpendsWhatIsHeld(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	want := HoldReceipt{State: HoldOpen, Held: 600, Expires: noonOf(monday).Add(time.Minute).UTC()}
	if got, err := s.ledger(nil).Hold(ctx, buyer, order("a", 600)); err != nil || got != want {
		t.Fatalf("got %+v, %v", got, err)
	}
	wantError(t, errorOf(s.ledger(nil).Post(ctx, buyer, payout("p", 401))), ErrDeclined)
	wantError(t, errorOf(s.ledger(nil).Transfer(ctx, payment("t", 401))), ErrDeclined)
	wantError(t, errorOf(s.ledger(nil).Hold(ctx, buyer, order("b", 401))), ErrDeclined)
	wantError(t, errorOf(s.ledger(nil).Hold(ctx, buyer, Hold{ID: "huge", Amount: math.MaxInt64, For: time.Hour})), errOverflow)
	// Each of 0.2's posts has this operation, with a larger number.
	wantError(t, errorOf(s.kv.Do(ctx, client.Batch{Then: []client.Op{buyer.keys().head().field(writtenField).Add(2)}})), client.ErrOverflow)
	s.wantFunds(1000, 600)

	check(t, errorOf(s.ledger(nil).Transfer(ctx, payment("u", 100))))
	check(t, errorOf(s.ledger(nil).Post(ctx, buyer, payout("q", 100))))
	var posts []Posting
	for n := range 201 {
		posts = append(posts, payout(fmt.Sprint(n), 1))
	}
	if answers, err := s.ledger(nil).PostAll(ctx, buyer, posts); err != nil || answers[199].Err != nil || !errors.Is(answers[200].Err, ErrDeclined) {
		t.Fatalf("got %v, %v", answers, err)
	}
	s.wantFunds(600, 600)

	wantError(t, errorOf(s.ledger(nil).Capture(ctx, buyer, "a", payment("a", 601))), ErrInvalid)
	wantError(t, errorOf(s.ledger(nil).Capture(ctx, shop, "a", payment("a", 500))), ErrInvalid)
	wantError(t, errorOf(s.ledger(nil).Capture(ctx, buyer, "b", payment("a", 100))), ErrHoldEnded)
	wantError(t, errorOf(s.ledger(nil).Capture(ctx, buyer, "unknown", payment("a", 100))), ErrNoHold)
	wantError(t, errorOf(s.ledger(nil).Capture(ctx, buyer, "a", payment("u", 100))), ErrConflict)
	check(t, errorOf(s.ledger(nil).Capture(ctx, buyer, "a", payment("a", 500))))
	s.wantFunds(100, 0)
	s.wantBalances(100, 540, 60)
}

func TestAHoldsAnswersOutlastItsKeysAndItsAccount(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l, ends := s.ledger(nil), []HoldState{HoldCaptured, HoldVoided, HoldExpired}
	for _, end := range ends {
		check(t, errorOf(l.Hold(ctx, buyer, order(string(end), 300))))
	}
	wantError(t, errorOf(l.Hold(ctx, buyer, order("declined", 300))), ErrDeclined)
	check(t, errors.Join(errorOf(l.Capture(ctx, buyer, "captured", payment("c", 300))), l.Void(ctx, buyer, "voided")))
	check(t, errorOf(l.Post(ctx, buyer, Posting{ID: "all", Amount: -700})))
	wantError(t, errorOf(l.Close(ctx, buyer)), ErrNotEmpty)
	s.stopped.Add(int64(2 * time.Minute))

	for _, next := range []func() error{
		func() error { return nil },
		func() error { return errorOf(s.ledger(nil).Archive(ctx, buyer, 1)) },
		func() error { return errorOf(s.ledger(nil).Close(ctx, buyer)) },
	} {
		check(t, next())
		for _, end := range ends {
			id := string(end)
			if got, err := l.Hold(ctx, buyer, order(id, 300)); err != nil || got != (HoldReceipt{State: end, Repeat: true}) {
				t.Errorf("repeating the %s hold: %+v, %v", end, got, err)
			}
			wantError(t, errorOf(l.Hold(ctx, buyer, order(id, 1))), ErrConflict)
			wantError(t, errorOf(l.Capture(ctx, buyer, id, payment("c", 299))), ErrConflict)
			if err := l.Void(ctx, buyer, id); (end == HoldVoided) != (err == nil) || err != nil && !strings.HasSuffix(err.Error(), "already "+id) {
				t.Errorf("voiding the %s hold: %v", end, err)
			}
		}
		check(t, errorOf(l.Capture(ctx, buyer, "captured", payment("c", 300))))
		wantError(t, errorOf(l.Hold(ctx, buyer, Hold{ID: "declined", Amount: 300, For: time.Hour})), ErrDeclined)
		s.wantFunds(0, 0)
	}
	wantError(t, errorOf(l.Hold(ctx, buyer, Hold{ID: "late", Amount: 1, For: time.Hour})), ErrClosed)
	l.holding.set(buyer, true)
	wantError(t, errorOf(l.Post(ctx, buyer, Posting{ID: "late"})), ErrClosed)
}

func TestHoldsExpireByTheStoresClock(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	for n := range 250 {
		check(t, errorOf(l.Hold(ctx, buyer, order(fmt.Sprint(n), 4))))
	}
	fast := s.ledger(nil)
	fast.now = func() time.Time { return noonOf(monday + 1) }
	s.stopped.Add(int64(time.Minute))
	wantError(t, errorOf(fast.Post(ctx, buyer, payout("early", 1))), ErrDeclined)
	s.wantFunds(1000, 1000)

	s.stopped.Add(int64(time.Millisecond))
	check(t, errorOf(s.ledger(nil).Transfer(ctx, payment("all", 1000))))
	s.wantFunds(0, 0)
	for _, place := range []string{openHolds, dueHolds} {
		if page, err := s.kv.Scan(ctx, client.Prefix(buyer.keys().of(place)), client.ScanOptions{}); err != nil || len(page.KeyValues) > 0 {
			t.Errorf("%d keys are left in %s: %v", len(page.KeyValues), place, err)
		}
	}
}

func TestAHoldingAccountIsStillArchived(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	l.sweeps.step = 20_000
	check(t, errorOf(l.Hold(ctx, buyer, order("a", 1))))
	putKeys(t, s.kv, map[string]string{buyer.keys().of(sweepKey): fmt.Sprint(int64(holdingMark))})
	check(t, errors.Join(errorOf(l.PostAll(ctx, buyer, firstPosts(600))), l.Wait(ctx)))
	if _, oldest, err := l.oldestLive(ctx, buyer); err != nil || oldest == 1 {
		t.Errorf("the oldest entry in the group is %d: %v", oldest, err)
	}
}

func TestReconcileFindsFundsThatDoNotAddUp(t *testing.T) {
	k := buyer.keys()
	for _, damage := range []client.Op{k.funds(availableField).Add(1), client.Delete(k.id(openHolds, "a")), client.Delete(k.of(fundsKey))} {
		s := newMarket(t)
		check(t, errorOf(s.ledger(nil).Hold(t.Context(), buyer, order("a", 5))))
		check(t, errorOf(s.kv.Do(t.Context(), client.Batch{Then: []client.Op{damage}})))
		if _, err := s.ledger(nil).Reconcile(t.Context(), buyer); !isDamage(err) {
			t.Errorf("got %v", err)
		}
	}
}

// stepper is a call that stops before each of its requests to one account.
type stepper struct {
	// waiting has true when it has stopped, and false when it has returned.
	waiting chan bool
	goOn    chan struct{}
	running bool
	err     error
}

func (s market) step(m Merchant, call func(l *Ledger, stop func()) error) *stepper {
	p := &stepper{waiting: make(chan bool), goOn: make(chan struct{})}
	stop := func() { p.waiting <- true; <-p.goOn }
	l := s.ledger(func(req *api.Request) {
		// A capture's last request, which only deletes, may come after the call has returned.
		// A call that has seen the hold ended then looks up records that cannot change, so their order does not matter.
		encoded, _ := req.MarshalVT()
		looksUp := strings.Contains(string(encoded), m.keys().of(checkedKey))
		if strings.Contains(string(encoded), m.String()) && req.Batch.ThenOps[0].GetDelete() == nil && !looksUp {
			stop()
		}
	})
	go func() { p.err = call(l, stop); p.waiting <- false }()
	p.running = <-p.waiting
	return p
}

// This runs the real calls in every order of their requests, up to the first that returns. A transaction is one
// step, since the store's own model shows that it is atomic.
func TestExactlyOneOfCaptureVoidAndExpiryWins(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	wins := map[HoldState]int{}
	// explore tries the orders that start with those given, the shortest first, until more than most are left.
	explore := func(t *testing.T, untried [][]int, most int) [][]int {
		s := newMarket(t)
		l := s.ledger(nil)
		for number := uint32(100); len(untried) > 0 && len(untried) <= most; number++ {
			end, others := raceForAHold(t, s, l, Merchant{"west", number}, untried[0])
			untried = append(untried[1:], others...)
			mu.Lock()
			wins[end]++
			mu.Unlock()
		}
		return untried
	}
	t.Cleanup(func() {
		if t.Log(wins); len(wins) != 3 {
			t.Error("one of them never won")
		}
	})
	for _, start := range explore(t, [][]int{nil}, 64) {
		t.Run(fmt.Sprint(start), func(t *testing.T) {
			t.Parallel()
			explore(t, [][]int{start}, math.MaxInt)
		})
	}
}

// raceForAHold runs the calls in an order that starts with schedule. It returns how the hold ended, and where other orders branch off.
func raceForAHold(t *testing.T, s market, l *Ledger, m Merchant, schedule []int) (_ HoldState, untried [][]int) {
	ctx := t.Context()
	check(t, errors.Join(errorOf(l.Open(ctx, m, "EUR")), errorOf(l.Post(ctx, m, Posting{ID: "in", Amount: 10})), errorOf(l.Hold(ctx, m, order("a", 10)))))
	calls := []*stepper{
		s.step(m, func(l *Ledger, _ func()) error {
			return errorOf(l.Capture(ctx, m, "a", Transfer{ID: m.Name(), Legs: []Leg{{m, -7, nil}, {shop, 7, nil}}}))
		}),
		s.step(m, func(l *Ledger, _ func()) error { return l.Void(ctx, m, "a") }),
		s.step(m, func(l *Ledger, stop func()) error {
			stop()
			s.stopped.Add(int64(2 * time.Minute))
			l.holding.set(m, true)
			return errorOf(l.Post(ctx, m, payout("all", 10)))
		}),
	}
	for step := 0; calls[0].running || calls[1].running || calls[2].running; step++ {
		if step == len(schedule) {
			if calls[0].running && calls[1].running && calls[2].running {
				untried = append(untried, append(slices.Clone(schedule), 1), append(slices.Clone(schedule), 2))
			}
			schedule = append(schedule, slices.IndexFunc(calls, func(p *stepper) bool { return p.running }))
		}
		p := calls[schedule[step]]
		p.goOn <- struct{}{}
		p.running = <-p.waiting
	}

	end, err := l.endOfHold(ctx, m, "a")
	check(t, err)
	left, err := l.Reconcile(ctx, m)
	check(t, err)
	want := map[HoldState]struct {
		capture, void, post error
		balance             int64
	}{
		HoldCaptured: {nil, ErrHoldEnded, ErrDeclined, 3},
		HoldVoided:   {ErrHoldEnded, nil, nil, 0},
		HoldExpired:  {ErrHoldEnded, ErrHoldEnded, nil, 0},
	}[end]
	if !errors.Is(calls[0].err, want.capture) || !errors.Is(calls[1].err, want.void) || !errors.Is(calls[2].err, want.post) || left.Balance != want.balance {
		t.Fatalf("in the order %v the hold was %s and %d was left, after %v, %v and %v", schedule, end, left.Balance, calls[0].err, calls[1].err, calls[2].err)
	}
	return end, untried
}

func TestAHoldThatIsPlacedDuringItsVoidIsNotTakenForDeclined(t *testing.T) {
	for nth := 1; nth < 7; nth++ {
		for _, endsAfter := range []int{0, 1, 2, 99} {
			s, ctx, requests := newMarket(t), t.Context(), 0
			err := s.ledger(func(*api.Request) {
				if requests++; requests == nth {
					check(t, errorOf(s.ledger(nil).Hold(ctx, buyer, order("a", 1))))
				}
				if requests == nth+endsAfter {
					check(t, s.ledger(nil).Void(ctx, buyer, "a"))
				}
			}).Void(ctx, buyer, "a")
			if err != nil && !errors.Is(err, ErrNoHold) {
				t.Errorf("with a hold from request %d for %d more, got %v", nth, endsAfter, err)
			}
		}
	}
}
