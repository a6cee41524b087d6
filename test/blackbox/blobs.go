package main

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// blobs keeps rewriting two large values, so that log entries and snapshots are large too.
func blobs(ctx context.Context, r *run) func(context.Context) {
	random, group := r.random(400), merchant(0, 10*blobMerchant)
	var want []string
	audit := func(ctx context.Context) {
		resp := r.client.settle(ctx, read(get(group+"a"), get(group+"b")))
		r.large.check(slices.Equal(valuesOf(resp), want), func() string { return fmt.Sprint("the values differ; error: ", resp.Error) })
	}
	for sleep(ctx, 2*time.Second) {
		want = nil
		for _, size := range []int{pick(random, 1<<20, 70_000, 0), random.IntN(900_000)} {
			value := make([]byte, size)
			for i := range value {
				value[i] = byte(random.Uint32())
			}
			want = append(want, string(value))
		}
		r.client.settle(ctx, r.client.write(batch(put(group+"a", want[0]), put(group+"b", want[1]))))
		audit(ctx)
	}
	return audit
}
