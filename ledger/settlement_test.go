package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// A second obstacle and another copy of the call come before each of the first copy's requests in turn.
func TestCopiesOfARefusedCallAgreeWhateverComesBetween(t *testing.T) {
	t.Parallel()
	ctx, pay := t.Context(), payment("a", 500)
	obstacles := map[string]func(*Ledger) error{
		"short":  func(l *Ledger) error { return errorOf(l.Post(ctx, buyer, Posting{ID: "out", Amount: -1000})) },
		"voided": func(l *Ledger) error { return l.Void(ctx, buyer, "h") },
		"closed": func(l *Ledger) error { return errorOf(l.Close(ctx, shop)) },
		"taken":  func(l *Ledger) error { return errorOf(l.Post(ctx, fees, Posting{ID: "a"})) },
	}
	for firstName, first := range obstacles {
		for secondName, second := range obstacles {
			for point, requests := 1, 1; requests >= point-1 && firstName != secondName; point++ {
				s := newMarket(t)
				check(t, errors.Join(errorOf(s.ledger(nil).Hold(ctx, buyer, order("h", 500))), first(s.ledger(nil))))
				reversed := pay
				reversed.Legs = slices.Clone(pay.Legs)
				slices.Reverse(reversed.Legs)
				repeat := func() string { return nameOf(errorOf(s.ledger(nil).Capture(ctx, buyer, "h", reversed))) }
				rival := sync.OnceValue(func() string {
					_ = second(s.ledger(nil)) // A decline has used up the ID.
					return repeat()
				})
				l := s.ledger(func(*api.Request) {
					if requests++; requests == point {
						_ = rival()
					}
				})
				l.serial, requests = true, 0
				if got := nameOf(errorOf(l.Capture(ctx, buyer, "h", pay))); got == "ok" || got != rival() || got != repeat() {
					t.Fatalf("%s, and %s before request %d: the copies got %s, %s and %s", firstName, secondName, point, got, rival(), repeat())
				}
			}
		}
	}
}

func TestADeclineThatRelease03RecordedInOneAccountOutranksALaterConflict(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l, pay := s.ledger(nil), payment("a", 2000)
	old, err := l.newSettlement(ctx, paymentOrder{Transfer: pay}, caller{now: l.now()})
	check(t, err)
	check(t, l.kv.Put(ctx, fees.keys().id(liveIDs, "a"), declined.record(old.legs[2].content)))
	check(t, errorOf(l.Post(ctx, buyer, Posting{ID: "a"})))
	wantError(t, errorOf(l.Transfer(ctx, pay)), ErrDeclined)
}

func TestALostLegThatCannotBePostedIsDamageAndNoRefusal(t *testing.T) {
	ctx := t.Context()
	for says, meanwhile := range map[string]func(*Ledger) error{
		"been closed": func(l *Ledger) error { return errorOf(l.Close(ctx, buyer)) },
		"paid another capture": func(l *Ledger) error {
			return errors.Join(errorOf(l.Post(ctx, buyer, Posting{ID: "deposit", Amount: 1000})),
				errorOf(l.Hold(ctx, buyer, order("h", 300))), errorOf(l.Capture(ctx, buyer, "h", payment("b", 300))))
		},
	} {
		l := newMarket(t).ledger(nil)
		l.kv = unhurried{l.transactor}
		check(t, errors.Join(errorOf(l.Hold(ctx, buyer, order("h", 300))), errorOf(l.Capture(ctx, buyer, "h", payment("a", 300)))))
		check(t, errors.Join(errorOf(l.kv.DeleteRange(ctx, client.Prefix(buyer.String()))), errorOf(l.Open(ctx, buyer, "EUR")), meanwhile(l)))
		if _, err := l.Capture(ctx, buyer, "h", payment("a", 300)); !isDamage(err) || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want damage with %q", err, says)
		}
	}
}

func TestEntriesTellCapturesFromTransfersAndPosts(t *testing.T) {
	l, ctx := newMarket(t).ledger(nil), t.Context()
	check(t, errors.Join(errorOf(l.Hold(ctx, buyer, order("h", 300))), errorOf(l.Capture(ctx, buyer, "h", payment("capture", 300))),
		errorOf(l.Transfer(ctx, payment("transfer", 100))), errorOf(l.Post(ctx, shop, Posting{ID: "post"}))))
	for _, id := range []string{"capture", "transfer", "post"} {
		if e, err := l.Lookup(ctx, shop, id); err != nil || e.Capture != (id == "capture") || (e.Transfer == "") != (id == "post") {
			t.Errorf("got %+v, %v", e, err)
		}
	}
}

func TestPostAllTakesManyDeclinedPostsThatLookLikeLegs(t *testing.T) {
	l, ctx := newMarket(t).ledger(nil), t.Context()
	check(t, errorOf(l.Hold(ctx, buyer, order("h", 900))))
	var posts []Posting
	for n := range 800 {
		posts = append(posts, Posting{ID: fmt.Sprint(n), Amount: -1, Floor: new(int64(0)), Data: fmt.Appendf(nil, "%032x beans", n)})
	}
	for range 2 {
		if answers, err := l.PostAll(ctx, buyer, posts); err != nil || answers[99].Err != nil || !errors.Is(answers[100].Err, ErrDeclined) {
			t.Fatalf("got %v, %v", answers, err)
		}
	}
	check(t, errorOf(l.Reconcile(ctx, buyer)))
}

func TestALegThatCannotBePostedAgainHoldsUpNoOther(t *testing.T) {
	ctx := t.Context()
	for _, block := range []func(*Ledger, *Transfer) error{
		func(l *Ledger, _ *Transfer) error { return errorOf(l.Close(ctx, shop)) },
		func(l *Ledger, _ *Transfer) error { return errorOf(l.Post(ctx, shop, Posting{ID: "a"})) },
		func(_ *Ledger, pay *Transfer) error { pay.Legs[1].Floor = new(int64(500)); return nil },
	} {
		s, pay := newMarket(t), payment("a", 100)
		l := s.ledger(nil)
		check(t, errorOf(l.Transfer(ctx, pay)))
		for _, m := range []Merchant{shop, fees} {
			check(t, errors.Join(errorOf(l.kv.DeleteRange(ctx, client.Prefix(m.String()))), errorOf(l.Open(ctx, m, "EUR"))))
		}
		check(t, block(l, &pay))
		if _, err := l.Transfer(ctx, pay); !isDamage(err) {
			t.Errorf("got %v", err)
		}
		s.wantBalances(900, 0, 30)
	}
}

func TestALostLegIsNotPostedInAnotherCurrency(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	check(t, errors.Join(errorOf(l.Transfer(ctx, payment("a", 100))), errorOf(l.kv.DeleteRange(ctx, client.Prefix(shop.String()))), errorOf(l.Open(ctx, shop, "JPY"))))
	if _, err := l.Transfer(ctx, payment("a", 100)); !isDamage(err) {
		t.Errorf("got %v", err)
	}
	s.wantBalances(900, 0, 30)
}

func TestAnyNumberOfBlockedLegsHoldUpNoOther(t *testing.T) {
	ctx := t.Context()
	l := newMarket(t).ledger(nil)
	const payers = 2 * postAttempts
	sweep := Transfer{ID: "sweep", Legs: []Leg{{Merchant: shop, Amount: payers - 1}, {Merchant: fees, Amount: 1}}}
	for n := range uint32(payers) {
		m := Merchant{Region: shop.Region, Number: 1000 + n}
		check(t, errors.Join(errorOf(l.Open(ctx, m, "EUR")), errorOf(l.Post(ctx, m, Posting{ID: "sale", Amount: 1}))))
		sweep.Legs = append(sweep.Legs, Leg{Merchant: m, Amount: -1, Floor: new(int64(0))})
	}
	check(t, errorOf(l.Transfer(ctx, sweep)))
	for _, lost := range sweep.Legs[1:] {
		check(t, errors.Join(errorOf(l.kv.DeleteRange(ctx, client.Prefix(lost.Merchant.String()))), errorOf(l.Open(ctx, lost.Merchant, "EUR"))))
	}
	if _, err := l.Transfer(ctx, sweep); !isDamage(err) {
		t.Errorf("got %v", err)
	}
	if balance, err := l.Balance(ctx, fees); balance != 1 {
		t.Errorf("the leg that could be posted left %d, %v", balance, err)
	}
}
