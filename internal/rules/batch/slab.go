package batch

import "tallybrook.example/leasekeeper/api"

const (
	chunkBytes  = 32 << 10
	chunkValues = 64
)

// slab hands out zeroed values from chunks, so that most batches allocate nothing.
type slab[T byte | entry | api.OpResult | *api.OpResult | api.KeyValue | *api.KeyValue | api.BatchResult] struct {
	chunk []T
}

// take returns n values, from a new chunk of the given size if need be.
func (s *slab[T]) take(n, chunkSize int) []T {
	if n > chunkSize/2 {
		return make([]T, n)
	}
	used := len(s.chunk)
	if used+n > cap(s.chunk) {
		s.chunk, used = make([]T, 0, chunkSize), 0
	}
	s.chunk = s.chunk[:used+n]
	return s.chunk[used : used+n : used+n]
}

// release lets go of the values taken so far. Unless they are kept by someone else,
// it takes back those of the latest chunk.
func (s *slab[T]) release(kept bool) {
	if kept {
		s.chunk = s.chunk[len(s.chunk):]
		return
	}
	clear(s.chunk)
	s.chunk = s.chunk[:0]
}

func clone(s *slab[byte], data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	buf := s.take(len(data), chunkBytes)
	copy(buf, data)
	return buf
}
