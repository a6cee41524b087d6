package etcdkv

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestALargeRangeIsAnsweredWhileItsKeysAreRewritten(t *testing.T) {
	c, s := newFake(make([]byte, batch.MaxValueBytes), "a", "b", "c", "d", "e")
	c.before = func(int) api.Code { c.rewrite("e"); return 0 }
	resp, err := s.Range(t.Context(), &pb.RangeRequest{Key: first, RangeEnd: noEnd})
	if !errors.Is(err, errChanged) && names(resp) != "abcde of 5" {
		t.Errorf("got %s and %v", names(resp), err)
	}
	known.Failure(t, "etcd-busy-large-range", err)
}

func TestATxnSortsALargeGroupDownToOneKey(t *testing.T) {
	_, s := newFake(make([]byte, batch.MaxValueBytes), "{g}a", "{g}b", "{g}c", "{g}d", "{g}e")
	newest := &pb.RangeRequest{Key: []byte("{g}"), RangeEnd: []byte("{g~"), SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND, Limit: 1}
	resp, err := s.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: newest}}}})
	if status.Code(err) != codes.InvalidArgument && (err != nil || names(resp.Responses[0].GetResponseRange()) != "{g}e of 5") {
		t.Errorf("got %v", err)
	}
	known.Failure(t, "etcd-txn-sorts-large-group", err)
}
