package etcdkv

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func numbered(format string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf(format, i))
	}
	return names
}

// rewrite is put for a key that exists.
func (c *fakeCluster) rewrite(key string) {
	c.revision++
	r := c.records[key]
	r.ModRevision, r.Version = c.revision, r.Version+1
	c.records[key] = r
}

func TestNoLimitChangesTheOrder(t *testing.T) {
	_, s := newFake(nil, "a", "b", "c")
	for _, limit := range []int64{3, math.MaxInt32 - 2, math.MaxInt32 - 1, math.MaxInt32, math.MaxUint32 - 1, math.MaxUint32, math.MaxInt64} {
		for order, want := range map[pb.RangeRequest_SortOrder]string{pb.RangeRequest_NONE: "abc of 3", pb.RangeRequest_ASCEND: "abc of 3", pb.RangeRequest_DESCEND: "cba of 3"} {
			resp, err := s.Range(t.Context(), &pb.RangeRequest{Key: first, RangeEnd: noEnd, Limit: limit, SortOrder: order})
			if names(resp) != want {
				t.Errorf("limit %d and order %v gave %s, want %s: %v", limit, order, names(resp), want, err)
			}
		}
	}
}

func TestKeysPastTheLimitMayBeRewritten(t *testing.T) {
	value := make([]byte, batch.MaxValueBytes) // three to a page
	for _, test := range []struct {
		order     pb.RangeRequest_SortOrder
		limit     int64
		hot, want string
	}{
		{pb.RangeRequest_DESCEND, 1, "e", "l of 12"},
		{pb.RangeRequest_DESCEND, 4, "f", "lkji of 12"},
		{pb.RangeRequest_DESCEND, 8, "a", "lkjihgfe of 12"},
		{pb.RangeRequest_ASCEND, 4, "f", "abcd of 12"},
	} {
		for _, edges := range [][]string{nil, {"g"}, {"b", "g", "l"}} {
			for _, listed := range [][]string{nil, edges} {
				c, s := newFake(value, "a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l")
				c.edges, c.listed = edges, listed
				c.before = func(int) api.Code { c.rewrite(test.hot); return 0 }
				resp, err := s.Range(t.Context(), &pb.RangeRequest{Key: first, RangeEnd: noEnd, Limit: test.limit, SortOrder: test.order})
				if names(resp) != test.want || !resp.More {
					t.Errorf("%+v with edges %q, and %q listed: got %s and %v", test, edges, listed, names(resp), err)
				}
			}
		}
	}
}

func TestARewrittenKeyIsNeverShownBesideOlderOnes(t *testing.T) {
	for order, want := range map[pb.RangeRequest_SortOrder]string{pb.RangeRequest_ASCEND: "abcd of 7", pb.RangeRequest_DESCEND: "gfed of 7"} {
		for _, rewritten := range [][]string{{"d"}, {"a", "d", "g"}} {
			c, s := newFake(make([]byte, batch.MaxValueBytes), "a", "b", "c", "d", "e", "f", "g")
			c.before = func(int) api.Code {
				for _, key := range rewritten {
					c.rewrite(key)
				}
				return 0
			}
			resp, err := s.Range(t.Context(), &pb.RangeRequest{Key: first, RangeEnd: noEnd, Limit: 4, SortOrder: order})
			if err != nil || names(resp) != want || !resp.More || resp.Header.Revision != c.revision {
				t.Fatalf("%v gave %s and %v", order, names(resp), err)
			}
			for _, kv := range resp.Kvs {
				if latest := c.records[string(kv.Key)]; kv.Version != latest.Version {
					t.Errorf("%v shows %s at version %d, and it has %d", order, kv.Key, kv.Version, latest.Version)
				}
			}
		}
	}
}

func TestDeleteRemovesNoMoreThanItCanReturn(t *testing.T) {
	value, queue := make([]byte, batch.MaxValueBytes), numbered("m%02d", 55)
	for name, test := range map[string]struct {
		added string
		want  codes.Code
	}{
		"producers append": {"z%02d", codes.OK},
		"producers insert": {"m10-%02d", codes.OK},
	} {
		c, s := newFake(value, queue...)
		c.edges = []string{"m30", "z05", "z10", "z15"}
		c.listed = c.edges
		added := numbered(test.added, 25)
		c.before = func(int) api.Code {
			if _, unbegun := c.records[queue[0]]; !unbegun {
				for _, key := range added {
					c.put(key, value)
				}
				added = nil
			}
			return 0
		}
		resp, err := s.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: first, RangeEnd: noEnd, PrevKv: true})
		gone := 55 + 25 - len(c.records)
		if status.Code(err) != test.want || gone*len(value) > rpc.MaxMessage || proto.Size(resp) > rpc.MaxMessage {
			t.Fatalf("%s: %d keys are gone, and the answer has %d bytes: %v", name, gone, proto.Size(resp), err)
		}
		if err != nil {
			continue
		}
		var returned []string
		for _, kv := range resp.PrevKvs {
			returned = append(returned, string(kv.Key))
		}
		if len(returned) != gone || int(resp.Deleted) != gone || !slices.IsSorted(returned) || slices.ContainsFunc(queue, func(key string) bool { return !slices.Contains(returned, key) }) {
			t.Errorf("%s: %d keys are gone, and the answer counts %d and has %q", name, gone, resp.Deleted, returned)
		}
	}
}

func TestAHugeTxnIsRefusedBeforeItsWritesAreCompared(t *testing.T) {
	// The puts are all of one key, which the comparison would be the first to find.
	inner := new(pb.TxnRequest)
	for range 32 {
		inner.Success = append(inner.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a")}}})
	}
	outer := &pb.TxnRequest{Failure: slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}}, 32)}
	if err := checkTxn(outer); !errors.Is(err, errTooManyOps) {
		t.Errorf("got %v", err)
	}
}
