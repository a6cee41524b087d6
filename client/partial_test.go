package client_test

import (
	"context"
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func TestADeleteThatIsPartlyDoneDoesNotSayThatNothingHappened(t *testing.T) {
	for _, gone := range []int64{0, 7} {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		kv := client.Through(func(_ context.Context, req *api.Request) (*api.Response, error) {
			if string(req.Batch.ThenOps[0].GetDeleteRange().Start) == "a" {
				return &api.Response{Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{{Number: gone, Resume: []byte("m")}}}}, nil
			}
			cancel()
			return &api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}}, nil
		})
		deleted, err := kv.DeleteRange(ctx, client.Span{Start: "a", End: "z"})
		_, partial := errors.AsType[*client.PartialError](err)
		want(t, "the count", deleted, gone)
		want(t, "a partial error", partial, gone > 0)
		want(t, "an unknown outcome", errors.Is(err, client.ErrOutcomeUnknown), gone > 0)
		want(t, "an error of no effect", errors.Is(err, client.ErrUnavailable), gone == 0)
		want(t, "the context's error", errors.Is(err, context.Canceled), true)
	}
}
