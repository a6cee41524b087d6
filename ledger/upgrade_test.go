package ledger

import (
	"context"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestNoAccountIsClosedWhileNodesOfRelease02MayServeIt(t *testing.T) {
	s, ctx := newMarket(t), t.Context()
	early := New(client.Through(func(_ context.Context, req *api.Request) (*api.Response, error) {
		if batch.TransactionOf(req.Batch) != nil {
			return &api.Response{Error: &api.Error{Code: api.Code_CODE_INVALID}}, nil
		}
		return s.run(req)
	}))
	wantError(t, errorOf(early.Close(ctx, shop)), client.ErrInvalid)
	check(t, errorOf(early.Post(ctx, shop, Posting{ID: "a"})))
}
