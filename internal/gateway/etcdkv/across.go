package etcdkv

import (
	"cmp"
	"context"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// txnAcrossGroups runs a Txn whose keys are in several key groups. Revisions are comparable only
// within a group, so each operation's response has that of its own.
func (s *service) txnAcrossGroups(ctx context.Context, r *pb.TxnRequest, divided *batch.Divided) (*pb.TxnResponse, error) {
	if _, set := ctx.Deadline(); !set {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, router.DefaultTimeout)
		defer cancel()
	}
	// A transaction that fails gives only one group's revision, and a read after it could be past a later write.
	compared, err := s.getEach(ctx, comparedKeys(r))
	if err != nil {
		return nil, err
	}
	joined := divided.Run(func(t *api.Transaction) *api.Response {
		resp, err := s.backend.Do(ctx, &api.Request{Batch: router.Transacting(t)})
		if err != nil {
			return &api.Response{Error: &api.Error{Code: api.Code_CODE_OUTCOME_UNKNOWN, Message: err.Error()}}
		}
		return resp
	})
	if joined.Error != nil {
		return nil, failure(joined.Error)
	}
	resp, requests := &pb.TxnResponse{Header: s.header(earliest(joined.Revision, horizonOf(compared).revision)), Succeeded: joined.Result.Succeeded}, r.Failure
	if resp.Succeeded {
		requests = r.Success
	}
	var written int64
	readers := map[*api.PartResult]*txnReader{}
	for i, part := range joined.Parts {
		if readers[part] == nil {
			readers[part] = &txnReader{header: &pb.ResponseHeader{Revision: part.Revision}}
		}
		resp.Header.Revision = earliest(resp.Header.Revision, part.Revision)
		one := readers[part].txn(&pb.TxnRequest{Success: requests[i : i+1]}, &api.BatchResult{Succeeded: true, Results: joined.Result.Results[i : i+1]})
		resp.Responses = append(resp.Responses, one.Responses...)
		if changedKeys(one) {
			written = earliest(written, part.Revision)
		}
	}
	// Clients take the header of a write for its keys' new revision.
	resp.Header.Revision = cmp.Or(written, resp.Header.Revision)
	return resp, nil
}

// comparedKeys returns one key of each group that r compares.
func comparedKeys(r *pb.TxnRequest) [][]byte {
	byGroup := map[string][]byte{}
	for _, c := range r.Compare {
		byGroup[string(keys.Group(c.Key))] = c.Key
	}
	return slices.Collect(maps.Values(byGroup))
}

func changedKeys(txn *pb.TxnResponse) bool {
	return slices.ContainsFunc(txn.GetResponses(), func(r *pb.ResponseOp) bool {
		return r.GetResponsePut() != nil || r.GetResponseDeleteRange().GetDeleted() > 0 || changedKeys(r.GetResponseTxn())
	})
}
