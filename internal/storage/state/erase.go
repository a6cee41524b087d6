package state

import (
	"cmp"
	"context"
	"errors"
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
	// Pebble keeps its manifest, and the one before.
	keptManifests  = 2
	manifestPrefix = "MANIFEST-"
)

// Erase returns once no table has anything of spans of users' keys, which must have been cleared: no value, no part
// of a transaction and no stored response. It waits for the snapshots and pins that may show them to close.
func (e *Engine) Erase(ctx context.Context, spans []keys.Span) error {
	if err := e.awaitSnapshots(ctx); err != nil {
		return err
	}
	// Responses lie in every bucket, and those that have been forgotten cannot even be listed.
	extents := []extent{prefixExtent(idPrefix)}
	for _, span := range spans {
		extents = append(extents, dataExtent(extent{}, api.Space_SPACE_USER, span))
	}
	// The first pass takes everything to the last level, and outlasts any compaction that began while a snapshot was open.
	if err := e.compactAll(ctx, extents); err != nil {
		return err
	}
	touched, err := e.touchLastLevel(extents)
	if err != nil {
		return err
	}
	if err := errors.Join(e.compactAll(ctx, touched), e.replaceManifests(ctx)); err != nil {
		return err
	}
	return e.awaitObsolete(ctx)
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

func (e *Engine) compactAll(ctx context.Context, extents []extent) error {
	for _, x := range extents {
		if err := e.db.Compact(ctx, x.lo, x.hi, true); err != nil {
			return err
		}
	}
	return nil
}

// touchLastLevel deletes a key that cannot exist from each of the last level's tables that overlaps the extents, and returns
// those keys. Pebble rewrites such a table only under one from above, and a snapshot may have left deleted keys in it.
func (e *Engine) touchLastLevel(extents []extent) (touched []extent, _ error) {
	levels, err := e.db.SSTables()
	if err != nil {
		return nil, err
	}
	for _, t := range levels[len(levels)-1] {
		if slices.ContainsFunc(extents, tableExtent(&t).overlaps) {
			key := impossibleAfter(t.Smallest.UserKey)
			touched, err = append(touched, extent{key, keys.Next(key)}), errors.Join(err, e.db.Delete(key, pebble.NoSync))
		}
	}
	return touched, err
}

// impossibleAfter returns a key that is too long to be stored, and sorts just after key.
func impossibleAfter(key []byte) []byte { return slices.Concat(key, make([]byte, 2*batch.MaxKeyBytes)) }

// replaceManifests is rid of the lists that name erased tables' first and last keys.
// Pebble starts a new list only when enough has been added, which in a large store takes
// too many flushes. That is left to do so in its own time.
func (e *Engine) replaceManifests(ctx context.Context) error {
	seen, key := map[string]bool{}, impossibleAfter(formatKey)
	for range maxManifestFlushes {
		store, err := pebble.Peek(e.dir, e.fs)
		if err != nil {
			return err
		}
		if seen[store.ManifestFilename] = true; len(seen) > keptManifests {
			break
		}
		if err := errors.Join(e.db.Delete(key, pebble.NoSync), e.db.Flush()); err != nil {
			return err
		}
	}
	return e.db.Compact(ctx, key, keys.Next(key), false)
}

// awaitObsolete waits until each table and manifest that is now on the disk has been deleted, or been found in use.
func (e *Engine) awaitObsolete(ctx context.Context) error {
	var doubtful []string
	for first := true; ; first = false {
		names, err := e.fs.List(e.dir)
		if err != nil {
			return err
		}
		if first {
			doubtful = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, tableSuffix) && !isManifest(name) })
		}
		levels, err := e.db.SSTables()
		if err != nil {
			return err
		}
		unused := map[string]bool{}
		for _, name := range names {
			unused[name] = true
		}
		manifests := slices.DeleteFunc(names, func(name string) bool { return !isManifest(name) })
		slices.SortFunc(manifests, func(a, b string) int { return cmp.Or(cmp.Compare(len(b), len(a)), cmp.Compare(b, a)) })
		for _, name := range manifests[:min(len(manifests), keptManifests)] {
			delete(unused, name)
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

func isManifest(name string) bool { return strings.HasPrefix(name, manifestPrefix) }

func pauseErasing(ctx context.Context) error {
	select {
	case <-time.After(erasePause):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
