package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/api"
)

// probeLimits tries both sides of each limit in docs/operations.md that one request can reach.
func (r *run) probeLimits(ctx context.Context) {
	const g, ok, invalid = "east/{limits}", api.Code_CODE_UNSPECIFIED, api.Code_CODE_INVALID
	text := func(n int) string { return strings.Repeat("x", n) }
	write := func(ops ...*api.Op) *api.Request { return r.client.write(batch(ops...)) }
	conditions := func(n int) *api.Request {
		return r.client.write(&api.Batch{Conditions: slices.Repeat([]*api.Condition{{Key: []byte(g)}}, n), ThenOps: []*api.Op{get(g)}})
	}
	nested := func(depth int) *api.Request {
		op := put(g+"deep", "")
		for range depth {
			op = nest(batch(op))
		}
		return write(op)
	}
	spliced := func(n int, s *api.Splice, inKey bool) *api.Request {
		op, splices := put(g+"s", "v"), slices.Repeat([]*api.Splice{s}, n)
		if inKey {
			op.GetPut().KeySplices = splices
		} else {
			op.GetPut().ValueSplices = splices
		}
		return write(add(g+"n", 1), op)
	}
	aged := func(age time.Duration) *api.Request {
		req := write(add(g+"n", 1))
		req.Id.UnixMilli -= age.Milliseconds()
		return req
	}
	shortNonce, system := write(put(g, "")), write(put("x", ""))
	shortNonce.Id.Nonce, system.Space = []byte("short"), api.Space_SPACE_SYSTEM
	contents := func() string {
		op := scan(g, after(g), false, 0)
		op.GetScan().KeysOnly = true
		return r.client.settle(ctx, read(op)).GetResult().String()
	}
	try := func(name string, req *api.Request, want api.Code) {
		before := contents()
		resp := r.client.settle(ctx, req)
		r.limits.check(resp.GetError().GetCode() == want && (want == ok || contents() == before), func() string {
			return fmt.Sprintf("%s: want %v and, if refused, no change; got %v", name, want, resp.Error)
		})
	}
	try("key of 4 KiB", write(put(g+text(4096-len(g)), "")), ok)
	try("key past 4 KiB", write(put(g, ""), put(g+text(4097-len(g)), "")), invalid)
	try("empty key", write(put("", "")), invalid)
	try("value of 1 MiB", write(put(g+"big", text(1<<20))), ok)
	try("value past 1 MiB", write(put(g+"big", text(1<<20+1))), invalid)
	try("batch past 2 MiB", write(put(g+"a", text(1<<20)), put(g+"b", text(1<<20)), put(g+"c", "x")), invalid)
	try("two groups", write(put(g, ""), put("east/{other}", "")), invalid)
	try("two keys with no group", write(put("a", ""), put("b", "")), invalid)
	try("a span that leaves its group", write(put(g, ""), deleteRange(g, "east/~")), invalid)
	try("a second group in the branch not taken", r.client.write(&api.Batch{ThenOps: []*api.Op{put(g, "")}, ElseOps: []*api.Op{get("z")}}), invalid)
	try("1,024 operations", write(slices.Repeat([]*api.Op{add(g+"n", 1)}, 1024)...), ok)
	try("1,025 operations", write(slices.Repeat([]*api.Op{add(g+"n", 1)}, 1025)...), invalid)
	try("1,024 conditions", conditions(1024), ok)
	try("1,025 conditions", conditions(1025), invalid)
	try("nested 127 deep", nested(127), ok)
	try("nested 129 deep", nested(129), invalid)
	try("8 splices of width 32", spliced(8, &api.Splice{Width: 32}, false), ok)
	try("9 splices", spliced(9, &api.Splice{}, false), invalid)
	try("width 33", spliced(1, &api.Splice{Width: 33}, false), invalid)
	try("a splice past the end", spliced(1, &api.Splice{Offset: 2}, false), invalid)
	try("a splice of no add", spliced(1, &api.Splice{Op: 1}, false), invalid)
	try("a splice inside the group", spliced(1, &api.Splice{Offset: 7}, true), invalid)
	try("a result of 3 MiB", write(add(g+"n", 1), get(g+"big"), get(g+"big"), get(g+"big")), ok)
	try("a result of 4 MiB", write(add(g+"n", 1), get(g+"big"), get(g+"big"), get(g+"big"), get(g+"big")), invalid)
	try("an operation of no kind", write(put(g, ""), &api.Op{}), invalid)
	try("an import", write(&api.Op{Op: &api.Op_Import{Import: &api.Import{Kvs: []*api.KeyValue{{Key: []byte(g), Version: 1, CreateRevision: 1, ModRevision: 1}}}}}), invalid)
	try("the system space", system, invalid)
	try("a short nonce", shortNonce, invalid)
	// Whatever becomes of an ID from the future, it must not age the IDs after it.
	r.client.attempt(ctx, anyNode(), routed, aged(-24*time.Hour), time.Second)
	try("an ID of 9 minutes ago", aged(9*time.Minute), ok)
	try("an ID of 11 minutes ago", aged(11*time.Minute), api.Code_CODE_ID_TOO_OLD)

	for i := range 10 {
		var ops []*api.Op
		for j := range 1000 {
			ops = append(ops, put(fmt.Sprint(g, "m", i, "-", j), ""))
		}
		r.client.settle(ctx, write(ops...))
	}
	try("deleting over 10,000 keys in a batch", write(add(g+"n", 1), deleteRange(g, after(g))), invalid)
	try("deleting 10,000", write(add(g+"n", 1), deleteRange(g+"m", g+"n")), ok)

	reused := write(add(g+"n", 5))
	try("a new ID", reused, ok)
	try("that ID on another batch", &api.Request{Id: reused.Id, Batch: batch(add(g+"n", 700))}, invalid)
	old := r.client.attempt(ctx, anyNode(), routed, aged(11*time.Minute), 10*time.Second)
	r.limits.check(old.GetError().GetCode() == api.Code_CODE_ID_TOO_OLD, func() string { return fmt.Sprint("Do answered an old ID with ", old) })

	// A repeat must return the first result even when that was large.
	large := write(add(g+"n", 1), get(g+"big"), deleteRange(g+"big", g+"bih"))
	first, again := r.client.settle(ctx, large), r.client.settle(ctx, large)
	r.firstResult.check(first.Result != nil && slices.Equal(valuesOf(first), valuesOf(again)), func() string {
		return fmt.Sprintf("a result of 1 MiB was repeated as %.300v", again)
	})

	before := contents()
	_, err := r.client.at(1).kv.Do(metadata.AppendToOutgoingContext(ctx, clusterHeader, "another"), write(add(g+"n", 1)))
	r.limits.check(err != nil && contents() == before, func() string { return "a write meant for another cluster was served" })
}
