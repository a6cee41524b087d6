package ledger

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestOnlyTransfersThatLackALegAreTornWhileOthersGoOn(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	var requests atomic.Int64
	busy := s.ledger(func(*api.Request) {
		_, _ = l.Transfer(ctx, Transfer{ID: fmt.Sprint(requests.Add(1)), Legs: []Leg{{dollars, -1, nil}, {exchange, 1, nil}}})
	})
	wantTorn := func(count int) []TornTransfer {
		t.Helper()
		torn, err := busy.TornTransfers(ctx)
		if err != nil || len(torn) != count {
			t.Fatalf("got %v, %v, want %d", torn, err, count)
		}
		return torn
	}
	check(t, errors.Join(errorOf(l.Transfer(ctx, payment("a", 100))), errorOf(l.Transfer(ctx, payment("b", 200)))))
	wantTorn(0)
	check(t, errorOf(l.kv.DeleteRange(ctx, client.Prefix(shop.String()))))
	torn := wantTorn(2)
	if torn[0].ID != "a" || torn[0].Sum != -70 {
		t.Errorf("got %v", torn)
	}
	check(t, errors.Join(errorOf(l.Open(ctx, shop, "EUR")), errorOf(l.Transfer(ctx, payment("b", 200)))))
	wantTorn(1)
	check(t, errorOf(l.Post(ctx, shop, Posting{ID: SettlingID + torn[0].Name, Amount: 70})))
	wantTorn(0)
}

func TestATransferThatLacksLegsWhichAddUpToZeroIsTorn(t *testing.T) {
	l, ctx := newMarket(t).ledger(nil), t.Context()
	check(t, errorOf(l.Transfer(ctx, Transfer{ID: "a", Legs: []Leg{{shop, -100, nil}, {fees, 100, nil}, {exchange, -110, nil}, {dollars, 110, nil}}})))
	check(t, errorOf(l.kv.DeleteRange(ctx, client.Prefix("west/"))))
	torn, err := l.TornTransfers(ctx)
	if check(t, err); len(torn) == 0 {
		err = errors.New("both legs in dollars are lost, and no transfer is torn")
	}
	known.Failure(t, "lost-legs-that-cancel", err)
}
