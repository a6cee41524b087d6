package state

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

const (
	// erasePause spaces Erase's looks at what it waits for.
	erasePause = 100 * time.Millisecond
	// maxManifestFlushes replaces the manifest of a store of some dozens of tables twice.
	maxManifestFlushes = 64
)

// Erase returns once no table has anything of spans of users' keys, which must have been cleared: no value, no part
// of a transaction and no stored response. It waits for the snapshots and pins that may show them to close.
func (e *Engine) Erase(ctx context.Context, spans []keys.Span) error {
	if err := e.awaitSnapshots(ctx); err != nil {
		return err
	}
	// Responses lie in every bucket, and those that have been forgotten cannot even be listed.
	if err := e.rewrite(ctx, prefixExtent(idPrefix)); err != nil {
		return err
	}
	for _, span := range spans {
		x := dataExtent(extent{}, api.Space_SPACE_USER, span)
		stored, err := e.storesAny(ctx, x)
		if stored && err == nil {
			if err = e.rewrite(ctx, x); err == nil {
				stored, err = e.storesAny(ctx, x)
			}
		}
		if err != nil {
			return err
		} else if stored {
			return fmt.Errorf("the tables still have keys in %v", span)
		}
	}
	return errors.Join(e.replaceManifests(), e.awaitObsolete(ctx))
}

// awaitSnapshots flushes, and waits until no snapshot keeps a compaction from dropping what has been deleted so far.
func (e *Engine) awaitSnapshots(ctx context.Context) error {
	if err := e.CheckRoomToFlush(); err != nil {
		return err
	}
	if err := e.db.Flush(); err != nil {
		return err
	}
	levels, err := e.db.SSTables()
	var latest pebble.SeqNum
	for _, t := range slices.Concat(levels...) {
		latest = max(latest, t.LargestSeqNum)
	}
	for m := e.db.Metrics(); err == nil && m.Snapshots.Count > 0 && m.Snapshots.EarliestSeqNum <= latest; m = e.db.Metrics() {
		err = pauseErasing(ctx)
	}
	return err
}

// storesAny also counts keys that have been deleted or replaced, and the deletions, which name them.
func (e *Engine) storesAny(ctx context.Context, x extent) (bool, error) {
	stats, err := e.db.ScanStatistics(ctx, x.lo, x.hi, pebble.ScanStatisticsOptions{})
	return stats.BytesRead > 0, err
}

// rewrite compacts every table that overlaps x. Pebble rewrites a table of the last level only under one from
// above, and a snapshot may have left deleted keys there. So each gets the deletion of a key that cannot exist.
func (e *Engine) rewrite(ctx context.Context, x extent) error {
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	var all extent
	for level, tables := range levels {
		for i := range tables {
			if t := tableExtent(&tables[i]); t.overlaps(x) {
				all = all.with(x)
				if level == len(levels)-1 {
					key := impossibleAfter(t.lo)
					all, err = all.with(extent{key, keys.Next(key)}), errors.Join(err, e.db.Delete(key, pebble.NoSync))
				}
			}
		}
	}
	if err != nil || all.lo == nil {
		return err
	}
	return e.db.Compact(ctx, all.lo, all.hi, true)
}

// impossibleAfter returns a key that is too long to be stored, and sorts just after key.
func impossibleAfter(key []byte) []byte { return slices.Concat(key, make([]byte, 2*batch.MaxKeyBytes)) }

// replaceManifests is rid of the lists that name erased tables' first and last keys: the present one, and the one
// that Pebble keeps before it. Pebble starts a new list only when enough has been added, which in a large store takes
// too many flushes. That is left to do so in its own time.
func (e *Engine) replaceManifests() error {
	seen := map[string]bool{}
	for range maxManifestFlushes {
		store, err := pebble.Peek(e.dir, e.fs)
		if err != nil {
			return err
		}
		if seen[store.ManifestFilename] = true; len(seen) > 2 {
			break
		}
		if err := errors.Join(e.db.Delete(impossibleAfter(formatKey), pebble.NoSync), e.db.Flush()); err != nil {
			return err
		}
	}
	return nil
}

// awaitObsolete waits until each table that is now on the disk has been deleted, or been found in use.
func (e *Engine) awaitObsolete(ctx context.Context) error {
	var doubtful []string
	for first := true; ; first = false {
		names, err := e.fs.List(e.dir)
		if err != nil {
			return err
		}
		if first {
			doubtful = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, tableSuffix) })
		}
		levels, err := e.db.SSTables()
		if err != nil {
			return err
		}
		unused := map[string]bool{}
		for _, name := range names {
			unused[name] = true
		}
		for _, t := range slices.Concat(levels...) {
			delete(unused, t.BackingSSTNum.String()+tableSuffix)
		}
		if doubtful = slices.DeleteFunc(doubtful, func(name string) bool { return !unused[name] }); len(doubtful) == 0 {
			return disk.SyncDir(e.fs, e.dir)
		}
		// Pebble deletes the tables that a pin has outlived only at its next flush.
		if e.db.Metrics().Table.ObsoleteCount > 0 {
			_, err = e.db.AsyncFlush()
		}
		if err := errors.Join(err, pauseErasing(ctx)); err != nil {
			return err
		}
	}
}

func pauseErasing(ctx context.Context) error {
	select {
	case <-time.After(erasePause):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
