package state

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// maxEntryOverhead is the most that an entry of a table has beyond the user's key and value: the
// key's prefix, Pebble's trailer, and the record's header, version and revisions. Taking the most
// keeps a store of small values from looking as if it were mostly garbage.
const maxEntryOverhead = dataPrefixLen + 8 + recordHeader + 24

// maxBlockBytes is a block that ends with the largest value. Pebble counts whole blocks, so at each
// end of an extent its estimate may include that much of a neighbour's live data.
const maxBlockBytes = blockBytes + batch.MaxValueBytes

// holdings compares what the tables hold with what the ranges say that they have. The difference
// is the surplus: values that have been deleted or replaced, and that still take space.
//
// Pebble's own estimate takes each deleted value for one of average size, and knows nothing of
// replaced ones. It would never free a few large values among many small ones.
type holdings struct {
	db *pebble.DB
	// levels has the tables of each level. Below level 0 they are in order, and do not overlap.
	levels [][]pebble.SSTableInfo
	// ranges are in the order of their keys.
	ranges []liveExtent
}

// liveExtent is an extent, and the bytes of the keys and values that can still be read in it.
type liveExtent struct {
	extent
	bytes int64
}

func (e *Engine) holdings() (holdings, error) {
	h := holdings{db: e.db}
	// Load would take three times as long, and leave megabytes of garbage.
	err := withCursor(e.db, func(c *cursor) error {
		return c.eachRangeRecord(func(_ ranges.ID, suffix byte, value []byte) (err error) {
			switch last := len(h.ranges) - 1; {
			case suffix == descriptorSuffix:
				space, span, err := replica.DecodeBounds(value)
				h.ranges = append(h.ranges, liveExtent{extent: dataExtent(extent{}, space, span)})
				return err
			case suffix == progressSuffix && last >= 0:
				var st replica.State
				err = st.DecodeProgress(value)
				h.ranges[last].bytes = max(st.Size, 0)
			}
			return err
		})
	})
	if err != nil {
		return holdings{}, err
	}
	slices.SortFunc(h.ranges, func(a, b liveExtent) int { return bytes.Compare(a.lo, b.lo) })
	h.levels, err = e.db.SSTables()
	return h, err
}

func (h holdings) overlapping(x extent) []liveExtent {
	return overlapping(h.ranges, x, func(r *liveExtent) extent { return r.extent })
}

// rangesIn joins the ranges that overlap x. Its extent is zero if there are none.
func (h holdings) rangesIn(x extent) (joined liveExtent) {
	for _, r := range h.overlapping(x) {
		joined = liveExtent{joined.with(r.extent), joined.bytes + r.bytes}
	}
	return joined
}

// surplus estimates the disk space that a compaction of the ranges that overlap x would free.
func (h holdings) surplus(x extent) (uint64, error) {
	live := h.rangesIn(x)
	if live.lo == nil {
		return 0, nil
	}
	var onDisk, contents, foreign float64
	for level, tables := range h.levels {
		if level > 0 {
			tables = overlapping(tables, live.extent, tableExtent)
		}
		for i := range tables {
			// The sizes are zero until Pebble has weighed the table.
			if t := &tables[i]; tableExtent(t).overlaps(live.extent) && t.TableStats.NumEntries > 0 {
				onDisk += float64(t.Size)
				if !live.holds(tableExtent(t)) {
					foreign += float64(min(t.Size, 2*maxBlockBytes))
				}
				contents += max(float64(t.TableStats.RawKeySize+t.TableStats.RawValueSize)-float64(t.TableStats.NumEntries*maxEntryOverhead), 0)
			}
		}
	}
	if contents == 0 {
		return 0, nil
	}
	stored, err := h.db.EstimateDiskUsage(live.lo, live.hi)
	return uint64(max(float64(stored)-foreign-float64(live.bytes)*onDisk/contents, 0)), err
}

// unmerged returns the extents where a compaction can free a surplus. Those are covered by tables
// above the last level, since only their entries can hide older ones. It leaves out the tables
// for which skip is true.
func (h holdings) unmerged(skip func(pebble.SSTableInfo) bool) []garbageHeap {
	return garbageHeaps(slices.DeleteFunc(slices.Concat(h.levels[:len(h.levels)-1]...), skip))
}

// tidySurplus is the part of Tidy that goes by the surplus. quiet says that the store has not
// flushed since the last call, and pinned which tables an open snapshot keeps from being merged.
func (e *Engine) tidySurplus(ctx context.Context, quiet bool, pinned func(pebble.SSTableInfo) bool) error {
	if !e.tidiness.worthWeighing() {
		return nil
	}
	h, err := e.holdings()
	if err != nil {
		return err
	}
	for _, heap := range h.unmerged(pinned) {
		if heap.bytes, err = h.surplus(heap.extent); err == nil {
			// The surplus is that of whole ranges, and so must be a good part of all that they store.
			heap.extent = heap.with(h.rangesIn(heap.extent).extent)
			err = e.compactIfItPays(ctx, heap)
		}
		if err != nil {
			return err
		}
	}
	// A value that has been replaced by a smaller one in memory needs a flush, as a deletion does.
	all := h.rangesIn(prefixExtent(dataPrefix))
	if quiet && all.bytes < e.tidiness.liveBytes {
		_, err = e.db.AsyncFlush()
	}
	if quiet || all.bytes > e.tidiness.liveBytes {
		e.tidiness.liveBytes = all.bytes
	}
	return err
}

// worthWeighing thins out Tidy's looks at the surplus while no key is written, since each reads
// the record of every replica, and that was a twentieth of an idle node's CPU.
func (t *tidiness) worthWeighing() bool {
	// The first few calls see the last writes through their flush and compaction. The later
	// ones find what a new measure of a range's size shows.
	const every = 6
	if t.idleCalls++; t.written.Swap(false) {
		t.idleCalls = 0
	}
	return t.idleCalls < every || t.idleCalls%every == 0
}

// reclaimSurplus is the part of Reclaim that goes by the surplus. It looks at each range by itself,
// since the errors of a large store's estimate could hide what one range has lost, and then at
// whole extents, since many small ranges may each have lost a little.
func (e *Engine) reclaimSurplus(ctx context.Context) error {
	h, err := e.holdings()
	if err != nil {
		return err
	}
	for _, heap := range h.unmerged(func(pebble.SSTableInfo) bool { return false }) {
		for _, r := range append(slices.Clone(h.overlapping(heap.extent)), liveExtent{extent: heap.extent}) {
			var surplus uint64
			if surplus, err = h.surplus(r.extent); err == nil && surplus >= minReclaim {
				err = e.db.Compact(ctx, r.lo, r.hi, true)
			}
			if err != nil && !errors.Is(err, syscall.ENOSPC) {
				return err
			}
		}
	}
	return err
}

func tableExtent(t *pebble.SSTableInfo) extent {
	return extent{t.Smallest.UserKey, keys.Next(t.Largest.UserKey)}
}

// overlapping returns the items that overlap x. They must be in order, and not overlap each other.
func overlapping[T any](items []T, x extent, extentOf func(*T) extent) []T {
	items = items[sort.Search(len(items), func(i int) bool { return bytes.Compare(extentOf(&items[i]).hi, x.lo) > 0 }):]
	return items[:sort.Search(len(items), func(i int) bool { return bytes.Compare(extentOf(&items[i]).lo, x.hi) >= 0 })]
}
