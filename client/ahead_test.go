package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func namesOf(kvs []*client.KeyValue) (names []string) {
	for _, kv := range kvs {
		names = append(names, string(kv.Key))
	}
	return names
}

// The directory misses the last third of the splits, and some ranges are larger than a glance.
func TestReadingAheadGivesWhatOneRangeWould(t *testing.T) {
	c, kv := start(t)
	random := rand.New(rand.NewPCG(1, 2))
	var stored []string
	for i := range 300 {
		if key := fmt.Sprintf("%03d", i); random.IntN(4) == 0 {
			wantError(t, kv.Put(t.Context(), key, []byte(strings.Repeat("v", []int{1, 1, 1, 1, 1, 1, 1, 70 << 10}[random.IntN(8)]))), nil)
			stored = append(stored, key)
		}
	}
	for i, at := range random.Perm(299)[:150] {
		if c.split(fmt.Sprintf("%03d", at+1), 1); i == 100 {
			c.publish()
		}
	}
	for range 200 {
		first := random.IntN(100)
		span := client.Span{Start: fmt.Sprintf("%03d", first), End: []string{"", fmt.Sprintf("%03d", first+1+random.IntN(200))}[random.IntN(2)]}
		opts := client.ScanOptions{Reverse: random.IntN(2) == 0, MaxKeys: random.IntN(30), KeysOnly: random.IntN(2) == 0}
		expected := slices.DeleteFunc(slices.Clone(stored), func(key string) bool { return key < span.Start || span.End != "" && key >= span.End })
		if opts.Reverse {
			slices.Reverse(expected)
		}
		var got []string
		for rest := &span; rest != nil; {
			page := must(kv.Scan(t.Context(), *rest, opts))
			if n := len(page.KeyValues); opts.MaxKeys > 0 && (n > opts.MaxKeys || n < opts.MaxKeys && page.Rest != nil) {
				t.Fatalf("a page of %v with %+v has %d keys", *rest, opts, n)
			}
			got, rest = append(got, namesOf(page.KeyValues)...), page.Rest
		}
		want(t, fmt.Sprintf("%v with %+v", span, opts), fmt.Sprint(got), fmt.Sprint(expected))
	}
	want(t, "deleted", must(kv.DeleteRange(t.Context(), client.Span{Start: stored[1], End: stored[len(stored)-1]})), int64(len(stored)-2))
	want(t, "left", fmt.Sprint(namesOf(must(kv.Scan(t.Context(), client.Span{}, client.ScanOptions{})).KeyValues)), fmt.Sprint([]string{stored[0], stored[len(stored)-1]}))
}

func TestScansAndDeletesCrossManyRangesAtOnce(t *testing.T) {
	c, kv := start(t)
	wantError(t, kv.Put(t.Context(), "z", nil), nil)
	for i := range 100 {
		c.split(fmt.Sprintf("%03d", i), 1)
	}
	c.publish()
	var running, most atomic.Int32
	c.change(func() {
		c.nodes[1].intercept = func(_ *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
			most.Store(max(most.Load(), running.Add(1)))
			time.AfterFunc(50*time.Millisecond, func() {
				running.Add(-1)
				serve(done)
			})
		}
	})
	want(t, "the first key", keysOf(must(kv.Scan(t.Context(), client.Span{}, client.ScanOptions{MaxKeys: 1})).KeyValues), "z")
	want(t, "the scan had several ranges under way", most.Swap(0) > 2, true)
	want(t, "deleted", must(kv.DeleteRange(t.Context(), client.Span{})), 1)
	want(t, "the delete had several ranges under way", most.Load() > 2, true)
}
