package state

import (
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
