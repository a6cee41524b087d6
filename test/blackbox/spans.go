package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tallybrook.example/leasekeeper/api"
)

const (
	spanOwners = 3
	spanGroups = 24
)

var spanSuffixes = []string{"", "\x00", "a", "b", "c", "\xff"}

func spanGroup(owner, n int) string { return fmt.Sprintf("%s/span/{%02d}", regions[owner], n) }

// span is many key groups with one writer, who so knows just what they hold
// while ranges split among them.
type span struct {
	*run
	owner  int
	random *rand.Rand
	keys   store
	// Repeating one of these must leave alone the keys that were stored since.
	deletes []exchange
}

func spans(ctx context.Context, r *run) func(context.Context) {
	var all []*span
	var running sync.WaitGroup
	for owner := range spanOwners {
		s := &span{run: r, owner: owner, random: r.random(500 + owner), keys: store{}}
		all = append(all, s)
		steps := []func(context.Context, string, string){s.fill, s.fill, s.fill, s.fill, s.scan, s.scan, s.count, s.etcdRange, s.delete, s.repeat, s.get, s.get}
		running.Go(func() {
			for sleep(ctx, 30*time.Millisecond) {
				a, b := s.bound(), s.bound()
				steps[s.random.IntN(len(steps))](ctx, min(a, b), max(a, b))
			}
		})
	}
	running.Wait()
	return func(ctx context.Context) {
		for _, s := range all {
			s.scan(ctx, spanGroup(s.owner, 0), spanGroup(s.owner, spanGroups))
		}
	}
}

// bound is often just where a range may start.
func (s *span) bound() string {
	return spanGroup(s.owner, s.random.IntN(spanGroups)) + pick(s.random, "", "", "\x00", "b", "c\xff")
}

func (s *span) fill(ctx context.Context, _, _ string) {
	group, b := spanGroup(s.owner, s.random.IntN(spanGroups)), batch()
	for range 4 {
		key, value := group+pick(s.random, spanSuffixes...), fmt.Sprint(s.random.Uint32())
		b.ThenOps = append(b.ThenOps, put(key, value))
		s.keys[key] = &api.KeyValue{Key: []byte(key), Value: []byte(value)}
	}
	s.client.settle(ctx, s.client.write(b))
}

func pairs(kvs []*api.KeyValue) string {
	var text strings.Builder
	for _, kv := range kvs {
		fmt.Fprintf(&text, "%q=%s ", kv.Key, kv.Value)
	}
	return text.String()
}

func (s *span) expect(what, start, end, got, want string) {
	s.spanned.check(got == want, func() string {
		return fmt.Sprintf("%s [%q, %q)\n got %.600s\nwant %.600s", what, start, end, got, want)
	})
}

func (s *span) scan(ctx context.Context, start, end string) {
	reverse, want := s.random.IntN(2) == 0, s.keys.span(start, end)
	if reverse {
		slices.Reverse(want)
	}
	got, err := s.client.scanAll(ctx, start, end, reverse, s.random.Uint32N(6))
	s.expect(fmt.Sprint("scan, reverse ", reverse), start, end, fmt.Sprint(err, pairs(got)), fmt.Sprint(nil, pairs(want)))
}

// get reads a group key by key, since a cache that scans do not use could outlive a range delete.
func (s *span) get(ctx context.Context, _, _ string) {
	group, req := spanGroup(s.owner, s.random.IntN(spanGroups)), read()
	for _, suffix := range spanSuffixes {
		req.Batch.ThenOps = append(req.Batch.ThenOps, get(group+suffix))
	}
	var got []*api.KeyValue
	for _, result := range s.client.settle(ctx, req).GetResult().GetResults() {
		got = append(got, result.Kvs...)
	}
	s.expect("gets", group, group+"\xff\x00", pairs(got), pairs(s.keys.span(group, group+"\xff\x00")))
}

func (s *span) count(ctx context.Context, start, end string) {
	var count int64
	for from := start; from != ""; {
		op := scan(from, end, false, 1)
		op.GetScan().Count = true
		resp := s.client.settle(ctx, read(op))
		from = ""
		for _, result := range resp.GetResult().GetResults() {
			count, from = count+result.Number, string(result.CountResume)
		}
	}
	s.expect("count", start, end, fmt.Sprint(count), fmt.Sprint(len(s.keys.span(start, end))))
}

func (s *span) etcdRange(ctx context.Context, start, end string) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	req := &pb.RangeRequest{Key: []byte(start), RangeEnd: []byte(end), Limit: 1 + s.random.Int64N(12),
		SortOrder: pick(s.random, pb.RangeRequest_NONE, pb.RangeRequest_DESCEND)}
	resp, err := s.client.at(anyNode()).etcdRange(ctx, req, s.random.IntN(2) == 0)
	if err != nil {
		return
	}
	want := s.keys.span(start, end)
	if req.SortOrder == pb.RangeRequest_DESCEND {
		slices.Reverse(want)
	}
	var got []*api.KeyValue
	for _, kv := range resp.Kvs {
		got = append(got, &api.KeyValue{Key: kv.Key, Value: kv.Value})
	}
	limit := int(req.Limit)
	s.expect("etcd's "+req.String(), start, end, fmt.Sprint(resp.Count, resp.More, pairs(got)), fmt.Sprint(len(want), len(want) > limit, pairs(want[:min(limit, len(want))])))
}

func (s *span) delete(ctx context.Context, start, end string) {
	var got []*api.KeyValue
	var count int64
	for from := start; from != ""; {
		op := deleteRange(from, end)
		op.GetDeleteRange().ReturnPrevious = true
		at, req := now(), s.client.write(batch(op))
		resp := s.client.settle(ctx, req)
		s.deletes = append(s.deletes, exchange{at, req, resp})
		from = ""
		for _, result := range resp.GetResult().GetResults() {
			got, count, from = append(got, result.Kvs...), count+result.Number, string(result.Resume)
		}
	}
	want := s.keys.span(start, end)
	s.expect("delete", start, end, fmt.Sprint(count, pairs(got)), fmt.Sprint(len(want), pairs(want)))
	for _, kv := range want {
		delete(s.keys, string(kv.Key))
	}
}

func (s *span) repeat(ctx context.Context, _, _ string) { s.repeatOne(ctx, s.random, s.deletes) }
