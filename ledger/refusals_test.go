package ledger

import (
	"fmt"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// More posts are declined, and perhaps archived, before each of Reconcile's requests in turn.
func TestNewDeclinesDoNotMakeUpForALostOne(t *testing.T) {
	ctx := t.Context()
	for _, lost := range []bool{true, false} {
		for _, archived := range []bool{true, false} {
			for point := range int64(12) {
				s := newMarket(t)
				other := s.ledger(nil)
				wantError(t, errorOf(other.Post(ctx, buyer, payout("old", 5000))), ErrDeclined)
				if lost {
					check(t, errorOf(other.kv.DeleteRange(ctx, client.Prefix(buyer.keys().id(liveIDs, "old")))))
				}
				var requests atomic.Int64
				_, err := s.ledger(func(*api.Request) {
					if requests.Add(1) != point+1 {
						return
					}
					for n := range 3 {
						_, _ = other.Post(ctx, buyer, payout(fmt.Sprint(n), 5000))
					}
					if archived {
						_, _ = other.Archive(ctx, buyer, 1)
					}
				}).Reconcile(ctx, buyer)
				if isDamage(err) != lost || !lost && err != nil {
					t.Errorf("lost: %v, archived: %v, before request %d: got %v", lost, archived, point, err)
				}
			}
		}
	}
}
