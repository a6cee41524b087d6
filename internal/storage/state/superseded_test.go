package state

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestReclaimFreesTheLastRecordsThatABackfillLeaves(t *testing.T) {
	const count, size = 100, 16 << 10
	fs := &gaugedFS{FS: vfs.NewMem()}
	fs.free.Store(1)
	n := open(t, Options{FS: fs, Dir: "state", MemTableBytes: 8 << 20, SpareBytes: 1})
	st := n.create(1, "", "")
	prefix := dataExtent(extent{}, st.Desc.Space, st.Desc.Span).lo
	for i := range count {
		must(t, n.db.Set([]byte(string(prefix)+merchant(i)), []byte("\x01\x01\x00"+noise(size)), pebble.NoSync))
	}
	must(t, n.Compact(t.Context(), st.Desc))
	_, err := n.NewWriter().BackfillChecksums(st.Desc, nil, 2*count*size)
	must(t, errors.Join(err, n.Flush(), n.Reclaim(t.Context())))
	if stored, err := n.Estimate(st.Desc); err != nil || stored > count*size*5/4 || n.BackfillSteps() != 1 {
		t.Errorf("after %d steps, %d bytes of values take %d: %v", n.BackfillSteps(), count*size, stored, err)
	}
}

func TestABackfillNeedsNoRoomForASecondCopy(t *testing.T) {
	const count, size, buffer, spare = 400, 16 << 10, 1 << 20, 1 << 30
	fs := &gaugedFS{FS: vfs.NewMem()}
	fs.free.Store(spare)
	n := open(t, Options{FS: fs, Dir: "state", MemTableBytes: buffer, SpareBytes: spare})
	st := n.create(1, "", "")
	prefix := dataExtent(extent{}, st.Desc.Space, st.Desc.Span).lo
	for i := range count {
		// A version and two revisions come before the value.
		must(t, n.db.Set([]byte(string(prefix)+merchant(i)), []byte("\x01\x01\x00"+noise(size)), pebble.NoSync))
	}
	must(t, n.Compact(t.Context(), st.Desc))

	refused := false
	for from := []byte{}; from != nil; {
		fs.free.Store(spare - 1)
		_, err := n.MakeRoomToBackfill()
		refused = refused || errors.Is(err, syscall.ENOSPC)
		fs.free.Store(spare)
		if roomy, err := n.MakeRoomToBackfill(); roomy || err != nil {
			t.Fatalf("with room only to compact, it gave %t and %v", roomy, err)
		}
		from, err = n.NewWriter().BackfillChecksums(st.Desc, from, buffer/4)
		must(t, err)
		stored, err := n.Estimate(st.Desc)
		must(t, err)
		if stored > count*size+2*buffer {
			t.Fatalf("%d bytes of values take %d", count*size, stored)
		}
	}
	if !refused {
		t.Error("the backfill went on with no room to compact")
	}
	if len(n.value(st, merchant(count-1))) != size {
		t.Error("the last key has lost its value")
	}
}
