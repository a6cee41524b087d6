package state

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// loadBounds ends tables at the bounds of the ranges that a restore is loading.
//
// A restore fills a few ranges at a time, far apart, and each in the order of its keys. A table that had parts
// of two of them would overlap everything between them, so compactions would rewrite the data once more at each
// level, and several times over. Tables that keep to one range overlap nothing, and Pebble only moves them down.
type loadBounds struct {
	restoring atomic.Bool
	// leastBytes is the size from which a range gets tables of its own. Smaller ones would make too many.
	leastBytes int64

	mu sync.Mutex
	// keys are the store's, in order.
	keys [][]byte
}

// SetRestoring says whether the cluster is being restored. It changes only how tables are divided.
func (e *Engine) SetRestoring(restoring bool) {
	b := &e.loadBounds
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.restoring.Store(restoring); !restoring {
		// Users' writes reach every range, so each flush would make thousands of tables.
		b.keys = nil
	}
}

func (b *loadBounds) note(st *replica.State) {
	if !st.Importing || st.Size < b.leastBytes || !b.restoring.Load() {
		return
	}
	x := dataExtent(extent{}, st.Desc.Space, st.Desc.Span)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, key := range [][]byte{x.lo, x.hi} {
		if i, known := slices.BinarySearchFunc(b.keys, key, bytes.Compare); !known && b.restoring.Load() {
			b.keys = slices.Insert(b.keys, i, key)
		}
	}
}

// nearest is nearestBound for the ranges' bounds.
func (b *loadBounds) nearest(first, end []byte) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return nearestBound(b.keys, first, end)
}
