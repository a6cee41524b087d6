package state

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"golang.org/x/time/rate"
)

// iterOptions turns on the last level's filters, which Pebble skips by default on
// the guess that lookups succeed. Most of a write's lookups are for new keys.
var iterOptions = pebble.IterOptions{UseL6Filters: true}

// flushesPerCompaction is how many flushes share one rewrite of the base level. Pebble's
// default is two. Each that waits is one more table for a scan to read.
const flushesPerCompaction = 4

func pebbleOptions(opts Options, damage *atomic.Pointer[error]) *pebble.Options {
	log := &pebbleLogger{Logger: opts.Logger, errors: rate.Sometimes{Interval: time.Second}}
	o := &pebble.Options{
		// With a file system given, Pebble adds no stall detector. The store's
		// heartbeats notice a stall far sooner.
		FS:         opts.FS,
		DisableWAL: true,
		// Named, so that a newer Pebble does not upgrade the files by itself.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		// Pebble charges memtables to the cache.
		CacheSize:                   opts.CacheBytes + 2*opts.MemTableBytes,
		MemTableSize:                uint64(opts.MemTableBytes),
		MemTableStopWritesThreshold: 4,
		// A write stall silences the node, so prefer slower reads to one. Small snapshots
		// bring some 25 flushes a second, which is 100 levels during one long compaction.
		L0StopWritesThreshold:      1000,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		// Posts land all over the key space, so each compaction out of level 0 rewrites
		// the whole base level. A larger one means fewer levels to search and rewrite.
		LBaseMaxBytes: 256 << 20,
		// Pebble counts each overlapping flush twice.
		L0CompactionThreshold: 2 * flushesPerCompaction,
		Logger:                log,
		EventListener: &pebble.EventListener{
			WriteStallBegin: func(stall pebble.WriteStallBeginInfo) { log.Warn("writes are stalled", "reason", stall.Reason) },
			BackgroundError: func(err error) {
				// Installing a snapshot cancels compactions of its keys, and Pebble tries again.
				if !errors.Is(err, pebble.ErrCancelledCompaction) {
					log.Errorf("%v", err)
				}
			},
			// The default ends the process. The read that found it fails instead.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				log.Errorf("%v", info)
				damage.Store(new(fmt.Errorf("%w: %s: %w", ErrCorrupt, info.Path, info.Details)))
			},
		},
	}
	if opts.SpareBytes > 0 {
		o.FS = sparingFS{opts.FS, opts.SpareBytes}
	}
	// Otherwise an ingest that overlaps a memtable is durable only through the WAL.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	o.Experimental.FileCacheShards = 2
	// Scans start no compactions. The keys that are read most are also written most, so
	// the next flush would undo the work.
	o.Experimental.ReadSamplingMultiplier = -1
	// Deleting gigabytes at once holds up the log's syncs. Pebble goes faster when space is short.
	o.TargetByteDeletionRate = 128 << 20
	o.MaxOpenFiles = 16_000 // every table of 500 GiB
	// A compaction rewrites one table and about ten below it. Pebble would double
	// their size at each level, to 512 MiB.
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = min(int64(8<<20)<<level, tableBytes)
	}
	// Large enough for one index block a table, which saves a lookup in each level.
	o.Levels[0].IndexBlockSize = 256 << 10
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	o.EnsureDefaults()
	return o
}

type pebbleLogger struct {
	*slog.Logger
	// errors thins the log: Pebble retries a failed flush with no pause.
	errors rate.Sometimes
}

func (l *pebbleLogger) Infof(format string, args ...any) {
	l.Debug("pebble", "detail", fmt.Sprintf(format, args...))
}

func (l *pebbleLogger) Errorf(format string, args ...any) {
	l.errors.Do(func() { l.Error("the state engine failed", "error", fmt.Sprintf(format, args...)) })
}

// Fatalf must not return: Pebble calls it when it cannot tell what is on disk.
func (l *pebbleLogger) Fatalf(format string, args ...any) {
	panic("state engine: " + fmt.Sprintf(format, args...))
}
