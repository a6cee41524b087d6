package etcdkv

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestADeleteThatMeetsItsDeadlineSaysThatItHasLostValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		c, s := newFake([]byte("job"), "a", "b", "c")
		c.edges = []string{"c"}
		c.before = func(int) api.Code {
			if c.records["a"].Exists() {
				return 0
			}
			<-ctx.Done()
			return api.Code_CODE_UNAVAILABLE
		}
		resp, err := s.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: first, RangeEnd: noEnd, PrevKv: true})
		if err == nil && len(c.records) > 0 {
			t.Errorf("the delete succeeded, and left %d keys", len(c.records))
		}
		var bug error
		if lost := 3 - len(c.records) - len(resp.GetPrevKvs()); lost != 0 {
			if bug = fmt.Errorf("%d values were deleted and not returned", lost); status.Code(err) != codes.DataLoss {
				t.Errorf("%v, and the call gave %v", bug, err)
			}
		}
		known.Limit(t, "deadline-loses-deleted-values", bug)
	})
}

func TestAWatchCanStartFromAListAcrossRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := newFake(nil, "a", "z")
		c.edges, c.listed = []string{"m"}, []string{"m"}
		for c.revision < lastRevision {
			c.rewrite("a")
		}
		list, err := s.Range(t.Context(), &pb.RangeRequest{Key: first, RangeEnd: noEnd})
		if err != nil {
			t.Fatal(err)
		}
		// Of the writes to "a", the history has only the last.
		call := quietRange{written: time.Minute, kept: time.Hour}.watch(t.Context(), &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: list.Header.Revision + 1})
		if call.ended != nil || len(call.responses) == 0 {
			t.Fatalf("the stream gave %v, and ended with %v", call.responses, call.ended)
		}
		var bug error
		if last := call.responses[len(call.responses)-1]; last.CompactRevision != 0 {
			bug = fmt.Errorf("a watch after the list's revision %d gave %v", list.Header.Revision, last)
		} else if last.Canceled {
			t.Errorf("the watch gave %v", last)
		}
		known.Failure(t, "watch-from-a-wide-list", bug)
	})
}

func TestAPutThatItsClientRepeatsAppliesOnceOnlyWithACompare(t *testing.T) {
	c, s := newFake(nil)
	for range 2 {
		if _, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("a"), Value: []byte("paid")}); err != nil {
			t.Fatal(err)
		}
	}
	var bug error
	if version := c.records["a"].Version; version != 1 {
		if bug = fmt.Errorf("the key has version %d", version); version != 2 {
			t.Error(bug)
		}
	}
	missing := &pb.Compare{Key: []byte("b"), Target: pb.Compare_VERSION, TargetUnion: new(pb.Compare_Version)}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: missing.Key}}}
	for range 2 {
		if _, err := s.Txn(t.Context(), &pb.TxnRequest{Compare: []*pb.Compare{missing}, Success: []*pb.RequestOp{put}}); err != nil || c.records["b"].Version != 1 {
			t.Errorf("a put with a compare left version %d: %v", c.records["b"].Version, err)
		}
	}
	known.Limit(t, "etcd-repeats-apply-twice", bug)
}

func TestARangeAcrossTwoBusyRangesIsAnswered(t *testing.T) {
	c, s := newFake(nil, "a", "z")
	c.edges, c.listed = []string{"m"}, []string{"m"}
	c.before = func(int) api.Code {
		c.rewrite("a")
		c.rewrite("z")
		return 0
	}
	_, err := s.Range(t.Context(), &pb.RangeRequest{Key: first, RangeEnd: noEnd})
	if err != nil && status.Code(err) != codes.Aborted {
		t.Fatal(err)
	}
	known.Failure(t, "list-across-busy-ranges", err)
	// Each attempt reads both ranges, and asks both again.
	if c.requests > 4*snapshotAttempts {
		t.Errorf("the list took %d requests", c.requests)
	}
}
