package etcdkv

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// unevenGroups has the group a at revision 61, and b at 2. The conditions of a transaction's first part fail.
type unevenGroups struct{ Backend }

func (unevenGroups) Do(_ context.Context, req *api.Request) (*api.Response, error) {
	if batch.TransactionOf(req.Batch) == nil {
		return &api.Response{Revision: map[string]int64{"a": 61, "b": 2}[string(req.Batch.ThenOps[0].GetGet().Key)]}, nil
	}
	failed := &api.TransactionResult{Parts: []*api.PartResult{{Result: new(api.BatchResult), Revision: 61}, {}}}
	return &api.Response{Revision: 61, Result: &api.BatchResult{Results: []*api.OpResult{{Transaction: failed}}}}, nil
}

func TestATxnThatChangesNothingHasARevisionThatSkipsNoEventOfAComparedKey(t *testing.T) {
	s := &service{backend: unevenGroups{}, writes: new(Interrupter)}
	resp, err := s.Txn(t.Context(), &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("a")}, {Key: []byte("b")}}})
	if resp.GetHeader().GetRevision() != 2 {
		t.Errorf("got %v and %v", resp, err)
	}
}
