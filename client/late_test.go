package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
)

func TestAnAnswerCountsAfterItsNodeHasBeenAskedAgain(t *testing.T) {
	c, kv := start(t)
	for _, n := range c.nodes {
		n.set(false, refuse(api.Code_CODE_UNAVAILABLE))
	}
	var first atomic.Pointer[func()]
	var attempts atomic.Int32
	c.nodes[1].set(false, func(_ *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
		if !first.CompareAndSwap(nil, new(func() { serve(done) })) && attempts.Add(1) == 1 {
			(*first.Load())()
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result, err := kv.Do(ctx, increment)
	wantError(t, err, nil)
	want(t, "the counter", result.Ops[0].Number, 1)
}
