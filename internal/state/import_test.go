package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/lease"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
)

func TestImportsStopAtTheRangesEndAndItsFirstWrite(t *testing.T) {
	engine, err := Open(Options{FS: vfs.NewMem(), Dir: "state"})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	w := engine.NewWriter()
	st := &replica.State{Desc: &ranges.Descriptor{ID: 1}, Applied: replica.Position{Index: 100, Term: 1}, Lease: lease.Lease{Holder: lease.Holder{Replica: 1}, Term: 1, Sequence: 1}, Importing: true}
	apply := func(c replica.Command) replica.Outcome {
		c.Sequence = 1
		return st.Apply(replica.Position{Index: st.Applied.Index + 1, Term: 1}, &c)
	}
	run := func(op *api.Op) *api.Response {
		request, _ := (&api.Request{Batch: &api.Batch{ThenOps: []*api.Op{op}}}).MarshalVT()
		apply(replica.Command{Kind: replica.Write, Data: request})
		resp, err := w.Apply(request, st, true)
		if err != nil || w.Commit() != nil {
			t.Fatal(err, w.err)
		}
		// As over a restart or a snapshot.
		if err := st.DecodeProgress(st.AppendProgress(nil)); err != nil {
			t.Fatal(err)
		}
		return resp
	}
	importAt := func(revision int64) *api.Response {
		var kvs []*api.KeyValue
		for _, key := range []string{"a", "b", "z"} {
			kvs = append(kvs, &api.KeyValue{Key: []byte(key), Version: 1, CreateRevision: revision, ModRevision: revision})
		}
		return run(&api.Op{Op: &api.Op_Import{Import: &api.Import{Kvs: kvs}}})
	}

	if out := apply(replica.Command{Kind: replica.Split, Data: []byte("m"), Right: 2}); !out.Right.Importing {
		t.Error("the right half of a split takes no imports")
	}
	if resp := importAt(500); resp.Error == nil {
		t.Error("a revision above the log's was imported")
	}
	if resp := importAt(50); resp.Error != nil || resp.Result.Results[0].Number != 2 {
		t.Fatalf("got %v, want the two keys that are in the range", resp)
	}
	run(&api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte("a")}}})
	if resp := importAt(50); resp.Error == nil {
		t.Error("a late import brought a deleted key back")
	}
}
