package retention

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/objects"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/storage/state/statetest"
	"tallybrook.example/leasekeeper/ledger"
)

const day = 24 * time.Hour

// world is the real ledger and state engine without replication, on a clock that the test moves.
type world struct {
	t    *testing.T
	cold string
	// books is a program's ledger, which asks the first node for retired entries.
	books *ledger.Ledger
	kv    *client.Client
	nodes []*node
	nanos atomic.Int64

	mu     sync.Mutex
	engine *state.Engine
	desc   *ranges.Descriptor
	state  replica.State
}

// node has its own way to the store and to the bucket, each of which can fail.
type node struct {
	*Keeper
	books  *ledger.Ledger
	server ledger.Server
	// life counts down the writes that still arrive. The last one's answer is lost.
	life atomic.Int64
	// fault is what the bucket does wrong, and uses counts its reads and writes.
	fault atomic.Pointer[bucketFault]
	uses  atomic.Int64
	// requests counts those to the store.
	requests atomic.Int64
}

// typed has the ledger use its own operations.
type typed struct{ *client.Client }

func (typed) LedgerSupport() api.LedgerSupport { return api.LedgerSupport_LEDGER_SUPPORT_OPS }

func newWorld(t *testing.T, nodes int) *world {
	engine := must(state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 32 << 20}))(t)
	desc := &ranges.Descriptor{ID: 1, Generation: 1, Replicas: []ranges.Replica{{ID: 1, Node: 1, Region: "east"}}, NextReplica: 2}
	w := &world{t: t, cold: t.TempDir(), engine: engine, desc: desc, state: replica.Initial(desc, 0)}
	t.Cleanup(func() { check(t, engine.Close()) })
	w.nanos.Store(time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC).UnixNano())
	w.kv = client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
		if op := batch.LedgerOpOf(req.Batch); op.GetWhole() != nil {
			result, failure := w.nodes[0].server.Serve(ctx, op, nil, nil)
			return &api.Response{Error: failure, Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{result}}}, nil
		}
		return w.run(req)
	}).(*client.Client)
	w.books = ledger.NewDeterministic(typed{w.kv}, w.now)
	for id := range nodes {
		w.nodes = append(w.nodes, w.newNode(ranges.NodeID(id+1)))
	}
	return w
}

func (w *world) newNode(id ranges.NodeID) *node {
	n := new(node)
	n.life.Store(math.MaxInt64)
	n.fault.Store(new(bucketFault))
	kv := typed{client.Through(func(_ context.Context, req *api.Request) (*api.Response, error) {
		n.requests.Add(1)
		if shape, _ := batch.Check(req); shape.Writes {
			switch life := n.life.Add(-1); {
			case life < 0:
				return nil, errKilled
			case life == 0:
				_, err := w.run(req)
				return nil, errors.Join(errKilled, err)
			}
		}
		return w.run(req)
	}).(*client.Client)}
	n.books = ledger.NewDeterministic(kv, w.now)
	n.server = ledger.NewServer(n.books)
	n.Keeper = New(Config{
		Node: id, KV: kv, Books: n.server, Now: w.now, Logger: slog.New(slog.DiscardHandler),
		Held: func() []*ranges.Descriptor {
			return []*ranges.Descriptor{{Space: api.Space_SPACE_USER, Span: keys.Span{}}}
		},
		Nodes: func() (ids []ranges.NodeID) {
			for _, n := range w.nodes {
				ids = append(ids, n.cfg.Node)
			}
			return ids
		},
		Ask: func(ctx context.Context, id ranges.NodeID, req *api.RetentionReportRequest) (*api.RetentionNode, error) {
			return w.nodes[id-1].Report(ctx, req)
		},
		Open: func(url string, _ objects.Limits) (objects.Store, error) {
			store, err := objects.At(url, patiently) // The machine may be busy.
			return faultyStore{store, n}, err
		},
	})
	n.server.UseCold(n.Keeper)
	return n
}

var errKilled = errors.New("the node has been killed")

func (w *world) now() time.Time          { return time.Unix(0, w.nanos.Load()) }
func (w *world) advance(d time.Duration) { w.nanos.Add(int64(d)) }

func (w *world) run(req *api.Request) (*api.Response, error) {
	shape, err := batch.Check(req)
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if shape.Writes {
		return statetest.Write(w.engine, &w.state, &api.Request{Batch: req.Batch}, clock.Wall(w.nanos.Load()))
	}
	resp, err := w.engine.ReadPaced(&api.Request{Batch: req.Batch}, w.desc, nil, clock.Wall(w.nanos.Load()), nil)
	if err == nil && req.WantRevision {
		resp.Revision = w.state.Revision
	}
	return resp, err
}

func (w *world) keep(prefix string, hot time.Duration) {
	w.t.Helper()
	must(w.books.SetRetention(w.t.Context(), ledger.RetentionPolicy{Prefix: prefix, Hot: hot, Cold: w.cold}))(w.t)
}

// pass has the first node make a pass, which must meet no obstacle.
func (w *world) pass() {
	w.t.Helper()
	w.nodes[0].Pass(w.t.Context())
	if obstacle := w.nodes[0].last.Load().obstacle; obstacle != "" {
		w.t.Fatal(obstacle)
	}
}

// storedBytes adds up the keys that have a part of the given name, with their values.
func (w *world) storedBytes(names ...string) (total int) {
	for kv, err := range w.kv.All(w.t.Context(), client.Span{}, client.ScanOptions{}) {
		check(w.t, err)
		for _, name := range names {
			if bytes.Contains(kv.Key, []byte(name)) {
				total += len(kv.Key) + len(kv.Value)
				break
			}
		}
	}
	return total
}

func statementOf(ctx context.Context, l *ledger.Ledger, m ledger.Merchant) (lines []ledger.DatedEntry, _ error) {
	for line, err := range l.DatedEntriesAfter(ctx, m, new(ledger.Bookmark), math.MaxInt64) {
		if err != nil {
			return lines, err
		}
		lines = append(lines, line)
	}
	return lines, nil
}

// bucketFault is what a bucket does wrong. The zero value is nothing.
type bucketFault struct {
	down, dropsWrites, changesWrites, losesAnswers, hidesMarkers bool
	// stall, if set, runs before each write of an object.
	stall func()
}

type faultyStore struct {
	objects.Store
	of *node
}

var errBucket = errors.New("the bucket is down")

func (s faultyStore) Put(ctx context.Context, name string, data []byte) error {
	s.of.uses.Add(1)
	fault := s.of.fault.Load()
	switch {
	case fault.stall != nil:
		fault.stall()
	case fault.down:
		return errBucket
	case fault.dropsWrites:
		return nil
	case fault.changesWrites:
		data = bytes.Clone(data)
		data[len(data)/2] ^= 1
	case fault.losesAnswers:
		return errors.Join(errBucket, s.Store.Put(ctx, name, data))
	}
	return s.Store.Put(ctx, name, data)
}

func (s faultyStore) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	s.of.uses.Add(1)
	switch fault := s.of.fault.Load(); {
	case fault.down:
		return nil, errBucket
	case fault.hidesMarkers && bytes.HasPrefix([]byte(name), []byte("marker-")):
		return nil, fs.ErrNotExist
	}
	return s.Store.Open(ctx, name, offset, length)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		check(t, err)
		return value
	}
}
