package rows

import (
	"math/bits"

	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Finder maps ranges' IDs to their replicas. Every message needs a lookup, and one in Go's map waits for
// two cache misses. Here the places of many can be fetched together beforehand. The zero Finder is empty.
type Finder[T any] struct {
	// places is open-addressed. Its length is a power of two, and at most half of them have a value.
	places []place[T]
	count  int
}

type place[T any] struct {
	id    ranges.ID
	value *T
}

// home returns where the search for id begins.
func (f *Finder[T]) home(id ranges.ID) int {
	const golden = 0x9e3779b97f4a7c15
	at, _ := bits.Mul64(uint64(id)*golden, uint64(len(f.places)))
	return int(at)
}

func (f *Finder[T]) after(at int) int { return (at + 1) & (len(f.places) - 1) }

// search returns the place that has id, or else the free one where it would go.
func (f *Finder[T]) search(id ranges.ID) int {
	at := f.home(id)
	for f.places[at].value != nil && f.places[at].id != id {
		at = f.after(at)
	}
	return at
}

// Len returns how many ranges have a value.
func (f *Finder[T]) Len() int { return f.count }

// Prefetch fetches what Get will nearly always need.
func (f *Finder[T]) Prefetch(id ranges.ID) {
	if f.count > 0 {
		prefetch.Value(&f.places[f.home(id)])
	}
}

// Get returns the range's value, or nil.
func (f *Finder[T]) Get(id ranges.ID) *T {
	if f.count == 0 {
		return nil
	}
	return f.places[f.search(id)].value
}

// Put gives the range a value, which must not be nil.
func (f *Finder[T]) Put(id ranges.ID, value *T) {
	if old := f.places; 2*f.count >= len(old) {
		f.places = make([]place[T], max(2*len(old), 2))
		for _, p := range old {
			if p.value != nil {
				f.places[f.search(p.id)] = p
			}
		}
	}
	at := f.search(id)
	if f.places[at].value == nil {
		f.count++
	}
	f.places[at] = place[T]{id, value}
}

// Delete leaves the range with no value.
func (f *Finder[T]) Delete(id ranges.ID) {
	if f.Get(id) == nil {
		return
	}
	at := f.search(id)
	f.places[at], f.count = place[T]{}, f.count-1
	// A search for any of those that follow might now stop short of it.
	for at = f.after(at); f.places[at].value != nil; at = f.after(at) {
		moved := f.places[at]
		f.places[at] = place[T]{}
		f.places[f.search(moved.id)] = moved
	}
}
