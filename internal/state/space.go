package state

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minReclaim is the least space that is worth a compaction.
	minReclaim = 1 << 20
	// compactionWrite is Pebble's category for the tables that a compaction makes.
	compactionWrite vfs.DiskWriteCategory = "pebble-compaction"
	// refusalPause keeps Pebble from spinning: within level 0 it tries again at once.
	refusalPause = 200 * time.Millisecond
)

// Reclaim frees the space of deleted keys. Pebble does so only under the pressure
// of new writes, which a full node refuses. Deletions count once Pebble has flushed
// and weighed them, which it does in the background, so the latest take another call.
func (e *Engine) Reclaim(ctx context.Context) error {
	// Flush would outlast ctx on a disk with no room at all.
	if _, err := e.db.AsyncFlush(); err != nil {
		return err
	}
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	for _, t := range slices.Concat(levels...) {
		if t.TableStats.PointDeletionsBytesEstimate+t.TableStats.RangeDeletionsBytesEstimate < minReclaim {
			continue
		}
		// In parts, each of which frees its inputs as it ends. A table that finds no
		// room may have it after the next.
		end := append(slices.Clone(t.Largest.UserKey), 0)
		if err = e.db.Compact(ctx, t.Smallest.UserKey, end, true); err != nil && !errors.Is(err, syscall.ENOSPC) {
			return err
		}
	}
	return err
}

// sparingFS fails a compaction that is about to use the last of the disk. Pebble
// has no limit on a compaction's size, and frees its inputs only at the end. After
// a failure it deletes the output, and leaves the tables below level 0 alone for 30 s.
type sparingFS struct {
	vfs.FS
	spare uint64
}

func (fs sparingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWrite {
		usage, err := fs.GetDiskUsage(fs.PathDir(name))
		if err != nil {
			return nil, err
		}
		if usage.AvailBytes < fs.spare {
			time.Sleep(refusalPause)
			return nil, fmt.Errorf("putting off a compaction, to leave %d MiB for the log: %w", fs.spare>>20, syscall.ENOSPC)
		}
	}
	return fs.FS.Create(name, category)
}

func (fs sparingFS) Unwrap() vfs.FS { return fs.FS }
