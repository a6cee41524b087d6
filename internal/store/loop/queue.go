package loop

import (
	"math"
	"sync"
)

// Queue carries one kind of work from any goroutine to the loop. The zero Queue is open and empty.
type Queue[T any] struct {
	mu      sync.Mutex
	waiting []T
	bytes   int
	closed  bool
	// taken is the loop's, and is reused.
	taken []T
}

// Add reports false if the queue has been closed. It does not wake the loop.
func (q *Queue[T]) Add(item T) bool { return q.AddWithin(item, 0, math.MaxInt) }

// AddWithin is Add for an item of the given size, which it also refuses if limit bytes are waiting.
func (q *Queue[T]) AddWithin(item T, size, limit int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed || q.bytes >= limit {
		return false
	}
	q.waiting, q.bytes = append(q.waiting, item), q.bytes+size
	return true
}

// Bytes returns the total of the sizes that AddWithin was given for the items that are waiting.
func (q *Queue[T]) Bytes() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}

// Take empties the queue. The result is good until the next Take.
func (q *Queue[T]) Take() []T {
	clear(q.taken)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.taken, q.waiting, q.bytes = q.waiting, q.taken[:0], 0
	return q.taken
}

// Close refuses all later items, and returns those that are left.
func (q *Queue[T]) Close() []T {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	return q.Take()
}
