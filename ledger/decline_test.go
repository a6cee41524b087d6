package ledger

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// The first attempt is held up on its way. Its repeat is refused, and then the balance
// changes so that the post would be accepted.
func TestAnAttemptThatArrivesAfterItsRefusalDoesNotApply(t *testing.T) {
	for name, c := range map[string]struct {
		post       Posting
		afterwards int64
	}{
		"below the floor": {Posting{ID: "late", Amount: -500, Floor: new(int64(0))}, 1000},
		"an overflow":     {Posting{ID: "late", Amount: math.MaxInt64}, -1000},
	} {
		for _, archive := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, archived %t", name, archive), func(t *testing.T) {
				s := newOneRange(t)
				other := New(s.kv)
				fill(t, other, 4)
				var meanwhile error
				s.intercept.Store(new(func(*api.Request) bool {
					s.intercept.Store(nil)
					if _, err := other.Post(t.Context(), shop, c.post); !errors.Is(err, ErrDeclined) {
						meanwhile = fmt.Errorf("the repeat was not declined: %w", err)
					} else if _, meanwhile = other.Post(t.Context(), shop, Posting{ID: "next", Amount: c.afterwards}); meanwhile == nil && archive {
						_, meanwhile = other.Archive(t.Context(), shop, 1)
					}
					return false
				}))
				_, err := New(s.kv).Post(t.Context(), shop, c.post)
				check(t, meanwhile)
				wantError(t, err, ErrDeclined)
				if got, err := other.Reconcile(t.Context(), shop); err != nil || got != (Statement{5, 10 + c.afterwards}) {
					t.Errorf("reconciling: %+v, %v", got, err)
				}
			})
		}
	}
}

// No entry moves with the decline, so only the round tells the repeat to look again.
func TestARepeatThatTheArchivingOfItsDeclineOvertakes(t *testing.T) {
	s := newOneRange(t)
	l := New(s.kv)
	fill(t, l, 3)
	_, err := l.Archive(t.Context(), shop, 1)
	check(t, err)
	payout := Posting{ID: "payout", Amount: -500, Floor: new(int64(0))}
	_, err = l.Post(t.Context(), shop, payout)
	wantError(t, err, ErrDeclined)
	s.intercept.Store(new(func(*api.Request) bool {
		s.intercept.Store(nil)
		_, err := New(s.kv).Archive(t.Context(), shop, 1)
		return err != nil
	}))
	payout.Floor = nil
	_, err = l.Post(t.Context(), shop, payout)
	wantError(t, err, ErrDeclined)
	wantLiveKeys(t, s.kv, 1)
}

func TestArchiveMovesDeclinesOnlyOfAMerchantThatHasMany(t *testing.T) {
	kv := newOneRange(t).kv
	decline := func(count int) {
		for n := range count {
			_, err := New(kv).Post(t.Context(), shop, Posting{ID: fmt.Sprint(n), Amount: -1, Floor: new(int64(0))})
			wantError(t, err, ErrDeclined)
		}
	}
	decline(5)
	for _, c := range []struct{ keep, live int }{{9, 5}, {5, 5}, {2, 2}} {
		_, err := New(kv).Archive(t.Context(), shop, int64(c.keep))
		check(t, err)
		page, err := kv.Scan(t.Context(), shop.keys().ids(liveIDs, "", ""), client.ScanOptions{})
		if err != nil || len(page.KeyValues) != c.live {
			t.Errorf("keeping %d leaves %d IDs: %v", c.keep, len(page.KeyValues), err)
		}
		decline(5)
	}
	wantEntries(t, New(kv), 0)
}

func TestTheFloorIsJudgedExactlyAtTheEndsOf64Bits(t *testing.T) {
	edges := []int64{math.MinInt64, math.MinInt64 + 1, -2, -1, 0, 1, 2, math.MaxInt64 - 1, math.MaxInt64}
	for _, floor := range edges {
		for _, amount := range edges {
			tooLow, possible := Posting{Amount: amount, Floor: &floor}.highestDeclined()
			for _, balance := range edges {
				want := new(big.Int).Add(big.NewInt(balance), big.NewInt(amount)).Cmp(big.NewInt(floor)) < 0
				if got := possible && balance <= tooLow; got != want {
					t.Errorf("%d + %d against a floor of %d: declined is %t", balance, amount, floor, got)
				}
			}
		}
	}
}
