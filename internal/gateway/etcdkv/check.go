package etcdkv

import (
	"cmp"
	"maps"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// etcd's default limits. The checks in this file come in etcd's order, so that a
// request with several faults gets the same error.
const (
	maxTxnOps       = 128
	maxRequestBytes = 3 << 19
)

func checkRange(r *pb.RangeRequest) error {
	_, order := pb.RangeRequest_SortOrder_name[int32(r.SortOrder)]
	_, target := pb.RangeRequest_SortTarget_name[int32(r.SortTarget)]
	switch {
	case len(r.Key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case !order || !target:
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

func checkPut(r *pb.PutRequest) error {
	switch {
	case len(r.Key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case r.IgnoreValue && len(r.Value) > 0:
		return rpctypes.ErrGRPCValueProvided
	case r.IgnoreLease && r.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	return nil
}

func checkDelete(r *pb.DeleteRangeRequest) error {
	if len(r.Key) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	return nil
}

func checkTxn(r *pb.TxnRequest) error {
	if err := checkNested(r, maxTxnOps); err != nil {
		return err
	}
	// writesOf holds each put against each delete, so their number must be bounded first.
	if countOps(r) > batch.MaxOps {
		return cmp.Or(checkTxnSize(r), errTooManyOps)
	}
	for _, branch := range [...][]*pb.RequestOp{r.Success, r.Failure} {
		if _, distinct := writesOf(branch); !distinct {
			return rpctypes.ErrGRPCDuplicateKey
		}
	}
	return checkTxnSize(r)
}

// countOps includes those of nested transactions. r may be nil.
func countOps(r *pb.TxnRequest) (n int) {
	for _, op := range slices.Concat(r.GetSuccess(), r.GetFailure()) {
		n += 1 + countOps(op.GetRequestTxn())
	}
	return n
}

func checkTxnSize(r *pb.TxnRequest) error {
	if onlyRanges(r.Success) && onlyRanges(r.Failure) {
		return nil // etcd does not log it, so its limit on size does not apply
	}
	return checkSize(&pb.InternalRaftRequest{Txn: r})
}

func onlyRanges(ops []*pb.RequestOp) bool {
	return !slices.ContainsFunc(ops, func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil })
}

// checkSize measures what etcd would log. The ID in its header takes 9 or 10 bytes,
// depending on the member.
func checkSize(entry *pb.InternalRaftRequest) error {
	entry.Header = &pb.RequestHeader{ID: math.MaxInt64}
	if proto.Size(entry) > maxRequestBytes {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	return nil
}

// checkNested charges each level its longest list, and leaves the rest of room to
// each transaction inside it.
func checkNested(r *pb.TxnRequest, room int) error {
	room -= max(len(r.Compare), len(r.Success), len(r.Failure))
	if room < 0 {
		return rpctypes.ErrGRPCTooManyOps
	}
	if slices.ContainsFunc(r.Compare, func(c *pb.Compare) bool { return len(c.Key) == 0 }) {
		return rpctypes.ErrGRPCEmptyKey
	}
	for _, op := range slices.Concat(r.Success, r.Failure) {
		err := rpctypes.ErrGRPCKeyNotFound // etcd's error for an empty operation
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			err = checkRange(op.RequestRange)
		case *pb.RequestOp_RequestPut:
			err = checkPut(op.RequestPut)
		case *pb.RequestOp_RequestDeleteRange:
			err = checkDelete(op.RequestDeleteRange)
		case *pb.RequestOp_RequestTxn:
			err = checkNested(op.RequestTxn, room)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writes is what one branch may write, through any transactions inside it.
type writes struct {
	puts    map[string]bool
	deletes []keys.Span
}

func (w writes) touch(key string) bool {
	return w.puts[key] || slices.ContainsFunc(w.deletes, func(s keys.Span) bool { return s.Contains([]byte(key)) })
}

// writesOf reports whether no put in ops meets another write of its key. As in
// etcd, a nested put is not held against a delete in a later nested transaction.
func writesOf(ops []*pb.RequestOp) (w writes, distinct bool) {
	w.puts = map[string]bool{}
	for _, op := range ops {
		if del := op.GetRequestDeleteRange(); del != nil {
			span := keys.Span{Start: del.Key, End: del.RangeEnd}
			if len(span.End) == 0 {
				span.End = keys.Next(del.Key)
			}
			w.deletes = append(w.deletes, span)
		}
	}
	for _, op := range ops {
		if txn := op.GetRequestTxn(); txn != nil && !w.addNested(txn) {
			return w, false
		}
	}
	for _, op := range ops {
		if put := op.GetRequestPut(); put != nil {
			if w.touch(string(put.Key)) {
				return w, false
			}
			w.puts[string(put.Key)] = true
		}
	}
	return w, true
}

// addNested does not hold txn's two branches against each other, as only one runs.
func (w *writes) addNested(txn *pb.TxnRequest) (distinct bool) {
	var branches [2]writes
	for i, ops := range [...][]*pb.RequestOp{txn.Success, txn.Failure} {
		if branches[i], distinct = writesOf(ops); !distinct {
			return false
		}
		for key := range branches[i].puts {
			if w.touch(key) {
				return false
			}
		}
	}
	for _, branch := range branches {
		maps.Copy(w.puts, branch.puts)
		w.deletes = append(w.deletes, branch.deletes...)
	}
	return true
}
