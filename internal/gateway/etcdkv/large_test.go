package etcdkv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestALargeRangeIsAnsweredWhileItsKeysAreRewritten(t *testing.T) {
	for want, r := range map[string]*pb.RangeRequest{
		"abcdefghij of 10": {},
		"jihgfe of 10":     {SortOrder: pb.RangeRequest_DESCEND, Limit: 6},
		"fj of 10":         {SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND, Limit: 2},
		"fhi of 10":        {MinModRevision: 8, Limit: 3},
	} {
		for _, edges := range [][]string{nil, {"b"}, {"b", "j"}} {
			c, s := newFake(make([]byte, batch.MaxValueBytes), "a", "b", "c", "d", "e", "f", "g", "h", "i", "j")
			c.edges, c.listed = edges, edges
			c.before = func(int) api.Code { c.rewrite("f"); return 0 }
			r.Key, r.RangeEnd = first, noEnd
			if resp, err := s.snapshot(t.Context(), r); names(resp) != want || resp.More != (r.Limit > 0) {
				t.Errorf("with edges %q, got %s and %v, want %s", edges, names(resp), err, want)
			}
		}
	}
}

func TestABusyRangeIsBoundedByWhatItReturns(t *testing.T) {
	c, s := newFake(make([]byte, batch.MaxValueBytes), numbered("%02d", 90)...)
	c.before = func(int) api.Code { c.rewrite("05"); return 0 }
	r := &pb.RangeRequest{Key: first, RangeEnd: noEnd, SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND, Limit: 2}
	if resp, err := s.snapshot(t.Context(), r); names(resp) != "0589 of 90" {
		t.Errorf("got %s and %v", names(resp), err)
	}
	for _, r.Limit = range []int64{0, 61} {
		if _, err := s.snapshot(t.Context(), r); status.Code(err) != codes.InvalidArgument {
			t.Errorf("with a limit of %d, got %v", r.Limit, err)
		}
	}
}

func txnOf(r *pb.RangeRequest) *pb.TxnRequest {
	r.Key, r.RangeEnd = []byte("{g}"), []byte("{g~")
	return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: r}}}}
}

func TestATxnSortsALargeGroupDownToOneKey(t *testing.T) {
	c, s := newFake(make([]byte, batch.MaxValueBytes), "{g}a", "{g}b", "{g}c", "{g}d", "{g}e")
	for want, r := range map[string]*pb.RangeRequest{
		"{g}e of 5":                 {SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND, Limit: 1},
		"{g}b of 5":                 {MinCreateRevision: 2, MaxModRevision: 2},
		" of 5":                     {MinModRevision: 6},
		"{g}a{g}b{g}c{g}d{g}e of 5": {SortTarget: pb.RangeRequest_VALUE, KeysOnly: true},
	} {
		resp, err := s.Txn(t.Context(), txnOf(r))
		if err != nil {
			t.Fatalf("%v: %v", r, err)
		}
		if got := names(resp.Responses[0].GetResponseRange()); got != want {
			t.Errorf("%v: got %s, want %s", r, got, want)
		}
	}

	tooMuch := txnOf(&pb.RangeRequest{MinModRevision: 1})
	tooMuch.Success = append(tooMuch.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("{g}f")}}})
	if _, err := s.Txn(t.Context(), tooMuch); status.Code(err) != codes.InvalidArgument || len(c.records) != 5 {
		t.Errorf("one that returns 5 MiB got %v, and left %d keys", err, len(c.records))
	}
}

// The holder chooses for a Txn, and this node for a Range. Ties must fall alike too.
func TestATxnChoosesTheKeysThatARangeDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c, s := newFake(nil)
	for range 120 {
		if key := fmt.Sprint("{g}", random.IntN(60)); c.records[key].Exists() {
			c.rewrite(key)
		} else {
			c.put(key, fmt.Append(nil, random.IntN(4)))
		}
	}
	sometimes := func(most int64) int64 { return max(random.Int64N(3*most)-2*most, 0) }
	for range 2000 {
		r := &pb.RangeRequest{
			SortTarget: pb.RangeRequest_SortTarget(random.IntN(5)), SortOrder: pb.RangeRequest_SortOrder(random.IntN(3)),
			Limit: sometimes(60), KeysOnly: random.IntN(2) == 0, CountOnly: random.IntN(10) == 0,
			MinModRevision: sometimes(120), MaxModRevision: sometimes(120), MinCreateRevision: sometimes(60), MaxCreateRevision: sometimes(120),
		}
		txn, txnErr := s.Txn(t.Context(), txnOf(r))
		want, err := s.Range(t.Context(), r)
		if txnErr != nil || err != nil {
			t.Fatalf("%v: %v, and %v", r, txnErr, err)
		}
		if got := txn.Responses[0].GetResponseRange(); !proto.Equal(got, want) {
			t.Fatalf("%v: got %s, want %s", r, names(got), names(want))
		}
	}
}
