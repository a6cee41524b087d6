package etcdkv

import (
	"bytes"
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// spanOf takes a range_end that is set. A single zero byte means no upper bound.
func spanOf(key, end []byte) keys.Span {
	if bytes.Equal(end, []byte{0}) {
		end = nil
	}
	return keys.Span{Start: key, End: end}
}

func nested(b *api.Batch) *api.Op { return &api.Op{Op: &api.Op_Batch{Batch: b}} }

func scanOp(scan *api.Scan) *api.Op { return &api.Op{Op: &api.Op_Scan{Scan: scan}} }

func rangeOp(r *pb.RangeRequest) *api.Op {
	if len(r.RangeEnd) == 0 {
		return &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: r.Key}}}
	}
	chosen := newSelection(r)
	return scanOp(chosen.scan(chosen.span()))
}

// txnRangeOp leaves filtering and sorting to the holder, since a transaction has only one answer of 4 MB.
func txnRangeOp(r *pb.RangeRequest) *api.Op {
	chosen := newSelection(r)
	if len(r.RangeEnd) == 0 || !chosen.discards() {
		return rangeOp(r)
	}
	scan := chosen.scanAtOnce(chosen.span())
	scan.KeysOnly = r.KeysOnly
	return scanOp(scan)
}

func putOp(r *pb.PutRequest) (*api.Op, error) {
	if r.Lease != 0 {
		return nil, errKeyLease
	}
	put := func(value []byte, keep bool) *api.Op {
		return &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: r.Key, Value: value, KeepValue: keep, ReturnPrevious: r.PrevKv}}}
	}
	if !r.IgnoreLease || r.IgnoreValue {
		return put(r.Value, r.IgnoreValue), nil
	}
	// No key has a lease to keep, but the key must exist. If it does not, keeping
	// its value undoes the batch with the right error.
	return nested(&api.Batch{
		Conditions: []*api.Condition{{Key: r.Key, Target: api.Target_TARGET_VERSION, Comparison: api.Comparison_COMPARISON_GREATER}},
		ThenOps:    []*api.Op{put(r.Value, false)},
		ElseOps:    []*api.Op{put(nil, true)},
	}), nil
}

func deleteOp(r *pb.DeleteRangeRequest) *api.Op {
	if len(r.RangeEnd) == 0 {
		return &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: r.Key, ReturnPrevious: r.PrevKv}}}
	}
	return deleteSpanOp(spanOf(r.Key, r.RangeEnd), r.PrevKv)
}

func deleteSpanOp(span keys.Span, previous bool) *api.Op {
	return &api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: span.Start, End: span.End, ReturnPrevious: previous}}}
}

// txnBatch has one operation for each of r's, in the same place. As in etcd, the
// compares of nested transactions do not see the writes before them.
func txnBatch(r *pb.TxnRequest) (b *api.Batch, err error) {
	b = &api.Batch{Conditions: make([]*api.Condition, len(r.Compare)), ConditionsFirst: true}
	for i, c := range r.Compare {
		if b.Conditions[i], err = condition(c); err != nil {
			return nil, err
		}
	}
	if b.ThenOps, err = branchOps(r.Success); err != nil {
		return nil, err
	}
	b.ElseOps, err = branchOps(r.Failure)
	return b, err
}

func branchOps(requests []*pb.RequestOp) ([]*api.Op, error) {
	ops := make([]*api.Op, len(requests))
	for i, request := range requests {
		var err error
		switch r := request.Request.(type) {
		case *pb.RequestOp_RequestRange:
			// Only here does etcd take a revision below -1 to be compacted, and not the latest.
			if revision := r.RequestRange.Revision; revision > 0 || revision < -1 {
				return nil, errOldRevision
			}
			ops[i] = txnRangeOp(r.RequestRange)
		case *pb.RequestOp_RequestPut:
			ops[i], err = putOp(r.RequestPut)
		case *pb.RequestOp_RequestDeleteRange:
			ops[i] = deleteOp(r.RequestDeleteRange)
		case *pb.RequestOp_RequestTxn:
			var inner *api.Batch
			inner, err = txnBatch(r.RequestTxn)
			ops[i] = nested(inner)
		}
		if err != nil {
			return nil, err
		}
	}
	return ops, nil
}

var comparisons = map[pb.Compare_CompareResult]api.Comparison{
	pb.Compare_EQUAL:     api.Comparison_COMPARISON_EQUAL,
	pb.Compare_NOT_EQUAL: api.Comparison_COMPARISON_NOT_EQUAL,
	pb.Compare_LESS:      api.Comparison_COMPARISON_LESS,
	pb.Compare_GREATER:   api.Comparison_COMPARISON_GREATER,
}

func condition(c *pb.Compare) (*api.Condition, error) {
	if len(c.RangeEnd) > 0 && len(spanOf(c.Key, c.RangeEnd).End) == 0 {
		// A condition cannot say this: without an end, it is about one key.
		return nil, errUnbounded
	}
	comparison, known := comparisons[c.Result]
	cond := &api.Condition{Key: c.Key, End: c.RangeEnd, Comparison: comparison}
	switch {
	case !known && c.Target == pb.Compare_VALUE:
		// etcd passes a comparison that it does not know, if there is a value.
		cond.Comparison = api.Comparison_COMPARISON_GREATER
	case !known:
		decide(cond, true)
	case c.Target == pb.Compare_VALUE:
		cond.Target, cond.Value = api.Target_TARGET_VALUE, c.GetValue()
	case c.Target == pb.Compare_VERSION:
		cond.Number = c.GetVersion()
	case c.Target == pb.Compare_CREATE:
		cond.Target, cond.Number = api.Target_TARGET_CREATE_REVISION, c.GetCreateRevision()
	case c.Target == pb.Compare_MOD:
		cond.Target, cond.Number = api.Target_TARGET_MOD_REVISION, c.GetModRevision()
	case c.Target == pb.Compare_LEASE:
		// Every key's lease is 0.
		decide(cond, batch.Holds(comparison, cmp.Compare(0, c.GetLease())))
	default:
		// etcd takes a target that it does not know to be equal.
		decide(cond, batch.Holds(comparison, 0))
	}
	return cond, nil
}

// decide makes a condition on versions always or never hold. It keeps its keys,
// which route the batch.
func decide(cond *api.Condition, holds bool) {
	cond.Number, cond.Comparison = -1, api.Comparison_COMPARISON_EQUAL
	if holds {
		cond.Comparison = api.Comparison_COMPARISON_NOT_EQUAL
	}
}
