package node

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store"
)

const (
	// reclaimEvery spaces a full node's attempts to free space.
	reclaimEvery = 5 * time.Second
	// roundsToTidy is how many of those periods a node that has room lets pass.
	roundsToTidy = 4
	tendEvery    = time.Second
	sweepEvery   = 250 * time.Millisecond
	// backfillSettles outlasts the flushes and compactions that follow an upgrade's rewriting of values.
	backfillSettles = time.Minute
)

// diskWatch looks after a member's data directory: its free space, and the evidence
// that it is no copy. It may wait on the disk, so nothing waits for it.
type diskWatch struct {
	fs     vfs.FS
	path   string
	dir    *datadir.Dir
	store  *store.Store
	engine *state.Engine
	log    *slog.Logger

	// space and hasBallast are tend's alone.
	space      fullness
	hasBallast bool
}

func (w *diskWatch) tend(ctx context.Context) {
	var pulsing sync.WaitGroup
	defer pulsing.Wait()
	pulsing.Go(func() {
		system.Repeat(ctx, w.log, "renewing the data directory's pulse", datadir.PulseEvery, func(context.Context) error {
			return w.dir.Pulse(w.store.Peers.Synced())
		})
	})
	system.Repeat(ctx, w.log, "tending the data directory", tendEvery, func(context.Context) error {
		if err := w.recordProof(); err != nil {
			return err
		}
		return w.checkSpace()
	})
}

// recordProof notes that a copy is current, once the store's peers have shown it.
func (w *diskWatch) recordProof() error {
	if !w.dir.Identity().Copied || !w.store.Monitor.Status().Vetted {
		return nil
	}
	if err := w.dir.ProveCurrent(); err != nil {
		return err
	}
	w.log.Info("peers have proved the copied data directory current")
	return nil
}

func (w *diskWatch) checkSpace() error {
	usage, err := w.fs.GetDiskUsage(w.path)
	if err != nil {
		return err
	}
	w.store.Server.Admission().SetDiskSize(usage.TotalBytes)
	if was := w.space.full; was != w.space.judge(usage, w.engine.BackfillSteps()) {
		w.store.Peers.SetDiskFull(w.space.full)
		w.log.Warn("free disk space has crossed the reserve", "full", w.space.full, "free_bytes", usage.AvailBytes)
	}
	return w.keepBallast(usage)
}

// reclaim lets deletes free space: where that is cheap, and on a full node everywhere. It has
// no deadline, since one compaction may take minutes.
func (w *diskWatch) reclaim(ctx context.Context) {
	var sweeping sync.WaitGroup
	defer sweeping.Wait()
	sweeping.Go(func() { w.sweep(ctx) })
	sweeping.Go(func() {
		system.Repeat(ctx, w.log, "flushing deletions", reclaimEvery, func(context.Context) error {
			if roomy, err := w.canCompact(); !roomy || !w.store.Monitor.Status().DiskFull {
				return err
			}
			return w.engine.FlushDeletions()
		})
	})
	for round := 1; system.Pause(ctx, reclaimEvery); round++ {
		roomy, err := w.canCompact()
		switch {
		case !roomy:
		case w.store.Monitor.Status().DiskFull:
			err = w.engine.Reclaim(ctx)
		case round%roundsToTidy == 0:
			err = w.engine.Tidy(ctx)
		}
		if err != nil && ctx.Err() == nil {
			w.log.Warn("cannot free the space of deleted keys", "error", err)
		}
	}
}

// canCompact comes before a flush. With no room to compact, flushes would only pile up until writes stall.
func (w *diskWatch) canCompact() (bool, error) {
	usage, err := w.fs.GetDiskUsage(w.path)
	return err == nil && usage.AvailBytes >= logReserve(usage.TotalBytes), err
}

// sweep clears away the deleted keys that requests keep stepping over.
func (w *diskWatch) sweep(ctx context.Context) {
	for system.Rest(ctx, sweepEvery) {
		if err := w.engine.Sweep(ctx); err != nil && ctx.Err() == nil {
			w.log.Warn("cannot clear away deleted keys", "error", err)
		}
	}
}

// logReserve is the part of the reserve that compactions must leave.
func logReserve(total uint64) uint64 { return disk.Reserve(total) / 3 }

// fullness follows whether a disk counts as nearly full, from one look each tendEvery.
type fullness struct {
	full bool
	// backfillSteps is the engine's count at the last look.
	backfillSteps uint64
	// lenient is how many more looks waive the margin above the reserve. It does not run down while the disk is full.
	lenient int
}

// judge waives the margin for a disk that fills while an upgrade rewrites its values. The rewriting
// gives back only what it has borrowed, so a disk that began inside the margin would stay full for ever.
func (f *fullness) judge(usage vfs.DiskUsage, backfillSteps uint64) (full bool) {
	if backfillSteps != f.backfillSteps {
		f.backfillSteps, f.lenient = backfillSteps, int(backfillSettles/tendEvery)
	} else if !f.full {
		f.lenient = max(f.lenient-1, 0)
	}
	f.full = nearlyFull(usage.AvailBytes, usage.TotalBytes, f.full && f.lenient == 0)
	return f.full
}

// nearlyFull has a disk that was full clear the reserve by a quarter, so that the
// answer does not flap.
func nearlyFull(free, total uint64, wasFull bool) bool {
	reserve := disk.Reserve(total)
	if wasFull {
		reserve += reserve / 4
	}
	return free < reserve
}
