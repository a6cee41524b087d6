package state

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

func TestCrashGoesBackToTheLastFlush(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "")
	n.write(st, request(id(now, 1), add("k", 1)))
	must(t, n.Flush())
	second := request(id(now, 2), add("k", 1))
	n.write(st, second)

	n = n.crashed()
	states, _, err := n.Load()
	must(t, err)
	if st = &states[0]; st.Applied.Index != 2 || n.value(st, "k") != "1" {
		t.Fatalf("after the crash k = %q at %v, want 1 at index 2", n.value(st, "k"), st.Applied)
	}
	if n.write(st, second); n.value(st, "k") != "2" {
		t.Fatalf("after replay k = %q, want 2", n.value(st, "k"))
	}
}

func TestOpenRefusesOtherFormats(t *testing.T) {
	for _, key := range []string{string(formatKey), "someone else's"} {
		fs := vfs.NewMem()
		e, err := Open(Options{FS: fs, Dir: "state"})
		must(t, err)
		must(t, errors.Join(e.db.Delete(formatKey, pebble.NoSync), e.db.Set([]byte(key), []byte("3"), pebble.NoSync), e.db.Flush(), e.Close()))
		if _, err := Open(Options{FS: fs, Dir: "state"}); !errors.Is(err, ErrFormat) {
			t.Errorf("with key %q: got %v, want ErrFormat", key, err)
		}
	}
}

func TestLoadRefusesHalfAReplica(t *testing.T) {
	for _, suffix := range []byte{descriptorSuffix, progressSuffix} {
		n := newNode(t)
		n.create(1, "", "")
		must(t, n.db.Delete(rangeKey(nil, 1, suffix), pebble.NoSync))
		if _, _, err := n.Load(); !errors.Is(err, ErrCorrupt) {
			t.Errorf("without record %q: got %v, want ErrCorrupt", suffix, err)
		}
	}
}

func TestFlushWithNothingNewWritesNothing(t *testing.T) {
	n := newNode(t)
	n.create(1, "", "")
	must(t, errors.Join(n.Flush(), n.w.Commit(), n.Flush()))
	if flushes := n.db.Metrics().Flush.Count; flushes != 1 {
		t.Fatalf("%d flushes, want 1", flushes)
	}
}

func TestWritesSeeEachOtherAndReadsSeeCommits(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "")
	everything := scan(&api.Scan{Start: []byte("g}"), End: []byte("g~")})
	for i := range 3 {
		results := n.apply(st, request(id(now, i), everything, add("g}n", 1), put(fmt.Sprint("g}", i), ""))).Result.Results
		if seen := len(results[0].Kvs); results[1].Number != int64(i+1) || i > 0 && seen != i+1 {
			t.Fatalf("write %d counted to %d and saw %d keys", i, results[1].Number, seen)
		}
	}
	read := request(nil, get("g}n"))
	read.WantRevision = true
	if resp := n.read(st, read); resp.Revision != 1 || len(resp.Result.Results[0].Kvs) != 0 {
		t.Fatalf("before the commit: %v", resp)
	}
	must(t, n.w.Commit())
	resp := n.read(st, read)
	if kv := resp.Result.Results[0].Kvs[0]; resp.Revision != 4 || kv.CreateRevision != 2 || kv.ModRevision != 4 || kv.Version != 3 {
		t.Fatalf("after the commit: %v", resp)
	}
}

func TestReadStaysInItsRangeAndSpace(t *testing.T) {
	n := newNode(t)
	left := n.create(1, "", "")
	n.w.Put(api.Space_SPACE_SYSTEM, []byte("a"), []byte("system"), 1)
	n.write(left, request(nil, put("a", "1")))
	n.write(left, request(nil, put("z", "2")))
	right := n.split(left, "m", 2)

	if got := n.read(left, request(nil, scan(&api.Scan{}))).Result.Results[0]; len(got.Kvs) != 1 || string(got.Resume) != "m" {
		t.Errorf("left half: %v", got)
	}
	if got := n.read(right, request(nil, scan(&api.Scan{Reverse: true}))).Result.Results[0]; len(got.Kvs) != 1 || string(got.Kvs[0].Key) != "z" {
		t.Errorf("right half: %v", got)
	}
	system := request(nil, get("a"))
	system.Space = api.Space_SPACE_SYSTEM
	for _, req := range []*api.Request{request(nil, get("z")), system} {
		if resp := n.read(left, req); resp.Error.GetCode() != api.Code_CODE_WRONG_RANGE {
			t.Errorf("%v: got %v", req, resp)
		}
	}
}

func TestDestroy(t *testing.T) {
	for _, size := range []int{3, 2 * maxPointDeletes} {
		n := newNode(t)
		left, right := n.create(1, "", "m"), n.create(2, "m", "")
		n.write(right, request(id(now, 0), put("m", "kept")))
		for i := range size {
			n.apply(left, request(id(now, i), put(fmt.Sprint("a", i), "")))
		}
		n.w.Clear(left.Desc.Space, left.Desc.Span)
		n.w.DeleteReplica(left.Desc.ID)
		n.w.SaveTombstone(left.Desc.ID, 5)
		must(t, n.w.Commit())
		states, tombstones, err := n.Load()
		must(t, err)
		if len(states) != 1 || tombstones[1] != 5 || len(n.dump(idPrefix)) != 1 || len(n.dump(dataPrefix)) != 1 || n.value(right, "m") != "kept" {
			t.Errorf("%d keys: left %d replicas, tombstones %v, %d IDs and %d keys", size, len(states), tombstones, len(n.dump(idPrefix)), len(n.dump(dataPrefix)))
		}
	}
}

func TestMeasure(t *testing.T) {
	// Each key has a record of 100 bytes.
	for stored, want := range map[string]string{
		"":                     "",
		"a}1 a}2 a}3":          "",
		"a}1 a}2 a}3 b}1":      "b}",
		"a}1 b}1 b}2 b}3":      "b}",
		"a}1 b}1 c}1 d}1":      "c}",
		"a}1 b}1 b}2 c}1 c}2":  "c}",
		"a}1 a}2 b}1 b}2 c}1 ": "b}",
		"aaa bbb":              "bbb",
	} {
		n := newNode(t)
		for key := range strings.FieldsSeq(stored + " zzz") {
			n.w.Put(0, []byte(key), make([]byte, 94-recordHeader), 1)
		}
		size, middle, err := n.Measure(n.create(1, "", "z").Desc)
		if err != nil || size != int64(100*len(strings.Fields(stored))) || string(middle) != want || (middle == nil) != (want == "") {
			t.Errorf("%q: got %d, %q, %v; want the middle %q", stored, size, middle, err, want)
		}
	}
}

func TestEstimateCountsOnlyItsRange(t *testing.T) {
	n := newNode(t)
	full, bare := n.create(1, "", "m"), n.create(2, "m", "")
	n.fill(full, "a", large)
	must(t, n.Flush())
	some, err := n.Estimate(full.Desc)
	must(t, err)
	if none, err := n.Estimate(bare.Desc); err != nil || some < large || some > 2*large || none != 0 {
		t.Fatalf("estimated %d and %d (%v), want about %d and 0", some, none, err, large)
	}
}

// withFailingReads has "k" at 41 in a table, which cannot be read while failing is on.
func withFailingReads(t *testing.T) (n *node, st *replica.State, increment []byte, failing *errorfs.Toggle) {
	failing = &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Reads)}
	n = openOn(t, errorfs.Wrap(vfs.NewMem(), failing))
	st = n.create(1, "", "")
	n.write(st, request(nil, add("k", 41)))
	must(t, n.Flush())
	increment, err := request(id(now, 1), add("k", 1)).MarshalVT()
	must(t, err)
	return n, st, increment, failing
}

func TestFailedReadCommitsNothing(t *testing.T) {
	n, st, data, failing := withFailingReads(t)

	n.w.Put(0, []byte("earlier"), []byte("in the same commit"), 1)
	failing.On()
	_, readErr := n.Read(request(nil, get("k")), st.Desc)
	applyErr := n.w.Replay(data, st)
	failing.Off()
	for _, err := range []error{readErr, applyErr, n.w.Commit()} {
		// Pebble keeps only the text of an error from opening a table.
		if !strings.Contains(fmt.Sprint(err), errorfs.ErrInjected.Error()) {
			t.Errorf("got %v, want the disk's error", err)
		}
	}
	if n.value(st, "k") != "41" || n.value(st, "earlier") != "" {
		t.Errorf("the store has %q", n.dump(dataPrefix))
	}
}

// A node whose table is damaged stops with no Commit, and must then be able to close
// its engine in order to rebuild itself.
func TestFailedApplyLeavesNothingOpen(t *testing.T) {
	n, st, data, failing := withFailingReads(t)

	failing.On()
	err := n.w.Replay(data, st)
	failing.Off()
	if err == nil || n.w.view.it != nil {
		t.Errorf("got %v, with cursor %p: want an error, and the cursor closed", err, n.w.view.it)
	}
}

func TestAKeyIsShownAsItWasAtTheRevisionGiven(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "")
	read, desc := request(nil, get("k")), st.Desc
	read.WantRevision = true
	n.write(st, request(nil, put("k", "")))

	var reading sync.WaitGroup
	var stop atomic.Bool
	reading.Go(func() {
		for !stop.Load() {
			resp, err := n.Read(read, desc)
			if err != nil {
				t.Error(err)
				return
			}
			// Every entry writes the key, and one in three deletes it.
			found, deleted := resp.Result.Results[0].Kvs, resp.Revision%3 == 0
			if deleted != (len(found) == 0) || !deleted && found[0].ModRevision != resp.Revision {
				t.Errorf("got %v", resp)
				return
			}
		}
	})
	for range 5000 {
		op := put("k", "")
		if (st.Applied.Index+1)%3 == 0 {
			op = &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte("k")}}}
		}
		n.write(st, request(nil, op))
	}
	stop.Store(true)
	reading.Wait()
}
