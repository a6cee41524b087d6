package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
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

func TestATransferThatLacksAnyOfItsLegsIsTorn(t *testing.T) {
	t.Parallel()
	l, ctx := newMarket(t).ledger(nil), t.Context()
	var transfers []Transfer
	var lost [][]Leg
	for _, amounts := range [][]int64{{-100, 100, -110, 110}, {0, -5, 5}, {0, 0}} {
		for losses := 1; losses < 1<<len(amounts)-1; losses++ {
			transfer, gone := Transfer{ID: fmt.Sprint(amounts, losses)}, []Leg(nil)
			for i, amount := range amounts {
				leg := Leg{Merchant{transfer.ID, uint32(i)}, amount, nil}
				check(t, errorOf(l.Open(ctx, leg.Merchant, "EUR")))
				if transfer.Legs = append(transfer.Legs, leg); losses&(1<<i) != 0 {
					gone = append(gone, leg)
				}
			}
			check(t, errorOf(l.Transfer(ctx, transfer)))
			transfers, lost = append(transfers, transfer), append(lost, gone)
		}
	}
	wantTorn := func(count int) {
		t.Helper()
		if torn, err := l.TornTransfers(ctx); err != nil || len(torn) != count {
			t.Fatalf("%d transfers are torn, %v, want %d", len(torn), err, count)
		}
	}
	wantTorn(0)
	for _, leg := range slices.Concat(lost...) {
		check(t, errors.Join(errorOf(l.kv.DeleteRange(ctx, client.Prefix(leg.Merchant.String()))), errorOf(l.Open(ctx, leg.Merchant, "EUR"))))
	}
	wantTorn(len(transfers))
	for i, transfer := range transfers {
		if i%2 == 0 {
			slices.Reverse(transfer.Legs)
			check(t, errorOf(l.Transfer(ctx, transfer)))
			continue
		}
		for _, leg := range lost[i] {
			check(t, errorOf(l.Post(ctx, leg.Merchant, Posting{ID: SettlingID + transfer.name(""), Amount: leg.Amount})))
		}
	}
	wantTorn(0)
}
