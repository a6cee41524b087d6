package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func start(t *testing.T) (*cluster, *client.Client) {
	t.Parallel()
	c := newCluster()
	t.Cleanup(c.close)
	kv := c.dial()
	t.Cleanup(func() { _ = kv.Close() })
	return c, kv
}

func want[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func wantError(t *testing.T, err error, targets ...error) {
	t.Helper()
	for _, target := range targets {
		if !errors.Is(err, target) {
			t.Fatalf("got error %v, want %v", err, target)
		}
	}
}

func TestPutGetDelete(t *testing.T) {
	_, kv := start(t)
	ctx := t.Context()
	wantError(t, kv.Put(ctx, "k", []byte("v")), nil)
	want(t, "value", string(must(kv.Get(ctx, "k")).Value), "v")
	want(t, "existed", must(kv.Delete(ctx, "k")), true)
	want(t, "existed again", must(kv.Delete(ctx, "k")), false)
	_, err := kv.Get(ctx, "k")
	wantError(t, err, client.ErrNotFound)
}

func TestNestedConditionsSeeEarlierWritesUnlessTestedFirst(t *testing.T) {
	_, kv := start(t)
	inner := client.Batch{If: []client.Condition{client.Missing("{g}a")}, Then: []client.Op{client.Add("{g}n", 5)}}
	outer := client.Batch{Then: []client.Op{client.Put("{g}a", nil), client.Nested(inner)}, ConditionsFirst: true}
	want(t, "held at first", must(kv.Do(t.Context(), outer)).Ops[1].Batch.Succeeded, true)
	want(t, "held again", must(kv.Do(t.Context(), outer)).Ops[1].Batch.Succeeded, false)
	inOrder := client.Batch{Then: []client.Op{client.Delete("{g}a"), client.Nested(inner), client.Put("{g}a", nil), client.Nested(inner)}}
	want(t, "held after the put", must(kv.Do(t.Context(), inOrder)).Ops[3].Batch.Succeeded, false)
	want(t, "sum", string(must(kv.Get(t.Context(), "{g}n")).Value), "10")
}

func TestBatchErrors(t *testing.T) {
	_, kv := start(t)
	wantError(t, kv.Put(t.Context(), "{g}text", []byte("x")), nil)
	for name, tc := range map[string]struct {
		second client.Op
		err    error
		op     int
	}{
		"above the ceiling": {client.Add("{g}n", 5, client.AtMost(4)), client.ErrOutOfBounds, 1},
		"not an integer":    {client.Add("{g}text", 1), client.ErrNotInteger, 1},
		"two groups":        {client.Get("{h}"), client.ErrInvalid, 0},
		"zero Op":           {client.Op{}, client.ErrInvalid, 0},
		"negative splice":   {client.Put("{g}", nil, client.InKey(-1, 3, 0)), client.ErrInvalid, 0},
		"huge value":        {client.Put("{g}", make([]byte, batch.MaxValueBytes+1)), client.ErrInvalid, 0},
	} {
		_, err := kv.Do(t.Context(), client.Batch{Then: []client.Op{client.Put("{g}first", nil), tc.second}})
		wantError(t, err, tc.err)
		failure, _ := errors.AsType[*client.Error](err)
		want(t, name, failure.Op, tc.op)
	}
	_, err := kv.Get(t.Context(), "{g}first")
	wantError(t, err, client.ErrNotFound)
}

func keysOf(kvs []*client.KeyValue) string {
	var text strings.Builder
	for _, kv := range kvs {
		text.Write(kv.Key)
	}
	return text.String()
}

// The client learns these splits only from redirects.
func TestScanAndDeleteAcrossRanges(t *testing.T) {
	c, kv := start(t)
	ctx := t.Context()
	for _, key := range "abcdefg" {
		wantError(t, kv.Put(ctx, string(key), []byte("v")), nil)
	}
	c.split("c", 2)
	c.split("e", 3)
	c.split("e0", 4) // empty
	c.split("f", 5)
	for _, tc := range []struct {
		span       client.Span
		opts       client.ScanOptions
		pages, all string
	}{
		{client.Span{}, client.ScanOptions{Reverse: true}, "gfedcba|", "gfedcba"},
		{client.Span{}, client.ScanOptions{}, "abcdefg|", "abcdefg"},
		{client.Span{}, client.ScanOptions{MaxKeys: 3}, "abc|def|g|", "abc"},
		{client.Span{}, client.ScanOptions{MaxKeys: 2, Reverse: true}, "gf|ed|cb|a|", "gf"},
		{client.Span{}, client.ScanOptions{MaxBytes: 10}, "abcde|fg|", "abcde"},
		{client.Span{Start: "b", End: "f"}, client.ScanOptions{Reverse: true}, "edcb|", "edcb"},
		{client.Prefix("c"), client.ScanOptions{}, "c|", "c"},
	} {
		pages := ""
		for rest := &tc.span; rest != nil; {
			page := must(kv.Scan(ctx, *rest, tc.opts))
			pages, rest = pages+keysOf(page.KeyValues)+"|", page.Rest
		}
		want(t, fmt.Sprint("pages of ", tc), pages, tc.pages)
		var all []*client.KeyValue
		for found, err := range kv.All(ctx, tc.span, tc.opts) {
			all = append(all, must(found, err))
		}
		want(t, fmt.Sprint("all of ", tc), keysOf(all), tc.all)
	}
	want(t, "deleted", must(kv.DeleteRange(ctx, client.Span{Start: "b", End: "g"})), 5)
	want(t, "left", keysOf(must(kv.Scan(ctx, client.Span{}, client.ScanOptions{})).KeyValues), "ag")
}

func TestDialNeedsOneLiveAddress(t *testing.T) {
	c, _ := start(t)
	c.nodes[5].kill()
	_, err := client.Dial(t.Context(), []string{c.nodes[5].addr}, client.Options{})
	wantError(t, err, client.ErrUnavailable)
	kv := must(client.Dial(t.Context(), []string{c.nodes[5].addr, c.nodes[4].addr}, client.Options{}))
	wantError(t, kv.Close(), nil)
	wantError(t, kv.Put(t.Context(), "k", nil), client.ErrClosed, client.ErrUnavailable)
}

func TestDoRoutesForPlainGRPCClients(t *testing.T) {
	c, _ := start(t)
	c.moveReplicas("", 1, 2, 3)
	c.publish()
	add := &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Add{Add: &api.Add{Key: []byte("n"), Delta: 1}}}}}
	var sum int64
	for _, n := range c.nodes { // the holder, other replicas, and nodes with none
		resp := must(api.NewKVClient(must(c.conns.Conn(n.addr))).Do(t.Context(), &api.Request{Tag: 7, Batch: add}))
		sum++
		want(t, "error", resp.Error, nil)
		want(t, "sum", resp.Result.Results[0].Number, sum)
		want(t, "tag", resp.Tag, 7)
	}
}
