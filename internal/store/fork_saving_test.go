package store

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// crampedFS has room for the log and the engine, and none for saved files.
type crampedFS struct {
	vfs.FS
	// honest means that it shows that beforehand, and would let a copy take its reserve.
	honest bool
	// room is what an honest one has above its reserve.
	room uint64
}

func (fs crampedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if !fs.honest {
		return fs.FS.GetDiskUsage(path)
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: disk.MaxReserve + fs.room}, nil
}

func (fs crampedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !fs.honest && strings.Contains(name, ".history") {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(name, category)
}

func TestACopyThatCannotBeSavedWaitsForRoomAndRaisesAnAlarm(t *testing.T) {
	for name, honest := range map[string]bool{"at the reserve": true, "with no free block": false} {
		t.Run(name, func(t *testing.T) {
			c, n := newSite(t, voters(3)...)
			c.result(n.write("z", "kept"))
			roomy := n.loop.FS
			n.loop.FS = crampedFS{FS: roomy, honest: honest}
			n.Lifecycle.StopForked(n.Replicas.Get(theRange))
			if c.advance(3 * time.Second); n.Monitor.Status().Unsaved != 1 {
				t.Errorf("the node reports %d unsaved copies", n.Monitor.Status().Unsaved)
			}
			n.loop.FS = roomy
			if c.advance(2 * time.Second); !slices.Equal(n.keptValues("z"), []string{"kept"}) || n.Monitor.Status().Unsaved > 0 {
				t.Errorf("with room, the node keeps %v and reports %d unsaved copies", n.keptValues("z"), n.Monitor.Status().Unsaved)
			}
		})
	}
}

func TestACopyIsSavedIfItFitsOnceItIsCompressed(t *testing.T) {
	const size = 64 << 10
	c, n := newSite(t, voters(3)...)
	c.result(n.write("large", strings.Repeat("x", size)))
	n.loop.FS = crampedFS{FS: n.loop.FS, honest: true, room: size / 4}
	n.Lifecycle.StopForked(n.Replicas.Get(theRange))
	c.advance(3 * time.Second)
	if kept, unsaved := n.keptValues("large"), n.Monitor.Status().Unsaved; len(kept) == 0 || unsaved > 0 {
		t.Errorf("%d copies have the large value, and %d are unsaved", len(kept), unsaved)
	}
}
