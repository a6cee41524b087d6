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
