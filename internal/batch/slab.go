package batch

import "tallybrook.example/leasekeeper/api"

// slab hands out zeroed values from chunks, so that a result of a hundred keys
// costs a few allocations, and none when the last one's memory can be reused.
type slab[T byte | entry | api.OpResult | *api.OpResult | api.KeyValue | *api.KeyValue | api.BatchResult] struct {
	chunk []T
}

// take returns n values. A new chunk is twice the last, up to maxChunk values.
func (s *slab[T]) take(n, maxChunk int) []T {
	used := len(s.chunk)
	if used+n > cap(s.chunk) {
		s.chunk, used = make([]T, 0, max(n, min(2*cap(s.chunk), maxChunk))), 0
	}
	s.chunk = s.chunk[:used+n]
	return s.chunk[used : used+n : used+n]
}

// reuse takes back the latest chunk.
func (s *slab[T]) reuse() {
	clear(s.chunk)
	s.chunk = s.chunk[:0]
}

const (
	chunkBytes  = 32 << 10
	chunkValues = 128
)

func clone(s *slab[byte], data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	buf := s.take(len(data), chunkBytes)
	copy(buf, data)
	return buf
}
