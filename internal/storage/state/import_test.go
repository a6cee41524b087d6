package state

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

func TestImportsStopAtTheRangesEndAndItsFirstWrite(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "")
	st.Revision, st.Importing, st.Lease = 100, true, lease.Lease{Holder: lease.Holder{Replica: 1}, Term: 1, Sequence: 1}
	apply := func(c replica.Command) replica.Outcome {
		c.Sequence, c.Over = 1, st.Head
		return st.Apply(replica.Position{Index: st.Applied.Index + 1, Term: 1}, &c)
	}
	run := func(op *api.Op) *api.Response {
		req := request(nil, op)
		shape, _ := shapeFor(req, st.Desc)
		out, err := n.NewEvaluator(st).Evaluate(req, shape, now)
		must(t, err)
		apply(out.Command)
		// As over a restart or a snapshot.
		must(t, st.DecodeProgress(st.AppendProgress(nil)))
		return out.Response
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
		t.Error("a revision above the range's was imported")
	}
	if resp := importAt(50); resp.Error != nil || resp.Result.Results[0].Number != 2 {
		t.Fatalf("got %v, want the two keys that are in the range", resp)
	}
	run(&api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte("a")}}})
	if resp := importAt(50); resp.Error == nil {
		t.Error("a late import brought a deleted key back")
	}
}
