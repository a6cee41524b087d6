package etcdkv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
)

func TestRevisionsAreFilteredAndSortedOnlyWithinAGroup(t *testing.T) {
	_, s := newFake(nil, "{a}1", "{b}1")
	for _, r := range []*pb.RangeRequest{
		{MinModRevision: 1}, {MaxModRevision: 1}, {MinCreateRevision: 1}, {MaxCreateRevision: 1},
		{SortTarget: pb.RangeRequest_MOD}, {SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_DESCEND},
	} {
		for end, want := range map[string]codes.Code{"": codes.OK, "{": codes.OK, "{a~": codes.OK, "{b~": codes.InvalidArgument, "\x00": codes.InvalidArgument} {
			r.Key, r.RangeEnd = []byte("{a}"), []byte(end)
			if _, err := s.Range(t.Context(), r); status.Code(err) != want {
				t.Errorf("%v got %v, want %v", r, err, want)
			}
		}
	}
}

// Keys are rewritten and ranges split at random, before any of a call's requests.
func TestARangeAcrossRangesShowsOneInstant(t *testing.T) {
	all, answered := []string{"a", "b", "c", "d", "e", "f"}, 0
	const runs = 2000
	for seed := range uint64(runs) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, s := newFake(nil, all...)
		c.edges, c.listed = []string{"c", "e"}, []string{"c", "e"}
		state := func() (revisions []int64) {
			for _, key := range all {
				revisions = append(revisions, c.records[key].ModRevision)
			}
			return revisions
		}
		instants := []string{fmt.Sprint(state())}
		c.before = func(int) api.Code {
			for random.IntN(3) == 0 {
				key := all[random.IntN(len(all))]
				if at, isEdge := slices.BinarySearch(c.edges, key); !isEdge && key != "a" && random.IntN(4) == 0 {
					c.edges = slices.Insert(c.edges, at, key)
				}
				c.rewrite(key)
				instants = append(instants, fmt.Sprint(state()))
			}
			return 0
		}
		resp, err := s.Range(t.Context(), &pb.RangeRequest{Key: first, RangeEnd: noEnd})
		if status.Code(err) == codes.Aborted {
			continue
		}
		var got []int64
		for _, kv := range resp.GetKvs() {
			got = append(got, kv.ModRevision)
		}
		if answered++; !slices.Contains(instants, fmt.Sprint(got)) {
			t.Fatalf("with seed %d it showed %v and %v, and the keys were only ever at %v", seed, got, err, instants)
		}
	}
	if answered < runs/10 {
		t.Errorf("only %d of %d calls were answered", answered, runs)
	}
}

func TestARangeAllowsForOneBusyRange(t *testing.T) {
	for _, test := range []struct {
		busy     []string
		want     codes.Code
		requests int
	}{
		{nil, codes.OK, 6},
		{[]string{"b"}, codes.OK, 12},
		{[]string{"a", "c"}, codes.Aborted, 6 * snapshotAttempts},
	} {
		c, s := newFake(nil, "a", "b", "c")
		c.edges, c.listed = []string{"b", "c"}, []string{"b", "c"}
		c.before = func(int) api.Code {
			for _, key := range test.busy {
				c.rewrite(key)
			}
			return 0
		}
		if _, err := s.Range(t.Context(), &pb.RangeRequest{Key: first, RangeEnd: noEnd}); status.Code(err) != test.want || c.requests != test.requests {
			t.Errorf("%+v: got %v in %d requests", test, err, c.requests)
		}
	}
}
