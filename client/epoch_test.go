package client_test

import (
	"context"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// inEpoch answers as a range of every key in the given recovery epoch, but never heeds the caller's.
func inEpoch(epoch uint64) intercept {
	return func(req *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
		serve(func(resp *api.Response) {
			if resp.RecoveryEpoch = epoch; epoch > req.RecoveryEpoch {
				resp.EpochSpan = &api.EpochSpan{Epoch: epoch}
			}
			done(resp)
		})
	}
}

func TestAClientThatHasSeenARecoveryEpochTakesNoAnswerFromALowerOne(t *testing.T) {
	c, kv := start(t)
	holder := c.nodes[1]
	holder.set(false, inEpoch(200))
	result, err := kv.Do(t.Context(), increment)
	wantError(t, err, nil)
	want(t, "the epoch", result.RecoveryEpoch, 200)

	holder.set(false, inEpoch(100))
	holder.requests()
	for outcome, batch := range map[error]client.Batch{
		client.ErrUnavailable:    {Then: []client.Op{client.Get("k")}},
		client.ErrOutcomeUnknown: increment,
	} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err = kv.Do(ctx, batch)
		cancel()
		wantError(t, err, outcome)
	}
	for _, req := range holder.requests() {
		want(t, "the epoch that the superseded holder is told of", req.RecoveryEpoch, 200)
	}

	holder.set(false, inEpoch(300))
	result, err = kv.Do(t.Context(), increment)
	wantError(t, err, nil)
	want(t, "the epoch after another recovery", result.RecoveryEpoch, 300)
}
