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

// openAsRelease3 gives a currency to an account whose name Open refuses.
func openAsRelease3(t *testing.T, l *Ledger, m Merchant) {
	k := m.keys()
	check(t, errorOf(l.runOnHead(t.Context(), m, k.fenceIfNew(), k.touchHead(), client.Put(k.of(currencyKey), []byte("EUR")))))
}

func TestALegCountsWhateverItsAccountIsNamed(t *testing.T) {
	for _, region := range []string{"west/{00000009~e/a", "west/{00000001~declined/a", "west/{00000009~load"} {
		l, ctx, hidden := newMarket(t).ledger(nil), t.Context(), Merchant{region, 5}
		openAsRelease3(t, l, hidden)
		// The archived record of this ID has the key of a currency.
		check(t, l.kv.Put(ctx, hidden.keys().id(archiveIDs, "b/{00000006"+currencyKey), declined.record(digest{})))
		check(t, errorOf(l.Transfer(ctx, Transfer{ID: "a", Legs: []Leg{{hidden, -5, nil}, {shop, 5, nil}}})))
		if torn, err := l.TornTransfers(ctx); err != nil || len(torn) > 0 {
			t.Errorf("%s: of a whole transfer, got %v, %v", region, torn, err)
		}
		check(t, errorOf(l.kv.DeleteRange(ctx, client.Prefix(shop.String()))))
		if torn, err := l.TornTransfers(ctx); err != nil || len(torn) != 1 || torn[0].Merchant != hidden {
			t.Errorf("%s: with only its leg left, got %v, %v", region, torn, err)
		}
	}
}

func TestOneAccountCanStandInForSeveralLegs(t *testing.T) {
	l, ctx, payer, payee := newMarket(t).ledger(nil), t.Context(), Merchant{"north", 1}, Merchant{"north", 2}
	transfer := Transfer{ID: "a", Legs: []Leg{{buyer, -7, nil}, {shop, 7, nil}, {payer, -7, nil}, {payee, 7, nil}}}
	check(t, errors.Join(errorOf(l.Open(ctx, payer, "EUR")), errorOf(l.Open(ctx, payee, "EUR")), errorOf(l.Transfer(ctx, transfer))))
	for _, lost := range []Merchant{shop, payee} {
		check(t, errorOf(l.kv.DeleteRange(ctx, client.Prefix(lost.String()))))
	}
	for i, want := range []int{1, 0} {
		check(t, errorOf(l.Post(ctx, fees, Posting{ID: fmt.Sprint(SettlingID, transfer.name(""), "-", i), Amount: 7})))
		if torn, err := l.TornTransfers(ctx); err != nil || len(torn) != want {
			t.Errorf("after post %d: got %v, %v", i, torn, err)
		}
	}
}
