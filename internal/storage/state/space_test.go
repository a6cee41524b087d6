package state

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
)

// gaugedFS reports whatever free space it is told to.
type gaugedFS struct {
	vfs.FS
	free atomic.Uint64
}

func (fs *gaugedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.free.Load()}, nil
}

func TestReclaimFreesDeletedKeysButSparesTheLog(t *testing.T) {
	const count, size, spare = 400, 16 << 10, 1 << 30
	fs := &gaugedFS{FS: vfs.NewMem()}
	fs.free.Store(spare)
	n := open(t, Options{FS: fs, Dir: "state", SpareBytes: spare})
	st := n.create(1, "", "")
	stored := func() int64 {
		bytes, err := n.Estimate(st.Desc)
		must(t, err)
		return bytes
	}
	value, noise := make([]byte, size), rand.NewChaCha8([32]byte{})
	for i := range count {
		_, _ = noise.Read(value)
		n.write(st, request(id(now, i), put(merchant(i), string(value))))
	}
	must(t, n.Compact(t.Context(), st.Desc))

	fs.free.Store(spare - 1)
	for i := 0; i < count; i += 2 {
		n.write(st, request(id(now, count+i), &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte(merchant(i))}}}))
	}
	must(t, n.Flush()) // A flush is never refused.
	for !weighed(n.db) {
		runtime.Gosched()
	}
	if err := n.Reclaim(t.Context()); !errors.Is(err, syscall.ENOSPC) || stored() < count*size {
		t.Fatalf("with too little room, Reclaim returned %v and left %d bytes", err, stored())
	}

	fs.free.Store(spare)
	must(t, n.Reclaim(t.Context()))
	if left := stored(); left > count*size*6/10 {
		t.Errorf("%d of %d bytes are left, after half were deleted", left, count*size)
	}
	if n.value(st, merchant(count-1)) != string(value) {
		t.Error("a key that was not deleted has lost its value")
	}
}

func weighed(db *pebble.DB) bool {
	m := db.Metrics()
	return m.Table.InitialStatsCollectionComplete && m.Table.PendingStatsCollectionCount == 0 && m.Table.Garbage.PointDeletionsBytesEstimate > 0
}

func TestTidyFreesSpaceOnlyWhereThatPays(t *testing.T) {
	const count, size = 800, 16 << 10
	for name, test := range map[string]struct {
		// Of the keys, one in every is deleted. Zero deletes them as a span.
		every         int
		pinned, frees bool
	}{
		"a span":               {frees: true},
		"half of the keys":     {every: 2, frees: true},
		"a tenth of the keys":  {every: 10},
		"keys that a pin sees": {every: 2, pinned: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := open(t, Options{FS: vfs.NewMem(), Dir: "state"})
			st := n.create(1, "", "")
			for i := range count {
				n.write(st, request(id(now, i), put(merchant(i), noise(size))))
			}
			must(t, n.Compact(t.Context(), st.Desc))
			if test.pinned {
				defer n.db.NewSnapshot().Close()
			}
			if test.every == 0 {
				n.write(st, request(id(now, count), &api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte(merchant(1)), End: []byte(merchant(count - 1))}}}))
			}
			for i := 0; test.every > 0 && i < count; i += test.every {
				n.write(st, request(id(now, count+i), &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte(merchant(i))}}}))
			}
			compactions := n.db.Metrics().Compact.Count
			eventually(t, "the deletions have been weighed, or are gone", func() bool {
				must(t, n.Tidy(t.Context()))
				m := n.db.Metrics()
				return m.Compact.Count > compactions || m.Table.Garbage.PointDeletionsBytesEstimate+m.Table.Garbage.RangeDeletionsBytesEstimate > 0
			})
			must(t, n.Tidy(t.Context()))
			left, err := n.Estimate(st.Desc)
			must(t, err)
			if ran := n.db.Metrics().Compact.Count - compactions; test.frees && left > count*size*6/10 || !test.frees && ran > 0 {
				t.Errorf("%d of %d bytes are left after %d compactions", left, count*size, ran)
			}
			if len(n.value(st, merchant(count-1))) != size {
				t.Error("a key that was not deleted has lost its value")
			}
		})
	}
}

func TestASnapshotSparesTheLog(t *testing.T) {
	bothSizes(t, func(t *testing.T, size int) {
		const spare = 1 << 30
		from := newNode(t)
		st := from.create(1, "", "")
		from.fill(st, "k", size)
		fs := &gaugedFS{FS: vfs.NewMem()}
		to := open(t, Options{FS: fs, Dir: "state", SpareBytes: spare})
		if err := to.CheckRoomToFlush(); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("with no room at all, a flush is promised %v", err)
		}
		for free, want := range map[uint64]error{spare - 1: syscall.ENOSPC, spare: nil} {
			fs.free.Store(free)
			if _, err := to.install(from.snapshot(st)); !errors.Is(err, want) {
				t.Errorf("with %d bytes free: got %v, want %v", free, err, want)
			}
		}
	})
}

// A rebuild copies one range after another, and only a compaction frees the copies that it has replaced.
func TestASnapshotLeavesRoomToCompact(t *testing.T) {
	const spare = 1 << 30
	from := newNode(t)
	st := from.create(1, "", "")
	from.fill(st, "k", 100)
	fs := &gaugedFS{FS: vfs.NewMem()}
	to := open(t, Options{FS: fs, Dir: "state", SpareBytes: spare})
	want := func(when string, free uint64, want error) {
		t.Helper()
		fs.free.Store(free)
		if _, err := to.install(from.snapshot(st)); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", when, err, want)
		}
	}
	want("with ample room", sparesInReserve*spare, nil)
	want("the first below the reserve", spare, nil)
	want("the next", spare, syscall.ENOSPC)
	want("the next, with room to compact", 2*spare, nil)
	must(t, to.Reclaim(t.Context()))

	other, err := to.Receive(bytes.NewReader(from.snapshot(st)))
	must(t, err)
	must(t, other.Stage())
	want("beside one that is staged", spare, syscall.ENOSPC)
	other.Discard()
	want("once the replaced copies are freed", spare, nil)
}

func TestAVitalSnapshotUsesTheRoomThatCompactionsLeave(t *testing.T) {
	const spare = 16 * large
	for name, c := range map[string]struct {
		size, count int
		free        uint64
		want        error
	}{
		"a small one, with no room":        {small, 1, 0, nil},
		"many small ones, with no room":    {maxSmallSnapshot / 2, 3, 0, syscall.ENOSPC},
		"a large one that leaves as much":  {large, 1, 2 * large, nil},
		"a large one that leaves less":     {large, 1, large / 2, syscall.ENOSPC},
		"many that leave the log its room": {large, 6, spare / 4, nil},
		"many that do not":                 {large, 6, spare/4 - 1, syscall.ENOSPC},
	} {
		t.Run(name, func(t *testing.T) {
			from := newNode(t)
			st := from.create(1, "", "")
			from.fill(st, "k", c.size)
			fs := &gaugedFS{FS: vfs.NewMem()}
			fs.free.Store(c.free)
			to := open(t, Options{FS: fs, Dir: "state", SpareBytes: spare})
			var err error
			for i := 0; i < c.count && err == nil; i++ {
				in, failure := to.Receive(bytes.NewReader(from.snapshot(st)))
				must(t, failure)
				in.Vital = true
				if err = in.Stage(); err == nil {
					err = in.Install()
				}
				in.Discard()
			}
			if !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestNewReplicasThatComeTogetherStopShortOfTheReserve(t *testing.T) {
	const spare = 16 * large
	from := newNode(t)
	st := from.create(1, "", "")
	from.fill(st, "k", large)
	st.Size = large
	fs := &gaugedFS{FS: vfs.NewMem()}
	to := open(t, Options{FS: fs, Dir: "state", SpareBytes: spare})
	stage := func(want error) *Incoming {
		t.Helper()
		in, err := to.Receive(bytes.NewReader(from.snapshot(st)))
		must(t, err)
		in.Optional = true
		if err := in.Stage(); !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
		return in
	}
	const floor = sparesInReserve * spare * 3 / 2
	fs.free.Store(floor + large - 1)
	stage(syscall.ENOSPC).Discard()
	fs.free.Store(floor + large)
	first := stage(nil)
	fs.free.Store(floor)
	stage(syscall.ENOSPC).Discard()
	first.Discard()
	fs.free.Store(floor + large)
	stage(nil).Discard()
}
