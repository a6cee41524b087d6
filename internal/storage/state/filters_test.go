package state

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// excluded reports whether a lookup of key would find it missing without asking Pebble.
func (n *node) excluded(key string) bool {
	stored := dataKey(nil, 0, []byte(key))
	_, _, claim := n.rows.get(stored, nil)
	return claim.inTables && n.filters.exclude(stored)
}

func (n *node) relist() {
	n.filters.listing.Lock()
	defer n.filters.listing.Unlock()
	n.filters.relist()
}

func TestFiltersExcludeMostNewKeysOnceLookupsHaveMissed(t *testing.T) {
	n := open(t, Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 8 << 20, MemTableBytes: 1 << 20})
	st := n.create(1, "", "")
	// Only Pebble flushes these. They are far more than the row cache can tell apart.
	for i := range 200_000 {
		if n.w.Put(0, fmt.Append(nil, "k", 2*i), nil, 1); i%100 == 0 {
			must(t, n.w.Commit())
		}
	}
	must(t, n.w.Commit())
	eventually(t, "the flushes end", func() bool { return n.db.Metrics().MemTable.Count == 1 })
	for i := range leastListCost / lookupCost {
		n.value(st, fmt.Sprint("missing", i))
	}
	excluded := 0
	for i := range 1000 {
		if n.excluded(fmt.Sprint("k", 2*i+1)) {
			excluded++
		}
	}
	if excluded == 0 {
		t.Error("Pebble's own flushes have gone unnoticed")
	}
	must(t, n.Flush())
	n.relist()
	excluded = 0
	for i := range 1000 {
		if n.excluded(fmt.Sprint("k", 2*i+1)) {
			excluded++
		}
	}
	if excluded < 800 {
		t.Errorf("%d of 1000 new keys were excluded", excluded)
	}
}

func TestAnOldListOfTablesExcludesNoLaterKey(t *testing.T) {
	sender := newNode(t)
	theirs := sender.create(2, "m", "")
	sender.fill(theirs, "n", large)
	write := func(n *node) {
		n.w.Put(0, []byte("n0"), nil, 1)
		must(t, n.w.Commit())
	}
	install := func(n *node) {
		_, err := n.install(sender.snapshot(theirs))
		must(t, err)
	}
	flush := func(n *node) { must(t, n.Flush()) }
	for name, steps := range map[string][]func(*node){
		"a write":    {write, (*node).relist, flush, (*node).relist},
		"a snapshot": {install, flush, (*node).relist},
	} {
		n := newNode(t)
		n.fill(n.create(1, "", "m"), "a", small)
		flush(n)
		if n.relist(); !n.excluded("n0") {
			t.Fatal("the key is not excluded while it is missing")
		}
		for i, step := range steps {
			if step(n); n.excluded("n0") {
				t.Errorf("the key is excluded after step %d of %s", i, name)
			}
		}
	}
}

func TestFiltersExcludeNoStoredKeyWhileTablesChange(t *testing.T) {
	n := open(t, Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 16 << 20, MemTableBytes: 128 << 10})
	key := func(i int64) string { return fmt.Sprint(i*7919%1000, "/", i) }
	var stored atomic.Int64
	var done atomic.Bool
	var checking sync.WaitGroup
	defer checking.Wait()
	defer done.Store(true)
	for _, reach := range []int64{3000, 1 << 30} {
		checking.Go(func() {
			for !done.Load() {
				count := stored.Load()
				if n.filters.missed(); count == 0 {
					continue
				}
				if i := count - 1 - rand.N(min(count, reach)); n.excluded(key(i)) {
					t.Errorf("key %d of %d is excluded", i, count)
					return
				}
			}
		})
	}
	for i := range int64(30_000) {
		size := 100
		if i%1000 == 0 {
			size = 100 << 10 // Pebble queues such a batch as a write buffer of its own.
		}
		n.w.Put(0, []byte(key(i)), []byte(strings.Repeat("v", size)), 1)
		must(t, n.w.Commit())
		if stored.Add(1)%10_000 == 0 {
			must(t, n.Flush())
		}
	}
}
