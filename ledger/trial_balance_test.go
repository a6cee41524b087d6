package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// fed is a store whose feed is scripted. The cut is at time 10, and the given changes follow it.
type fed struct {
	client.Requester
	client.FollowFunc
}

func withChanges(kv client.Requester, changes ...*api.Change) *Ledger {
	now := int64(0)
	return New(fed{kv, func(_ context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
		if now += 10; req.Cursor == "" {
			return deliver(&api.FeedResponse{Mark: &api.FeedMark{Cursor: "c", Time: now}})
		}
		return deliver(&api.FeedResponse{Changes: changes, Mark: &api.FeedMark{Time: now}})
	}})
}

func TestATrialBalanceTakesOffOnlyWhatItsHeadsHadAndItsCutLacks(t *testing.T) {
	kv, ctx := newOneRange(t).kv, t.Context()
	l := New(kv)
	open := func(m Merchant, currency string, amounts ...int64) {
		if currency != "" {
			_, err := l.Open(ctx, m, currency)
			check(t, err)
		}
		for i, amount := range amounts {
			_, err := l.Post(ctx, m, Posting{ID: fmt.Sprint(i), Amount: amount})
			check(t, err)
		}
	}
	busy := Merchant{"east", 7}
	open(busy, "EUR", 1, 20, 300, 4000)
	_, err := l.Archive(ctx, busy, 3)
	check(t, err)
	open(Merchant{"east/{00000007~inside", 1}, "EUR", 50_000)
	open(Merchant{"east", MaxMerchant}, "USD", math.MaxInt64)
	open(Merchant{"west", 0}, "USD", math.MaxInt64)
	open(Merchant{"west", 1}, "JPY")
	_, err = l.Post(ctx, Merchant{"west", 2}, Posting{ID: "declined", Amount: -1, Floor: new(int64)})
	wantError(t, err, ErrDeclined)
	for i := range uint32(300) {
		open(Merchant{"north", i * i}, "", 1)
	}
	committed := func(seq, amount, at int64) *api.Change {
		value := fmt.Appendf(nil, "v2 0 0 0 %d 1 x", amount)
		return &api.Change{CommitTime: at, Puts: []*api.KeyValue{{Key: []byte(busy.keys().of(headKey))}, {Key: []byte(busy.keys().entry(liveEntries, seq)), Value: value, Version: 1}}}
	}

	// The fourth entry is a transfer's leg that committed before the third, and the fifth came after the head was read.
	got, err := withChanges(kv, committed(3, 300, 11), committed(4, 4000, 10), committed(5, 9, 12)).TrialBalance(ctx, "")
	check(t, err)
	if want := "map[:300 EUR:54021 JPY:0 USD:18446744073709551614]"; fmt.Sprint(got.Totals) != want || got.Accounts != 306 {
		t.Errorf("got %v in %d accounts, want %s", got.Totals, got.Accounts, want)
	}

	_, err = withChanges(kv).TrialBalance(ctx, "east/{00000007}/e")
	wantError(t, err, ErrInvalid)
	_, err = kv.Delete(ctx, busy.keys().of(headKey))
	check(t, err)
	if _, err = withChanges(kv).TrialBalance(ctx, "east/"); !errors.As(err, new(*DamageError)) {
		t.Errorf("an account that has lost its balance gave %v", err)
	}
}

func TestATrialBalanceTakesANewCutIfNoNodeCanFollowItsFirst(t *testing.T) {
	l := withChanges(newMarket(t).kv)
	store, refused := l.feeder.(fed), false
	follow := store.FollowFunc
	store.FollowFunc = func(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
		if req.Cursor != "" && !refused {
			refused = true
			return client.ErrCompacted
		}
		return follow(ctx, req, deliver)
	}
	if got, err := New(store).TrialBalance(t.Context(), ""); err != nil || got.Totals["EUR"].Int64() != 1000 {
		t.Errorf("got %v, %v", got, err)
	}
}
