package main

import (
	"context"
	"fmt"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

// bulkPuts is the one writer of some keys, which it writes with PutMany and splits as it goes.
// A key's version counts the writes that reached it, so one past a range's end, or a repeat, shows.
func bulkPuts(ctx context.Context, r *run) func(context.Context) {
	const prefix, keys = "central/bulk/", 60
	type content struct {
		value   string
		version int64
	}
	random, model := r.random(960), map[string]content{}
	keyAt := func(i int) []byte { return fmt.Appendf(nil, "%s%02d", prefix, i) }
	compare := func(ctx context.Context) {
		kvs, err := r.client.scanAll(ctx, prefix, after(prefix), false, 0)
		got := map[string]content{}
		for _, kv := range kvs {
			got[string(kv.Key)] = content{string(kv.Value), kv.Version}
		}
		r.putMany.check(err == nil && maps.Equal(got, model), func() string { return fmt.Sprintf("%v: got %v\nwant %v", err, got, model) })
	}
	var past []exchange
	for round := 0; sleep(ctx, 100*time.Millisecond); round++ {
		var pairs []*api.Pair
		for i := random.IntN(keys); i < keys; i += 1 + random.IntN(4) {
			pairs = append(pairs, &api.Pair{Key: keyAt(i), Value: fmt.Append(nil, round)})
		}
		if round%10 == 9 {
			call, cancel := context.WithTimeout(ctx, time.Duration(1+random.IntN(100))*time.Millisecond)
			_, _ = r.client.at(anyNode()).admin.Split(call, &api.SplitRequest{Key: keyAt(random.IntN(keys))})
			cancel()
		}
		at, req := now(), r.client.write(batch(&api.Op{Op: &api.Op_PutMany{PutMany: &api.PutMany{Pairs: pairs, FirstRangeOnly: true}}}))
		resp := r.client.settle(ctx, req)
		counted := resp.Result != nil && resp.Result.Results[0].Number >= 1 && resp.Result.Results[0].Number <= int64(len(pairs))
		if !r.putMany.check(counted, resp.String) {
			break
		}
		for _, pair := range pairs[:resp.Result.Results[0].Number] {
			model[string(pair.Key)] = content{string(pair.Value), model[string(pair.Key)].version + 1}
		}
		past = append(past[max(0, len(past)-30):], exchange{at, req, resp})
		old := past[random.IntN(len(past))]
		again := r.client.settle(ctx, old.request)
		r.putMany.check(proto.Equal(again.Result, old.response.Result), func() string { return fmt.Sprintf("%v gave %v, and then %v", old.request, old.response, again) })
		compare(ctx)
	}
	return compare
}
