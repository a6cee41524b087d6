package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

var buyer, fees, dollars, exchange = Merchant{"west", 1}, Merchant{"central", 9}, Merchant{"west", 2}, Merchant{"west", 3}

// market is a range with five open accounts, in which the buyer has 1,000.
type market struct {
	*oneRange
	t *testing.T
}

func newMarket(t *testing.T) market {
	s := market{newOneRange(t), t}
	s.stopped.Store(noonOf(monday).UnixNano())
	l := s.ledger(nil)
	for m, currency := range map[Merchant]string{buyer: "EUR", shop: "EUR", fees: "EUR", dollars: "USD", exchange: "USD"} {
		check(t, errorOf(l.Open(t.Context(), m, currency)))
	}
	check(t, errorOf(l.Post(t.Context(), buyer, Posting{ID: "deposit", Amount: 1000})))
	return s
}

// ledger returns a new Ledger, whose clock is the store's. before, unless it is nil, sees each of its requests first.
func (s market) ledger(before func(*api.Request)) *Ledger {
	l := hasty(client.Through(func(_ context.Context, req *api.Request) (*api.Response, error) {
		if before != nil {
			before(req)
		}
		return s.run(req)
	}))
	l.now = func() time.Time { return time.Unix(0, s.stopped.Load()) }
	return l
}

// wantBalances reconciles the buyer, the shop and the fees.
func (s market) wantBalances(want ...int64) {
	s.t.Helper()
	for i, m := range []Merchant{buyer, shop, fees} {
		if got, err := s.ledger(nil).Reconcile(s.t.Context(), m); err != nil || got.Balance != want[i] {
			s.t.Fatalf("%s has %d, %v, want %d", m.Name(), got.Balance, err, want[i])
		}
	}
}

// payment takes an amount from the buyer, of which 30 is a fee.
func payment(id string, amount int64) Transfer {
	return Transfer{ID: id, Data: []byte("beans"), Legs: []Leg{{buyer, -amount, new(int64(0))}, {shop, amount - 30, nil}, {fees, 30, nil}}}
}

func TestATransferPostsEachLegOnceHoweverLateItIsRepeated(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	if got, err := l.Transfer(ctx, payment("a", 400)); err != nil || !slices.Equal(got, []Receipt{{2, 600, false}, {1, 370, false}, {1, 30, false}}) {
		t.Fatalf("got %v, %v", got, err)
	}
	check(t, errorOf(l.Transfer(ctx, payment("b", 600))))
	again := payment("a", 400)
	slices.Reverse(again.Legs)
	for _, m := range []Merchant{dollars, shop, buyer, fees} {
		// The first ledger knows nothing of this round.
		check(t, errorOf(s.ledger(nil).Archive(ctx, m, 1)))
		if got, err := l.Transfer(ctx, again); err != nil || !slices.Equal(got, []Receipt{{1, 30, true}, {1, 370, true}, {2, 600, true}}) {
			t.Fatalf("after archiving %s: got %v, %v", m.Name(), got, err)
		}
		check(t, errorOf(l.Close(ctx, buyer)))
	}
	s.wantBalances(0, 940, 60)
	paid, err := l.Lookup(ctx, buyer, "a")
	check(t, err)
	// The name is the vector of FORMAT.md.
	if got, err := l.Lookup(ctx, shop, "a"); err != nil || string(got.Data) != "beans" || got.Transfer != paid.Transfer || got.Transfer != "38f2642927abf2260906da4efbe8a43d" {
		t.Errorf("the legs are %+v and %+v, %v", paid, got, err)
	}
}

func TestABadTransferSaysWhyAndChangesNothing(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l, plain, gone := s.ledger(nil), Merchant{"east", 7}, Merchant{"east", 8}
	check(t, errorOf(l.Transfer(ctx, payment("used", 100))))
	check(t, errors.Join(errorOf(l.Post(ctx, plain, Posting{ID: "x"})), errorOf(l.Open(ctx, gone, "EUR")), errorOf(l.Close(ctx, gone))))
	to := func(m Merchant) []Leg { return []Leg{{buyer, -100, nil}, {m, 100, nil}} }
	for _, c := range []struct {
		id   string
		legs []Leg
		is   error
		says string
	}{
		{"a", to(shop)[:1], ErrInvalid, "2 to 100 legs"},
		{"a", make([]Leg, 101), ErrInvalid, "2 to 100 legs"},
		{"a", to(buyer), ErrInvalid, "west/1 has two legs"},
		{"", to(shop), ErrInvalid, "an ID has"},
		{"a", append(to(shop), Leg{fees, 1, nil}), ErrInvalid, "add up to 1,"},
		{"a", []Leg{{buyer, 2, nil}, {shop, math.MaxInt64, nil}, {fees, math.MaxInt64, nil}}, ErrInvalid, "add up to 18446744073709551616"},
		{"a", to(dollars), ErrCurrency, "west/1 is in EUR and west/2 is in USD"},
		{"a", to(plain), ErrCurrency, "east/7 has no currency"},
		{"a", to(Merchant{"eats", 42}), ErrNoAccount, "eats/42"},
		{"a", to(gone), ErrClosed, "east/8"},
		{"deposit", to(shop), ErrConflict, "west/1"},
		// The buyer's leg is just as it was, and the other must not pass for one that has been lost.
		{"used", to(gone), ErrConflict, "west/1"},
		{"floor", []Leg{{buyer, 71, nil}, {shop, -71, new(int64(0))}}, ErrDeclined, "below the floor in east/42"},
		{"huge", []Leg{{buyer, -math.MaxInt64, nil}, {shop, math.MaxInt64, nil}}, ErrDeclined, "64 bits in east/42"},
	} {
		_, err := l.Transfer(ctx, Transfer{ID: c.id, Legs: c.legs, Data: []byte("beans")})
		if !errors.Is(err, c.is) || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%.100v: got %v, want %v with %q", c.legs, err, c.is, c.says)
		}
		s.wantBalances(900, 70, 30)
	}
	check(t, errorOf(l.Transfer(ctx, Transfer{ID: "a", Legs: append(to(shop), Leg{exchange, -110, nil}, Leg{dollars, 110, nil})})))
	s.wantBalances(800, 170, 30)
}

// A deposit and another copy of the transfer come before each of the first copy's requests in turn, or after them all.
func TestTwoCopiesOfATransferGetOneAnswer(t *testing.T) {
	for point, ctx := 1, t.Context(); ; point++ {
		s := newMarket(t)
		var requests atomic.Int64
		rival := sync.OnceValue(func() error {
			check(t, errorOf(s.ledger(nil).Post(ctx, buyer, Posting{ID: "more", Amount: 1000})))
			return errorOf(s.ledger(nil).Transfer(ctx, payment("a", 1500)))
		})
		_, first := s.ledger(func(*api.Request) {
			if requests.Add(1) == int64(point) {
				_ = rival()
			}
		}).Transfer(ctx, payment("a", 1500))
		if requests.Load() >= int64(point) {
			check(t, errors.Join(first, rival()))
			s.wantBalances(500, 1470, 30)
			continue
		}
		wantError(t, first, ErrDeclined)
		wantError(t, rival(), ErrDeclined)
		s.wantBalances(2000, 0, 0)
		return
	}
}

func TestARepeatPostsTheLegsThatHaveBeenLost(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	check(t, errorOf(l.Transfer(ctx, payment("a", 400))))
	check(t, errorOf(l.kv.DeleteRange(ctx, client.Prefix(buyer.String()))))
	check(t, errorOf(l.Open(ctx, buyer, "EUR")))
	if _, err := l.Transfer(ctx, payment("a", 400)); !isDamage(err) {
		t.Fatalf("with the deposit lost too, got %v", err)
	}
	check(t, errorOf(l.Post(ctx, buyer, Posting{ID: "deposit", Amount: 1000})))
	if got, err := l.Transfer(ctx, payment("a", 400)); err != nil || !slices.Equal(got, []Receipt{{2, 600, false}, {1, 370, true}, {1, 30, true}}) {
		t.Fatalf("got %v, %v", got, err)
	}
	s.wantBalances(600, 370, 30)
}

func TestATransferWithAKnownAccountIsOneRequest(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	var requests atomic.Int64
	l := s.ledger(func(req *api.Request) {
		if requests.Add(1); batch.TransactionOf(req.Batch) == nil && !req.Batch.Overtake {
			t.Errorf("%v would wait for transfers", req)
		}
	})
	check(t, errorOf(l.Transfer(ctx, payment("first", 100))))
	for number := range uint32(3) {
		stranger := Merchant{"east", number}
		check(t, errorOf(s.ledger(nil).Open(ctx, stranger, "EUR")))
		requests.Store(0)
		check(t, errorOf(l.Transfer(ctx, Transfer{ID: fmt.Sprint(number), Legs: []Leg{{stranger, -1, nil}, {fees, 1, nil}}})))
		if n := requests.Load(); n != 1 {
			t.Errorf("it took %d requests", n)
		}
	}
}

func TestATransferBetweenNewAccountsReadsNothingWhileThereIsOneCurrency(t *testing.T) {
	w, next := newTwin(t, typed), uint32(0)
	requestsOf := func(currency string) (requests int) {
		from, to := Merchant{"east", next}, Merchant{"west", next}
		next++
		for _, m := range []Merchant{from, to} {
			_, err := New(w.kv).Open(t.Context(), m, currency)
			check(t, err)
		}
		counting := client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
			requests++
			return w.do(ctx, req)
		})
		w.books.kv, w.books.transactor = counting, counting.(client.Transactor)
		_, err := w.books.Transfer(t.Context(), Transfer{ID: "t", Legs: []Leg{{Merchant: from, Amount: -1}, {Merchant: to, Amount: 1}}})
		check(t, err)
		return requests
	}
	// A wrong guess costs one more transaction, and is the last.
	for i, step := range []struct {
		currency string
		requests int
	}{{"EUR", 3}, {"EUR", 1}, {"USD", 4}, {"EUR", 3}} {
		if got := requestsOf(step.currency); got != step.requests {
			t.Errorf("transfer %d took %d requests, not %d", i, got, step.requests)
		}
	}
}
