// Package prefetch asks the processor to start loading memory that will soon be used.
//
// A node has thousands of replicas, so the one that a message names is nearly always out of the
// processor's caches. Code that follows its pointers waits for one cache miss after another.
// Asking for all of that memory first lets the misses overlap.
//
// A prefetch is only a hint. It reads and changes nothing that a program can see, it cannot
// fault, and it needs no lock. On processors other than amd64 and arm64 it does nothing.
package prefetch

import "unsafe"

const (
	// maxBytes bounds one call. The processor notices by itself that a longer run is being read.
	maxBytes = 2 << 10
	// Batch is how many items are worth fetching together. More would push the first ones out of the fastest cache.
	Batch = 16
	// Cached is about how many replicas stay in a core's own cache from one pass over them to the next.
	Cached = 128
)

// Value fetches *p, unless p is nil.
func Value[T any](p *T) {
	if p != nil {
		lines(uintptr(unsafe.Pointer(p)), min(unsafe.Sizeof(*p), maxBytes))
	}
}

// Between fetches the fields of one struct from *first up to *end, which it leaves out.
func Between[F, E any](first *F, end *E) {
	start := uintptr(unsafe.Pointer(first))
	lines(start, min(uintptr(unsafe.Pointer(end))-start, maxBytes))
}

// Slice fetches the elements of s, or the first ones if it is long.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(uintptr(unsafe.Pointer(&s[0])), min(uintptr(len(s))*unsafe.Sizeof(s[0]), maxBytes))
	}
}

// End fetches the last element of s, and the place where append would put the next.
func End[T any](s []T) { Slice(s[max(len(s)-1, 0):min(len(s)+1, cap(s))]) }

// Depth counts the pointers that lead from an item to some of its memory.
//
// Fetching at one depth has to read the pointers at the depth before, so unlike the hint
// itself it is only for the goroutine that may read them.
type Depth int

// depths is enough to get from a replica to the data of an entry in its log.
const depths Depth = 4

// All calls fetch for every item at each depth in turn. By the time that it comes back to an
// item, the pointers that it needs have had time to arrive.
func All[T any](items []T, fetch func(T, Depth)) {
	for depth := range depths {
		for _, item := range items {
			fetch(item, depth)
		}
	}
}
