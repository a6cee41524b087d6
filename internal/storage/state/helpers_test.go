package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// now is the cluster's time when a test starts.
const now = clock.Wall(1_800_000_000 * time.Second)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// node is an engine with one writer.
type node struct {
	*Engine
	t testing.TB
	w *Writer
	// now is the cluster's time. evaluators have the writes that are not committed.
	now        clock.Wall
	evaluators map[*ranges.Descriptor]*Evaluator
}

func open(t testing.TB, opts Options) *node {
	t.Helper()
	e, err := Open(opts)
	must(t, err)
	n := &node{Engine: e, t: t, w: e.NewWriter(), now: now, evaluators: map[*ranges.Descriptor]*Evaluator{}}
	t.Cleanup(func() {
		n.w.closeCursor()
		must(t, e.Close())
	})
	return n
}

func openOn(t testing.TB, fs vfs.FS) *node {
	t.Helper()
	return open(t, Options{FS: fs, Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
}

func newNode(t testing.TB) *node { return openOn(t, vfs.NewCrashableMem()) }

// crashed returns a node with only what n has synced.
func (n *node) crashed() *node {
	return openOn(n.t, n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
}

func (n *node) create(id ranges.ID, start, end string) *replica.State {
	desc := &ranges.Descriptor{ID: id, Span: keys.Span{Start: []byte(start), End: []byte(end)}}
	st := new(replica.Initial(desc, 0))
	n.save(st)
	return st
}

func (n *node) save(st *replica.State) {
	n.w.SaveDescriptor(st.Desc)
	n.w.SaveProgress(st)
	must(n.t, n.w.Commit())
}

func (n *node) split(st *replica.State, key string, id ranges.ID) *replica.State {
	right := *st
	var err error
	st.Desc, right.Desc, err = st.Desc.Split([]byte(key), id)
	must(n.t, err)
	n.w.SaveDescriptor(st.Desc)
	n.save(&right)
	return &right
}

// apply runs req as the range's next entry, without committing.
func (n *node) apply(st *replica.State, req *api.Request) *api.Response {
	n.t.Helper()
	shape, refusal := shapeFor(req, st.Desc)
	if refusal != nil {
		return &api.Response{Error: refusal}
	}
	if n.evaluators[st.Desc] == nil {
		n.evaluators[st.Desc] = n.NewEvaluator(st)
	}
	out, err := n.evaluators[st.Desc].Evaluate(req, shape, n.now)
	must(n.t, err)
	st.Applied.Index++
	st.Revision, st.Size, st.Importing = out.Command.Revision, st.Size+out.Command.Growth, st.Importing && out.Command.Import
	resp := out.Response
	n.w.Store(out.Command.Data)
	n.w.SaveProgress(st)
	return resp
}

func (n *node) write(st *replica.State, req *api.Request) *api.Response {
	n.t.Helper()
	resp := n.apply(st, req)
	must(n.t, n.w.Commit())
	clear(n.evaluators)
	return resp
}

func (n *node) read(st *replica.State, req *api.Request) *api.Response {
	n.t.Helper()
	resp, err := n.Read(req, st.Desc)
	must(n.t, err)
	return resp
}

// value returns "" for a missing key.
func (n *node) value(st *replica.State, key string) string {
	n.t.Helper()
	resp := n.read(st, request(nil, get(key)))
	if resp.Error != nil {
		n.t.Fatal(resp.Error)
	}
	for _, kv := range resp.Result.Results[0].Kvs {
		return string(kv.Value)
	}
	return ""
}

// dump returns the store's keys and values that start with prefix.
func (n *node) dump(prefix byte) map[string]string {
	found := map[string]string{}
	must(n.t, withCursor(n.db, func(c *cursor) error {
		return c.each(prefixExtent(prefix), func(key, value []byte) error {
			if prefix != idPrefix || len(key) > idBucketLen { // A bucket's own key is no ID.
				found[string(key)] = string(value)
			}
			return nil
		})
	}))
	return found
}

func (n *node) snapshot(st *replica.State) []byte {
	n.t.Helper()
	snap := n.Snapshot(*st, 7)
	defer snap.Close()
	var buf bytes.Buffer
	size, err := snap.WriteTo(&buf)
	if err != nil || size != int64(buf.Len()) {
		n.t.Fatalf("WriteTo = %d, %v, having written %d bytes", size, err, buf.Len())
	}
	return buf.Bytes()
}

func (n *node) install(snapshot []byte) (*replica.State, error) {
	in, err := n.Receive(bytes.NewReader(snapshot))
	if err != nil {
		return nil, err
	}
	defer in.Discard()
	if err := in.Stage(); err != nil {
		return nil, err
	}
	return &in.State, in.Install()
}

func id(at clock.Wall, serial int) *api.RequestID {
	return &api.RequestID{UnixMilli: at.UnixMilli(), Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), uint64(serial))}
}

func request(id *api.RequestID, ops ...*api.Op) *api.Request {
	return &api.Request{Id: id, Batch: &api.Batch{ThenOps: ops}}
}

func get(key string) *api.Op { return &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: []byte(key)}}} }

func put(key, value string) *api.Op {
	return &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(key), Value: []byte(value)}}}
}

// add keeps its key at or above zero.
func add(key string, delta int64) *api.Op {
	return &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte(key), Delta: delta, Min: new(int64)}}}
}

func scan(s *api.Scan) *api.Op { return &api.Op{Op: &api.Op_Scan{Scan: s}} }

func merchant(i int) string { return fmt.Sprintf("east/{%08d}", i) }
