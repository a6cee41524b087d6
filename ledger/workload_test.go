package ledger

import (
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func TestTheWorkloadsAccountsShowOnlyUnderAPrefixThatNamesThem(t *testing.T) {
	s, ctx, invented := newMarket(t), t.Context(), Merchant{"east/{00000078~load", 78}
	l := withChanges(s.kv, &api.Change{CommitTime: 1, Puts: []*api.KeyValue{
		{Key: []byte(invented.keys().of(headKey))}, {Key: []byte(invented.keys().entry(liveEntries, 1)), Value: []byte("v2 1 0 0 1 1 a"), Version: 1},
	}})
	check(t, errorOf(l.Post(ctx, invented, Posting{ID: "a", Amount: 1})))
	for prefix, want := range map[string]bool{"": false, "east/": false, "east/{00000078": false, "east/{00000078~load": true} {
		listed, inFeed := false, false
		for m, err := range l.Merchants(ctx, prefix) {
			check(t, err)
			listed = listed || m == invented
		}
		for event, err := range l.Feed(ctx, prefix, client.FeedOptions{Cursor: "c"}) {
			if check(t, err); event.Mark != nil {
				break
			}
			inFeed = true
		}
		sum, err := l.TrialBalance(ctx, prefix)
		if shown := []bool{listed, inFeed, sum.Totals[""] != nil}; err != nil || slices.Contains(shown, !want) {
			t.Errorf("under %q, the listing, the feed and the trial balance show it: %v, %v", prefix, shown, err)
		}
	}
	wantError(t, errorOf(l.Open(ctx, invented, "EUR")), ErrInvalid)
}

func TestAnAccountWithACurrencyIsInTheBooksThoughItIsNamedLikeTheWorkloads(t *testing.T) {
	s, ctx, m := newMarket(t), t.Context(), Merchant{"east/{00000078~load", 78}
	l := s.ledger(nil)
	openAsRelease3(t, l, m)
	check(t, errorOf(l.Transfer(ctx, Transfer{ID: "a", Legs: []Leg{{m, -5, nil}, {shop, 5, nil}}})))
	check(t, errorOf(l.Post(ctx, m, Posting{ID: "after the cut", Amount: 20})))
	change := func(seq, at int64) *api.Change {
		entry, err := l.kv.Get(ctx, m.keys().entry(liveEntries, seq))
		check(t, err)
		return &api.Change{CommitTime: at, Puts: []*api.KeyValue{{Key: []byte(m.keys().of(headKey))}, entry}}
	}
	l = withChanges(s.kv, change(1, 1), change(2, 15))
	if sum, err := l.TrialBalance(ctx, ""); err != nil || sum.Totals["EUR"].Int64() != 1000 {
		t.Errorf("the trial balance is %v, %v, want the buyer's deposit alone", sum.Totals, err)
	}
	listed := false
	for found, err := range l.Merchants(ctx, "") {
		check(t, err)
		listed = listed || found == m
	}
	for event, err := range l.Feed(ctx, "", client.FeedOptions{Cursor: "c"}) {
		if check(t, err); !listed || event.Entry == nil {
			t.Errorf("listed: %v, and the feed starts with %+v", listed, event)
		}
		break
	}
}
