package state

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
)

// A holder evaluates ahead of its store by any number of writes. It must answer, and end up,
// as one does that commits each write before it looks at the next.
func TestPendingWritesChangeNoAnswer(t *testing.T) {
	key := rapid.Map(rapid.IntRange(0, 7), func(i int) string { return fmt.Sprintf("g}%d", i) })
	op := rapid.Custom(func(t *rapid.T) *api.Op {
		from, to := key.Draw(t, "key"), key.Draw(t, "end")
		return rapid.SampledFrom([]*api.Op{
			get(from), put(from, "3"), add(from, 2), add(from, -3),
			{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte(from)}}},
			{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte(from), End: []byte(to)}}},
			scan(&api.Scan{Start: []byte(from), End: []byte(to), MaxKeys: 3}),
			scan(&api.Scan{Start: []byte(from), End: []byte(to), MaxKeys: 3, Reverse: true}),
		}).Draw(t, "op")
	})
	ahead, serial := newNode(t), newNode(t)
	st, serialState := ahead.create(1, "", ""), serial.create(1, "", "")
	evaluator, writes := ahead.NewEvaluator(st), 0
	rapid.Check(t, func(t *rapid.T) {
		var logged []Evaluation
		store := func(count int) {
			for _, e := range logged[:count] {
				ahead.w.Store(e.Command.Data)
				must(ahead.t, ahead.w.Commit())
				if rapid.Bool().Draw(t, "told") {
					evaluator.Stored(e.Number)
				}
			}
			logged = logged[count:]
		}
		for range 30 {
			writes++
			req := request(id(now, writes-rapid.IntRange(0, 1).Draw(t, "reuse")), rapid.SliceOfN(op, 1, 4).Draw(t, "ops")...)
			shape, _ := shapeFor(req, st.Desc)
			out, err := evaluator.Evaluate(req, shape, now)
			if want := serial.write(serialState, req); err != nil || !proto.Equal(out.Response, want) {
				t.Fatalf("got %v, %v; want %v", out.Response, err, want)
			}
			if logged = append(logged, out); rapid.IntRange(0, 4).Draw(t, "commit") == 0 {
				store(rapid.IntRange(0, len(logged)).Draw(t, "count"))
			}
		}
		store(len(logged))
		if got, want := ahead.dump(dataPrefix), serial.dump(dataPrefix); !maps.Equal(got, want) {
			t.Fatalf("the store has %q, want %q", got, want)
		}
	})
}

func TestChangedValueIsNeitherServedNorBuiltUpon(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "")
	n.write(st, request(nil, put("k", "1000")))
	key := dataKey(nil, 0, []byte("k"))
	must(t, n.db.Set(key, []byte(strings.Replace(n.dump(dataPrefix)[string(key)], "1000", "9000", 1)), pebble.NoSync))

	_, readErr := n.Read(request(nil, get("k")), st.Desc)
	req := request(nil, add("k", 1))
	shape, _ := shapeFor(req, st.Desc)
	if _, writeErr := n.NewEvaluator(st).Evaluate(req, shape, now); !errors.Is(readErr, ErrCorrupt) || !errors.Is(writeErr, ErrCorrupt) {
		t.Errorf("the read got %v, and the write %v", readErr, writeErr)
	}
}

func TestBatchThatWouldNotFitInTheLogIsRefused(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "")
	var keep []*api.Op
	for i := range 9 {
		key := fmt.Sprintf("g}%d", i)
		n.write(st, request(nil, put(key, strings.Repeat("v", 1<<20))))
		keep = append(keep, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(key), KeepValue: true}}})
	}
	before := *st
	if resp := n.write(st, request(nil, keep...)); resp.Error.GetCode() != api.Code_CODE_INVALID || st.Revision != before.Revision {
		t.Errorf("nine values: got %v", resp.Error)
	}
	if resp := n.write(st, request(nil, keep[:7]...)); resp.Error != nil || st.Size != before.Size {
		t.Errorf("seven values: got %v, and a size of %d from %d", resp.Error, st.Size, before.Size)
	}
}
