package state

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minReclaim is the least space that is worth a compaction.
	minReclaim = 1 << 20
	// worthTidying is the most bytes that Tidy rewrites for each that it frees.
	worthTidying = 4
	// maxRecordTables is what about 40 large snapshots bring.
	maxRecordTables = 128
	// compactionWrite is Pebble's category for the tables that a compaction makes.
	compactionWrite vfs.DiskWriteCategory = "pebble-compaction"
	// refusalPause keeps Pebble from spinning: it tries a flush again at once, and also a
	// compaction within level 0.
	refusalPause = 200 * time.Millisecond
)

// Reclaim frees the space of deleted and replaced values, and of what BackfillChecksums has rewritten, whatever that costs. Pebble does so only under the pressure
// of new writes, which a full node refuses. Deletions count once Pebble has flushed
// and weighed them, which it does in the background, so the latest take another call.
func (e *Engine) Reclaim(ctx context.Context) error {
	// Even after a failure, since snapshots may as well have the room that compactions cannot use.
	defer e.intake.installed.Add(-e.intake.installed.Load())
	// Flush would outlast ctx on a disk with no room at all.
	if _, err := e.db.AsyncFlush(); err != nil {
		return err
	}
	if _, err := e.freeSuperseded(ctx, 1); err != nil && !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	for _, t := range slices.Concat(levels...) {
		if garbageUnder(&t) < minReclaim {
			continue
		}
		// In parts, each of which frees its inputs as it ends. A table that finds no
		// room may have it after the next.
		end := append(slices.Clone(t.Largest.UserKey), 0)
		if err = e.db.Compact(ctx, t.Smallest.UserKey, end, true); err != nil && !errors.Is(err, syscall.ENOSPC) {
			return err
		}
	}
	return cmp.Or(e.reclaimSurplus(ctx), err)
}

// FlushDeletions starts a flush if keys have been deleted since its last call or Tidy's. Pebble repeats a compaction
// that finds no room, and Reclaim waits behind it. Only deletions that have been flushed can make it fit.
func (e *Engine) FlushDeletions() (err error) {
	if e.tidiness.deleted.Swap(false) {
		_, err = e.db.AsyncFlush()
	}
	return err
}

// garbageUnder estimates the bytes that a table's deletions would free.
func garbageUnder(t *pebble.SSTableInfo) uint64 {
	return t.TableStats.PointDeletionsBytesEstimate + t.TableStats.RangeDeletionsBytesEstimate
}

// tidiness is what Tidy knows of the deletions that Pebble has not weighed yet.
type tidiness struct {
	// deleted is set by each commit that deletes, and cleared when Tidy or FlushDeletions flushes.
	deleted atomic.Bool
	// written is set by each commit or snapshot that changes users' keys. idleCalls counts
	// Tidy's calls since it last found that, and is Tidy's alone.
	written   atomic.Bool
	idleCalls int
	// flushes is how many there had been at the end of Tidy's last call, and is Tidy's alone.
	flushes int64
	// liveBytes is the most that the ranges have had since Tidy last found the store quiet, and is also Tidy's alone.
	liveBytes int64
}

// Tidy frees the space of deleted and replaced values wherever they are a good part of what is stored.
// Without it a store that gets few writes would keep them for ever. Deletions that are still
// in memory take up to three calls. One goroutine should call it, a few times a minute.
func (e *Engine) Tidy(ctx context.Context) error {
	m := e.db.Metrics()
	// A busy store flushes by itself, and more flushes would only cost it compactions.
	// Tables that a pin has outlived are obsolete, and Pebble deletes them only at its next flush.
	quiet := m.Flush.Count == e.tidiness.flushes
	if quiet && (e.tidiness.deleted.Swap(false) || m.Table.ObsoleteSize >= minReclaim) {
		if _, err := e.db.AsyncFlush(); err != nil {
			return err
		}
	}
	defer func() { e.tidiness.flushes = e.db.Metrics().Flush.Count }()
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	if err := e.mergeRecordTables(ctx, levels); err != nil {
		return err
	}
	// A compaction cannot drop what an open snapshot still shows, and would be repeated in vain.
	pinned := func(t pebble.SSTableInfo) bool {
		return m.Snapshots.Count > 0 && t.LargestSeqNum >= m.Snapshots.EarliestSeqNum
	}
	if m.Snapshots.Count > 0 {
		e.tidiness.idleCalls = 0 // What they pin must be freed soon after they close.
	}
	useless := func(t pebble.SSTableInfo) bool { return garbageUnder(&t) == 0 || pinned(t) }
	for _, heap := range garbageHeaps(slices.DeleteFunc(slices.Concat(levels...), useless)) {
		if err := e.compactIfItPays(ctx, heap); err != nil {
			return err
		}
	}
	return e.tidySurplus(ctx, quiet, pinned)
}

// mergeRecordTables compacts the replicas' own records once they lie in many tables. Each large snapshot brings
// three tiny ones, which may land in the last level. Pebble would leave thousands there, for each start to open.
func (e *Engine) mergeRecordTables(ctx context.Context, levels [][]pebble.SSTableInfo) error {
	count := 0
	for _, level := range levels[1:] {
		for i := range level {
			if recordsExtent.contains(level[i].Smallest.UserKey) {
				count++
			}
		}
	}
	if count <= maxRecordTables {
		return nil
	}
	// Pebble rewrites a table of the last level only under one from above. These keys are never stored,
	// so deleting them only makes tables that span the records, on either side of separateTables' bound.
	w := e.NewWriter()
	defer w.close()
	for _, key := range [][]byte{{notePrefix}, {rangePrefix, 0xff}, {sparePrefix}, {spareTombstonePrefix}} {
		w.fail(w.batch.Delete(key, nil))
	}
	if err := w.Commit(); err != nil {
		return err
	}
	return e.db.Compact(ctx, recordsExtent.lo, []byte{spareTombstonePrefix}, false)
}

func (e *Engine) compactIfItPays(ctx context.Context, heap garbageHeap) error {
	if heap.bytes < minReclaim {
		return nil
	}
	stored, err := e.db.EstimateDiskUsage(heap.lo, heap.hi)
	if err != nil || stored > heap.bytes*worthTidying {
		return err
	}
	return e.db.Compact(ctx, heap.lo, heap.hi, true)
}

// garbageHeap is an extent, and the bytes that the deletions in it would free.
type garbageHeap struct {
	extent
	bytes uint64
}

// garbageHeaps joins the tables that overlap, since one compaction serves them all.
func garbageHeaps(tables []pebble.SSTableInfo) []garbageHeap {
	return joinOverlapping(tables, garbageUnder)
}

func joinOverlapping(tables []pebble.SSTableInfo, bytesOf func(*pebble.SSTableInfo) uint64) (heaps []garbageHeap) {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	for _, t := range tables {
		x := tableExtent(&t)
		if len(heaps) == 0 || !heaps[len(heaps)-1].contains(x.lo) {
			heaps = append(heaps, garbageHeap{extent: x})
		}
		last := &heaps[len(heaps)-1]
		last.extent, last.bytes = last.with(x), last.bytes+bytesOf(&t)
	}
	return heaps
}

// CheckRoomToFlush fails if the disk may not hold a write buffer, so that Flush could wait for ever.
func (e *Engine) CheckRoomToFlush() error { return e.checkRoom(min(e.options.MemTableSize, e.spare)) }

// checkRoom fails with ENOSPC if the disk has fewer bytes free.
func (e *Engine) checkRoom(needed uint64) error {
	if needed == 0 {
		return nil
	}
	usage, err := e.fs.GetDiskUsage(e.dir)
	if err == nil && usage.AvailBytes < needed {
		err = fmt.Errorf("the disk has %d MiB free, and must keep %d: %w", usage.AvailBytes>>20, needed>>20, syscall.ENOSPC)
	}
	return err
}

// sparingFS fails a compaction that is about to use the last of the disk. Pebble
// has no limit on a compaction's size, and frees its inputs only at the end. After
// a failure it deletes the output, and leaves the tables below level 0 alone for 30 s.
type sparingFS struct {
	vfs.FS
	spare uint64
	// refused makes the next table wait. The compaction that is refused must not, since
	// until it fails its output takes the space, and the disk looks too full for Reclaim.
	refused atomic.Bool
}

func (fs *sparingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWrite {
		if fs.refused.Swap(false) {
			time.Sleep(refusalPause)
		}
		usage, err := fs.GetDiskUsage(fs.PathDir(name))
		if err != nil {
			return nil, err
		}
		if usage.AvailBytes < fs.spare {
			fs.refused.Store(true)
			return nil, fmt.Errorf("putting off a compaction, to leave %d MiB for the log: %w", fs.spare>>20, syscall.ENOSPC)
		}
	}
	return fs.FS.Create(name, category)
}

func (fs *sparingFS) Unwrap() vfs.FS { return fs.FS }
