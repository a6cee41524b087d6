package state

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

var committedPart = &txn.Record{
	Age: txn.Age{ID: txn.ID{7: 1, 8: 2}}, Standing: txn.Committed, Group: []byte("b\x00\xff}"), Groups: [][]byte{[]byte("b\x00\xff}")}, Time: 55,
}

func effectsOfEveryKind() Effects {
	var r reader
	r.addWrite(api.Space_SPACE_USER, []byte("a"), batch.Record{Value: []byte("v"), Version: 2, CreateRevision: 3, ModRevision: 4})
	r.addWrite(api.Space_SPACE_USER, []byte("b"), batch.Record{})
	cleared := dataExtent(extent{}, api.Space_SPACE_USER, keys.Span{Start: []byte("c"), End: []byte("f")})
	r.effects = r.effects.add(clearEffect, cleared.lo, cleared.hi)
	r.savePart(api.Space_SPACE_USER, committedPart)
	return r.effects
}

func TestAChangeHasOnlyWhatItsFilterLetsThrough(t *testing.T) {
	id, between := committedPart.ID[:], func(start, end string) keys.Span { return keys.Span{Start: []byte(start), End: []byte(end)} }
	for _, c := range []struct {
		filter feed.Filter
		want   *api.Change
	}{
		{feed.Filter{Span: between("x", "")}, nil},
		{feed.Filter{Span: between("", "b")}, &api.Change{
			CommitTime: 55, TransactionId: id, Puts: []*api.KeyValue{{Key: []byte("a"), Value: []byte("v"), Version: 2, CreateRevision: 3, ModRevision: 4}},
		}},
		{feed.Filter{Span: between("b", "d"), Parts: true}, &api.Change{
			CommitTime: 55, TransactionId: id, Deletes: [][]byte{[]byte("b")}, DeletedSpans: []*api.KeySpan{{Start: []byte("c"), End: []byte("d")}},
			Parts: []*api.PartChange{{Group: committedPart.Group, Id: id, Record: committedPart.Encode()}},
		}},
	} {
		if got, err := effectsOfEveryKind().Change(c.filter); err != nil || !proto.Equal(got, c.want) {
			t.Errorf("%v gave %v, %v", c.filter, got, err)
		}
	}
}

func TestOnlyTheRecordOfARequestIDIsLeftOutOfHistory(t *testing.T) {
	want := effectsOfEveryKind()
	withID := effectsOfEveryKind().add(setEffect, idKey(nil, api.Space_SPACE_USER, []byte("a"), committedPart.ID.Proto()), []byte("the response"))
	if !bytes.Equal(want.WithoutRequestID(), want) || !bytes.Equal(withID.WithoutRequestID(), want) {
		t.Error("the effects were cut at the wrong place")
	}
}

func FuzzChange(f *testing.F) {
	f.Add([]byte(effectsOfEveryKind()))
	filter := feed.Filter{Span: keys.Prefix([]byte("a")), Parts: true}
	f.Fuzz(func(t *testing.T, data []byte) {
		change, _ := Effects(data).WithoutRequestID().Change(filter)
		for _, key := range change.GetDeletes() {
			if !filter.Has(key) {
				t.Errorf("%q has passed the filter", key)
			}
		}
	})
}

func TestTheBarrierComesBeforePebblesOwnFlushesAndBeforeSnapshots(t *testing.T) {
	e, err := Open(Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	var passed atomic.Int64
	e.SetBarrier(func() { passed.Add(1) })
	snap := e.Snapshot(replica.Initial(&ranges.Descriptor{ID: 1}, 1), 2)
	_, err = snap.WriteTo(io.Discard)
	if snap.Close(); err != nil || passed.Swap(0) == 0 {
		t.Errorf("a snapshot gave %v, or did not wait", err)
	}
	for w, i := e.NewWriter(), 0; e.db.Metrics().Flush.Count == 0; i++ {
		w.Put(api.Space_SPACE_USER, fmt.Append(nil, i), make([]byte, 64<<10), 1)
		if err := w.Commit(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond) // Pebble flushes on a goroutine of its own.
	}
	if passed.Load() == 0 {
		t.Error("a flush did not wait")
	}
}

func TestEachShardHearsOfTheDeletionOfJustItsOwnKeys(t *testing.T) {
	const count, shards = 2200, 3
	for name, format := range map[string]string{"one group": "k}%04d", "many groups": "k%04d}", "long keys": "k%04000d}"} {
		n := newNode(t)
		st := n.create(1, "a", "z")
		var all [][]byte
		for i := range count {
			all = append(all, fmt.Appendf(nil, format, i))
			n.w.Put(api.Space_SPACE_USER, all[i], nil, 1)
		}
		must(t, n.w.Commit())
		req := request(nil, &api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte("k"), End: []byte("l")}}})
		shape, _ := shapeFor(req, st.Desc)
		out, err := n.NewEvaluator(st).Evaluate(req, shape, now)
		if must(t, err); out.Response.Error != nil {
			t.Fatal(name, out.Response.Error)
		}
		for _, filter := range []feed.Filter{{}, {Shards: shards}, {Shard: 1, Shards: shards}, {Shard: 2, Shards: shards}} {
			change, err := Effects(out.Command.Data).Change(filter)
			must(t, err)
			told := map[string]int{}
			for _, key := range change.GetDeletes() {
				told[string(key)]++
			}
			for i, key := range all {
				for _, span := range change.GetDeletedSpans() {
					if (keys.Span{Start: span.Start, End: span.End}).Contains(key) {
						told[string(key)]++
					}
				}
				if times := told[string(key)]; times > 1 || times == 1 != (filter.Has(key) && int64(i) < out.Response.Result.Results[0].Number) {
					t.Errorf("%s: shard %d of %d was told %d times of key %d", name, filter.Shard, filter.Shards, times, i)
					break
				}
			}
		}
	}
}

func TestAChangeCanListATxnsWritesInTheirOrder(t *testing.T) {
	remove := &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte("k}temp")}}}
	req := request(nil, put("k}payload", ""), put("k}temp", ""), put("k}done", ""), remove, put("k}payload", ""))
	req.Batch.ConditionsFirst = true
	const final = "put k}done 1, put k}payload 2, delete k}temp, "
	for _, c := range []struct {
		inOrder bool
		want    string
	}{
		{true, "write k}payload 1, write k}temp 1, write k}done 1, write k}temp 0, write k}payload 2, "},
		{false, final},
	} {
		n := newNode(t)
		st := n.create(1, "a", "z")
		e := n.NewEvaluator(st)
		shape, _ := shapeFor(req, st.Desc)
		out, err := e.Evaluate(req, shape, now)
		must(t, err)
		change, err := Effects(out.Command.Data).Change(feed.Filter{InOrder: c.inOrder})
		must(t, err)
		var got string
		for _, kv := range change.Writes {
			got += fmt.Sprintf("write %s %d, ", kv.Key, kv.Version)
		}
		for _, kv := range change.Puts {
			got += fmt.Sprintf("put %s %d, ", kv.Key, kv.Version)
		}
		for _, key := range change.Deletes {
			got += fmt.Sprintf("delete %s, ", key)
		}
		n.w.Store(out.Command.Data)
		if must(t, n.w.Commit()); got != c.want || len(n.dump(dataPrefix)) != 2 {
			t.Errorf("%+v: got %s and %d keys", c, got, len(n.dump(dataPrefix)))
		}
	}
}
