package etcdkv

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"tallybrook.example/leasekeeper/api"
)

func keyValues(kvs []*api.KeyValue) []*mvccpb.KeyValue {
	list, values := make([]*mvccpb.KeyValue, len(kvs)), make([]mvccpb.KeyValue, len(kvs))
	for i, kv := range kvs {
		v := &values[i]
		v.Key, v.Value, v.CreateRevision, v.ModRevision, v.Version = kv.Key, kv.Value, kv.CreateRevision, kv.ModRevision, kv.Version
		list[i] = v
	}
	return list
}

// rangeResponse takes the result of rangeOp, or in a transaction of txnRangeOp, which must have all that r needs.
func rangeResponse(r *pb.RangeRequest, result *api.OpResult, header *pb.ResponseHeader, inTxn bool) *pb.RangeResponse {
	chosen := newSelection(r)
	chosen.sorted = inTxn && chosen.discards()
	chosen.count = max(result.Number, int64(len(result.Kvs))) // a Get does not count
	chosen.add(result.Kvs)
	return chosen.response(header)
}

func putResponse(result *api.OpResult, header *pb.ResponseHeader) *pb.PutResponse {
	if result.Batch != nil { // see putOp
		result = result.Batch.Results[0]
	}
	resp := &pb.PutResponse{Header: header}
	if len(result.Kvs) > 0 {
		resp.PrevKv = keyValues(result.Kvs)[0]
	}
	return resp
}

func deleteResponse(result *api.OpResult, header *pb.ResponseHeader) *pb.DeleteRangeResponse {
	return &pb.DeleteRangeResponse{Header: header, Deleted: result.Number, PrevKvs: keyValues(result.Kvs)}
}

func txnResponse(r *pb.TxnRequest, result *api.BatchResult, revision int64) *pb.TxnResponse {
	t := txnReader{header: &pb.ResponseHeader{Revision: revision}}
	return t.txn(r, result)
}

// txnReader turns a batch's results into responses, in the order that they ran.
type txnReader struct {
	header  *pb.ResponseHeader
	changed bool
}

// change notes a write. The responses before the first one saw the revision before.
func (t *txnReader) change() {
	if !t.changed {
		before := t.header
		t.header, t.changed = &pb.ResponseHeader{Revision: before.Revision}, true
		before.Revision--
	}
}

func (t *txnReader) txn(r *pb.TxnRequest, result *api.BatchResult) *pb.TxnResponse {
	requests := r.Failure
	if result.Succeeded {
		requests = r.Success
	}
	resp := &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: result.Succeeded, Responses: make([]*pb.ResponseOp, len(requests))}
	for i, request := range requests {
		op, got := new(pb.ResponseOp), result.Results[i]
		switch r := request.Request.(type) {
		case *pb.RequestOp_RequestRange:
			op.Response = &pb.ResponseOp_ResponseRange{ResponseRange: rangeResponse(r.RequestRange, got, t.header, true)}
		case *pb.RequestOp_RequestPut:
			t.change()
			op.Response = &pb.ResponseOp_ResponsePut{ResponsePut: putResponse(got, t.header)}
		case *pb.RequestOp_RequestDeleteRange:
			if got.Number > 0 {
				t.change()
			}
			op.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: deleteResponse(got, t.header)}
		case *pb.RequestOp_RequestTxn:
			op.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: t.txn(r.RequestTxn, got.Batch)}
		}
		resp.Responses[i] = op
	}
	return resp
}
