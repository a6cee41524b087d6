package ledger

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func TestNoCallThroughAWrapperWaitsForATransfer(t *testing.T) {
	ctx := t.Context()
	l := hasty(struct{ client.Requester }{newMarket(t).ledger(func(req *api.Request) {
		if !req.Batch.Overtake {
			t.Errorf("%v would wait", req)
		}
	}).transactor})
	check(t, errors.Join(
		errorOf(l.PostAll(ctx, shop, firstPosts(3))), errorOf(l.Post(ctx, shop, Posting{ID: "a"})), errorOf(l.Archive(ctx, shop, 1)),
		errorOf(l.Balance(ctx, shop)), errorOf(l.List(ctx, shop, 4)), errorOf(l.Reconcile(ctx, shop)), l.checkRecords(ctx, shop, 4),
	))
}
