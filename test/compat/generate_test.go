package compat

import (
	"fmt"
	"math"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// groups are in several of the lab's ranges, with two in one. With the keys that
// are groups of their own they fill the space from "central/" on.
var groups = []string{"central/{00007500}", "central/{00007501}", "central/{00014000}", "east/{00000001}", "west/{00022000}"}

// generator makes random requests, valid or not, in terms of etcd's revisions.
// It leaves out only what leasekeeper says that it refuses.
type generator struct {
	*rand.Rand
	// group is that of the request being made.
	group string
	// revisions are those that each group has been seen to have.
	revisions *revisionMap
}

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

func (g *generator) key() []byte {
	if g.oneIn(300) {
		return nil
	}
	// More than 12 keys, past which Go's sort is no longer stable.
	return fmt.Appendf(nil, "%s%s%s", g.group, pick(g, "", "a", "b", "c", "d", "\xff"), pick(g, "", "", "\x00", "z"))
}

func (g *generator) value() []byte { return []byte(pick(g, "", "1", "2", "10", "x\x00y")) }

// span stays in the group, and may be one key, empty or reversed.
func (g *generator) span() (key, end []byte) {
	switch g.IntN(4) {
	case 0:
		return []byte(g.group), []byte(g.group[:len(g.group)-1] + "~")
	case 1:
		return g.key(), g.key()
	}
	return g.key(), nil
}

func (g *generator) wideSpan() (key, end []byte) {
	bounds := []string{"central/", "central/{00007501}b", "central/{00009000}", "d", "east/{00000001}c", "west/", "x"}
	return []byte(pick(g, bounds...)), []byte(pick(g, append(bounds, "\x00")...))
}

func (g *generator) revision() int64 {
	known := g.revisions.seen[g.group]
	if len(known) == 0 || g.oneIn(5) {
		return pick[int64](g, 0, 0, -1, math.MaxInt64)
	}
	return known[len(known)-1-g.IntN(min(len(known), 12))].theirs
}

func (g *generator) rangeRequest(wide bool) *pb.RangeRequest {
	r := &pb.RangeRequest{KeysOnly: g.oneIn(4), CountOnly: g.oneIn(8), Serializable: g.oneIn(4), Limit: pick[int64](g, 0, 0, 0, 1, 2, 5, 14, -1, math.MaxInt64)}
	r.Key, r.RangeEnd = g.span()
	r.SortOrder, r.SortTarget = pb.RangeRequest_SortOrder(g.IntN(3)), pb.RangeRequest_SortTarget(max(g.IntN(7)-2, 0))
	if g.oneIn(200) {
		r.SortOrder = 7
	}
	if wide { // so without revisions, which have no order across groups
		r.Key, r.RangeEnd = g.wideSpan()
		r.SortTarget = pick(g, pb.RangeRequest_KEY, pb.RangeRequest_KEY, pb.RangeRequest_VALUE, pb.RangeRequest_VERSION)
		return r
	}
	for _, filter := range []*int64{&r.MinModRevision, &r.MaxModRevision, &r.MinCreateRevision, &r.MaxCreateRevision} {
		if g.oneIn(8) {
			*filter = g.revision()
		}
	}
	return r
}

func (g *generator) put() *pb.PutRequest {
	r := &pb.PutRequest{Key: g.key(), PrevKv: g.oneIn(2), IgnoreValue: g.oneIn(12), IgnoreLease: g.oneIn(12)}
	if !r.IgnoreValue || g.oneIn(10) {
		r.Value = g.value()
	}
	if r.IgnoreLease && g.oneIn(10) {
		r.Lease = 1
	}
	return r
}

func (g *generator) deleteRange(wide bool) *pb.DeleteRangeRequest {
	r := &pb.DeleteRangeRequest{Key: g.key(), PrevKv: g.oneIn(2)}
	if wide {
		r.Key, r.RangeEnd = g.wideSpan()
	} else if g.oneIn(6) {
		r.Key, r.RangeEnd = g.span()
	}
	return r
}

func (g *generator) compare() *pb.Compare {
	c := &pb.Compare{Result: pb.Compare_CompareResult(g.IntN(4))}
	c.Key, c.RangeEnd = g.span()
	switch c.Target = pb.Compare_CompareTarget(g.IntN(5)); c.Target {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: g.Int64N(5) - 1}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.revision()}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.revision()}
	case pb.Compare_VALUE:
		c.TargetUnion = &pb.Compare_Value{Value: g.value()}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: g.Int64N(3) - 1}
	}
	if g.oneIn(15) { // a target that is unknown, or not the constant's
		c.Target = pb.Compare_CompareTarget(g.IntN(6))
	}
	if g.oneIn(30) {
		c.Result = 9
	}
	return c
}

func (g *generator) txn(depth int) *pb.TxnRequest {
	r := new(pb.TxnRequest)
	for range g.IntN(3) {
		r.Compare = append(r.Compare, g.compare())
	}
	for _, branch := range []*[]*pb.RequestOp{&r.Success, &r.Failure} {
		for range g.IntN(4) {
			*branch = append(*branch, g.op(depth+1))
		}
	}
	if g.oneIn(100) { // either side of the limit on operations
		for range 120 + g.IntN(10) {
			r.Compare = append(r.Compare, &pb.Compare{Key: []byte(g.group)})
		}
	}
	return r
}

// op makes a call at depth 0, and an operation of a transaction below that.
func (g *generator) op(depth int) *pb.RequestOp {
	if depth == 0 {
		g.group = pick(g, groups...)
	}
	op := new(pb.RequestOp)
	switch n := g.IntN(20); {
	case depth > 0 && g.oneIn(400):
	case depth == 0 && g.oneIn(20):
		op.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(pick(g, "central/x", "d", "e", "west/", "y")), Value: g.value()}}
	case n < 6:
		op.Request = &pb.RequestOp_RequestRange{RequestRange: g.rangeRequest(depth == 0 && g.oneIn(4))}
	case n < 12:
		op.Request = &pb.RequestOp_RequestPut{RequestPut: g.put()}
	case n < 14:
		op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.deleteRange(depth == 0 && g.oneIn(20))}
	case depth == 0 || depth < 3 && n < 18:
		op.Request = &pb.RequestOp_RequestTxn{RequestTxn: g.txn(depth)}
	default:
		op.Request = &pb.RequestOp_RequestPut{RequestPut: g.put()}
	}
	return op
}
