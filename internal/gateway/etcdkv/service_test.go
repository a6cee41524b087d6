package etcdkv

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/gateway/session"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// The module in compat/ compares answers with a real etcd's. These tests are of
// the failures and races that it cannot bring about at will.

// fakeCluster runs the real evaluator over a map that is cut into ranges.
type fakeCluster struct {
	mu       sync.Mutex
	records  map[string]batch.Record
	revision int64
	lease    uint64
	epoch    uint64
	// edges are where ranges meet, and listed where the directory says they do.
	edges, listed []string
	// before runs ahead of each request, counted from 1, and may refuse it.
	before   func(request int) api.Code
	requests int
}

func newFake(value []byte, names ...string) (*fakeCluster, *service) {
	c := &fakeCluster{records: map[string]batch.Record{}, before: func(int) api.Code { return 0 }}
	for _, name := range names {
		c.put(name, value)
	}
	return c, &service{controller: admission.New(admission.Config{}), backend: c, writes: new(Interrupter)}
}

func (c *fakeCluster) put(key string, value []byte) {
	c.revision++
	c.records[key] = batch.Record{Value: value, CreateRevision: c.revision, ModRevision: c.revision, Version: 1}
}

func (c *fakeCluster) Get(key []byte) (batch.Record, error) { return c.records[string(key)], nil }

func (c *fakeCluster) Scan(span keys.Span, reverse bool, visit func([]byte, batch.Record) bool) error {
	names := slices.Sorted(maps.Keys(c.records))
	if reverse {
		slices.Reverse(names)
	}
	for _, name := range names {
		if span.Contains([]byte(name)) && !visit([]byte(name), c.records[name]) {
			break
		}
	}
	return nil
}

func spansBetween(edges []string) (spans []keys.Span) {
	var start []byte
	for _, edge := range append(slices.Clip(edges), "") {
		spans, start = append(spans, keys.Span{Start: start, End: []byte(edge)}), []byte(edge)
	}
	return spans
}

func (c *fakeCluster) Do(_ context.Context, req *api.Request) (*api.Response, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.requests++
	if code := c.before(c.requests); code != 0 {
		return session.Refusal(code, "refused"), nil
	}
	shape, err := batch.Check(req)
	if err != nil {
		return nil, err
	}
	if shape.Writes {
		c.revision++
	}
	var e batch.Evaluator
	spans := spansBetween(c.edges)
	span := spans[slices.IndexFunc(spans, shape.In)]
	resp := &api.Response{Revision: c.revision, RangeId: uint64(crc32.ChecksumIEEE(span.Start)), LeaseSequence: c.lease, RecoveryEpoch: c.epoch}
	if !shape.Writes && len(spans) > 1 {
		resp.Revision = c.latestIn(span)
	}
	err = e.Run(req.Batch, c, span, c.revision, resp)
	for key, r := range e.Writes() {
		if c.records[string(key)] = r; !r.Exists() {
			delete(c.records, string(key))
		}
	}
	return resp, err
}

// latestIn is the revision of one of several ranges, which a write to another does not raise.
func (c *fakeCluster) latestIn(span keys.Span) (revision int64) {
	for key, r := range c.records {
		if span.Contains([]byte(key)) {
			revision = max(revision, r.ModRevision)
		}
	}
	return revision
}

func (c *fakeCluster) Locate(_ context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	spans, resp := spansBetween(c.listed), new(api.LocateResponse)
	for _, span := range spans[slices.IndexFunc(spans, batch.Shape{Key: req.Key}.In):] {
		resp.Ranges = append(resp.Ranges, &api.LocatedRange{Range: &api.Range{Start: span.Start, End: span.End}})
	}
	return resp, nil
}

var first, noEnd = []byte{0}, []byte{0}

func names(resp *pb.RangeResponse) string {
	var b strings.Builder
	for _, kv := range resp.GetKvs() {
		b.Write(kv.Key)
	}
	return fmt.Sprint(b.String(), " of ", resp.GetCount())
}

func TestWriteThatMayHaveHappenedIsNotRetried(t *testing.T) {
	const fromALaterVersion = 99
	for code, want := range map[api.Code]codes.Code{
		api.Code_CODE_OUTCOME_UNKNOWN: codes.DataLoss,
		api.Code_CODE_ID_TOO_OLD:      codes.DataLoss,
		fromALaterVersion:             codes.DataLoss,
		api.Code_CODE_UNAVAILABLE:     codes.Unavailable,
		api.Code_CODE_OVERLOADED:      codes.ResourceExhausted,
		api.Code_CODE_DISK_FULL:       codes.ResourceExhausted,
	} {
		c, s := newFake(nil)
		c.before = func(int) api.Code { return code }
		if _, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("a")}); status.Code(err) != want {
			t.Errorf("%v became %v, want %v", code, err, want)
		}
	}
}

func TestDeleteThatStopsPartWaySaysSo(t *testing.T) {
	c, s := newFake(nil, "a", "b", "c")
	c.edges = []string{"c"}
	c.before = func(request int) api.Code { return []api.Code{0, api.Code_CODE_UNAVAILABLE}[request-1] }
	_, err := s.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: first, RangeEnd: noEnd})
	if status.Code(err) != codes.DataLoss || !strings.Contains(err.Error(), "at least 2 keys") {
		t.Errorf("got %v", err)
	}
}

func TestStaleDirectoryLosesNoKey(t *testing.T) {
	for _, listed := range [][]string{nil, {"d"}, {"b", "c", "d", "e"}} {
		c, s := newFake(nil, "a", "b", "c", "d", "e")
		c.edges, c.listed = []string{"b", "c", "d", "e"}, listed
		read, err := s.Range(t.Context(), &pb.RangeRequest{Key: first, RangeEnd: noEnd, Limit: 4})
		if names(read) != "abcd of 5" || !read.More {
			t.Errorf("with edges %q listed, read %s: %v", listed, names(read), err)
		}
		deleted, err := s.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: first, RangeEnd: noEnd, PrevKv: true})
		if deleted.GetDeleted() != 5 || len(deleted.PrevKvs) != 5 || len(c.records) > 0 {
			t.Errorf("with edges %q listed, deleted %v: %v", listed, deleted, err)
		}
	}
}

func TestPagesOfOneRangeShowOneInstant(t *testing.T) {
	value := make([]byte, batch.MaxValueBytes) // three to a page
	for name, test := range map[string]struct {
		meanwhile func(*fakeCluster)
		want      string
	}{
		"a new key is left out":     {func(c *fakeCluster) { c.put("dd", nil) }, "abcde of 5"},
		"a key already read is old": {func(c *fakeCluster) { delete(c.records, "a") }, "abcde of 5"},
		"a split changes nothing":   {func(c *fakeCluster) { c.edges = []string{"e"} }, "abcde of 5"},
		"a key to come is written":  {func(c *fakeCluster) { delete(c.records, "a"); c.put("e", nil) }, "bcde of 4"},
		"a key to come is replaced": {func(c *fakeCluster) { delete(c.records, "d"); c.put("f", nil) }, "abcef of 5"},
		"and its range splits":      {func(c *fakeCluster) { delete(c.records, "d"); c.edges = []string{"b", "e"} }, "abce of 4"},
	} {
		c, s := newFake(value, "a", "b", "c", "d", "e")
		c.before = func(request int) api.Code {
			if request == 2 {
				test.meanwhile(c)
			}
			return 0
		}
		resp, err := s.Range(t.Context(), &pb.RangeRequest{Key: first, RangeEnd: noEnd})
		if err != nil || names(resp) != test.want {
			t.Errorf("%s: got %s and %v, want %v", name, names(resp), err, test.want)
		}
	}
}

func TestPagesDoNotMixTwoHistories(t *testing.T) {
	t.Run("a new lease", func(t *testing.T) { readAcrossARecovery(t, func(c *fakeCluster) { c.lease++ }) })
	t.Run("a new epoch", func(t *testing.T) { readAcrossARecovery(t, func(c *fakeCluster) { c.epoch++ }) })
}

func readAcrossARecovery(t *testing.T, announce func(*fakeCluster)) {
	c, s := newFake(make([]byte, batch.MaxValueBytes), "a", "b", "c", "d", "e")
	survivor := maps.Clone(c.records)
	c.put("a", survivor["a"].Value)
	c.put("e", survivor["e"].Value)
	c.before = func(request int) api.Code {
		if request == 2 {
			c.records = survivor
			announce(c)
		}
		return 0
	}
	resp, err := s.Range(t.Context(), &pb.RangeRequest{Key: first, RangeEnd: noEnd})
	if err != nil || c.requests < 2 || names(resp) != "abcde of 5" {
		t.Fatalf("got %s and %v, in %d requests", names(resp), err, c.requests)
	}
	for _, kv := range resp.Kvs {
		if want := survivor[string(kv.Key)].ModRevision; kv.ModRevision != want {
			t.Errorf("%s is from revision %d, and the recovered range has it from %d", kv.Key, kv.ModRevision, want)
		}
	}
}

func TestOnlyThePresentRevisionCanBeNamed(t *testing.T) {
	_, s := newFake(nil, "a", "b")
	for revision, want := range map[int64]codes.Code{-1: codes.OK, 0: codes.OK, 1: codes.Unimplemented, 2: codes.OK, 3: codes.OutOfRange} {
		if _, err := s.Range(t.Context(), &pb.RangeRequest{Key: []byte("a"), Revision: revision}); status.Code(err) != want {
			t.Errorf("revision %d of 2: got %v, want %v", revision, err, want)
		}
	}
}

func TestNoRevisionCanBeNamedInATxn(t *testing.T) {
	_, s := newFake(nil, "a")
	for revision, want := range map[int64]codes.Code{-2: codes.Unimplemented, -1: codes.OK, 0: codes.OK, 1: codes.Unimplemented} {
		get := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a"), Revision: revision}}
		if _, err := s.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{{Request: get}}}); status.Code(err) != want {
			t.Errorf("revision %d: got %v, want %v", revision, err, want)
		}
	}
}
