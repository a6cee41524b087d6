package state

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Filters take at most one part in filterShare of the cache. That is enough for the ranges that a full node serves.
	filterShare = 5
	// A lookup that has to ask Pebble costs about as much as listing lookupCost tables. The tables are listed
	// again once such lookups have cost as much as that will, and at least leastListCost.
	lookupCost, leastListCost = 16, 1024
)

// tableFilters shows that a new key is in no table, by asking the tables' Bloom filters directly.
// Pebble would ask the same filters, but it first builds an iterator for each level and fetches
// its index, which was most of the cost of evaluating a post.
//
// It works from a list of the tables that may be out of date. Compactions only move or drop keys,
// so a key that was in none of them is still in none, unless a later flush or snapshot has brought it.
// The row cache knows of both. It is safe for concurrent use.
type tableFilters struct {
	engine *Engine
	// latest is nil until the tables have been listed.
	latest atomic.Pointer[tableList]
	// wasted is what the age of the list has cost since then, in tables.
	wasted atomic.Int64
	// bytes counts the loaded filters. No more are loaded once it passes maxBytes.
	bytes    atomic.Int64
	maxBytes int64

	// listing is held while the list is replaced. It guards uncharge, which gives the filters' memory back to the block cache.
	listing  sync.Mutex
	uncharge func()
}

// tableList is the tables with users' keys at one instant. It never changes once shared.
type tableList struct {
	// The tables have every key of the first flushed commits. A snapshot counts as a commit.
	flushed uint64
	// The tables of one run are in order, and do not overlap.
	runs    [][]listedTable
	filters map[tableNumber]*tableFilter
}

type listedTable struct {
	first, last []byte
	filter      *tableFilter
}

// tableFilter is loaded when it is first needed.
type tableFilter struct {
	table tableNumber
	// claimed means that somebody has begun to load it. bits stays nil if that fails.
	claimed atomic.Bool
	bits    atomic.Pointer[[]byte]
}

// exclude reports true only if key is missing. The row cache must just have found that its latest change, if any, is flushed.
func (f *tableFilters) exclude(key []byte) bool {
	list := f.latest.Load()
	if list == nil || list.flushed < f.engine.rows.flushed.Load() {
		return false
	}
	for _, run := range list.runs {
		i, _ := slices.BinarySearchFunc(run, key, func(t listedTable, key []byte) int { return bytes.Compare(t.last, key) })
		if i < len(run) && bytes.Compare(run[i].first, key) <= 0 && f.mayHave(run[i].filter, key) {
			return false
		}
	}
	return true
}

func (f *tableFilters) mayHave(filter *tableFilter, key []byte) bool {
	if filter.bits.Load() == nil && f.bytes.Load() < f.maxBytes && !filter.claimed.Swap(true) {
		// A table that cannot be read has been compacted away, or has damage that Pebble will report.
		if bits, err := f.engine.readFilter(filter.table); err == nil && bits != nil {
			filter.bits.Store(&bits)
			f.bytes.Add(int64(len(bits)))
		}
	}
	bits := filter.bits.Load()
	return bits == nil || filterPolicy.MayContain(pebble.TableFilter, *bits, key)
}

// readFilter returns nil for a table that has no filter.
func (e *Engine) readFilter(number tableNumber) ([]byte, error) {
	file, err := e.openTable(number)
	if err != nil {
		return nil, err
	}
	defer file.close()
	layout, err := file.reader.Layout()
	if err != nil {
		return nil, err
	}
	if at, found := layout.FilterByName("fullfilter." + filterPolicy.Name()); found {
		return file.read(at)
	}
	return nil, nil
}

// missed follows a lookup of a user's key that Pebble was asked for, and did not have.
func (f *tableFilters) missed() {
	listCost := leastListCost
	if list := f.latest.Load(); list != nil {
		listCost = max(listCost, len(list.filters))
	}
	if f.wasted.Add(lookupCost) >= int64(listCost) && f.listing.TryLock() {
		defer f.listing.Unlock()
		f.relist()
		f.wasted.Store(0)
	}
}

// relist replaces the list if a flush or a compaction has outdated it. The row cache can then
// forget the writes that have been flushed.
func (f *tableFilters) relist() {
	e, old := f.engine, f.latest.Load()
	// The count is read before the tables are, which therefore have at least that many commits.
	list := &tableList{flushed: max(e.flushes.commits.Load(), e.rows.flushed.Load())}
	if old == nil {
		old = new(tableList)
	} else if old.flushed == list.flushed && !old.lacksFilters() {
		return
	}
	levels, err := e.db.SSTables()
	if err != nil {
		return // The old list stays right, and Pebble answers what it cannot.
	}
	list.filters = make(map[tableNumber]*tableFilter, len(old.filters))
	for _, level := range levels {
		list.addLevel(level, old)
	}
	f.latest.Store(list)
	e.rows.noteFlushed(list.flushed)

	var loaded int
	for _, filter := range list.filters {
		if bits := filter.bits.Load(); bits != nil {
			loaded += len(*bits)
		}
	}
	f.bytes.Store(int64(loaded))
	if f.uncharge != nil {
		f.uncharge()
	}
	// They are on Go's heap, where the collector allows garbage of half their size.
	f.uncharge = e.options.Cache.Reserve(loaded * 3 / 2)
}

// lacksFilters reports whether some filter could not be loaded.
func (l *tableList) lacksFilters() bool {
	for _, filter := range l.filters {
		if filter.claimed.Load() && filter.bits.Load() == nil {
			return true
		}
	}
	return false
}

// addLevel keeps the filters that old has. Level 0 takes several runs, since its tables overlap.
func (l *tableList) addLevel(level []pebble.SSTableInfo, old *tableList) {
	tables := make([]listedTable, 0, len(level))
	for i := range level {
		info := &level[i]
		if info.Largest.UserKey[0] < dataPrefix {
			continue
		}
		number := tableNumber(info.BackingSSTNum)
		filter := cmp.Or(old.filters[number], l.filters[number])
		if filter == nil {
			filter = &tableFilter{table: number}
		}
		l.filters[number] = filter
		tables = append(tables, listedTable{info.Smallest.UserKey, info.Largest.UserKey, filter})
	}
	slices.SortFunc(tables, func(a, b listedTable) int { return bytes.Compare(a.first, b.first) })
	var runs [][]listedTable
	for _, t := range tables {
		i := slices.IndexFunc(runs, func(run []listedTable) bool { return bytes.Compare(run[len(run)-1].last, t.first) < 0 })
		if i < 0 {
			i, runs = len(runs), append(runs, nil)
		}
		runs[i] = append(runs[i], t)
	}
	l.runs = append(l.runs, runs...)
}
