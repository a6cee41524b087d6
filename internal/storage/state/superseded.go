package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// sparesToBackfill is the free space below which the backfill waits for its old records to go, in
// multiples of SpareBytes.
const sparesToBackfill = 2 * sparesInReserve

// superseded lists, oldest first, where BackfillChecksums has left old records beneath their rewritten copies.
// Pebble counts only deletions as garbage, so its estimates leave those out.
type superseded struct {
	// freeing is held during a compaction, so that every backfill waits for it.
	freeing sync.Mutex

	mu    sync.Mutex
	heaps []garbageHeap
	bytes uint64

	// steps counts the calls of BackfillChecksums that have rewritten records.
	steps atomic.Uint64
}

// add joins heap to the one that ends where it starts, unless that has grown to limit.
func (s *superseded) add(heap garbageHeap, limit uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes += heap.bytes
	for i, before := range slices.Backward(s.heaps) {
		if before.bytes < limit && bytes.Equal(before.hi, heap.lo) {
			s.heaps[i] = garbageHeap{before.with(heap.extent), before.bytes + heap.bytes}
			return
		}
	}
	s.heaps = append(s.heaps, heap)
}

// take removes the oldest heap, unless all of them together have fewer than least bytes.
func (s *superseded) take(least uint64) (heap garbageHeap, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes < least {
		return heap, false
	}
	heap, s.heaps = s.heaps[0], s.heaps[1:]
	s.bytes -= heap.bytes
	return heap, true
}

// MakeRoomToBackfill must precede each BackfillChecksums, or the backfill would need as much free space as there is data.
// While space is short, it compacts away all but a write buffer's worth of the old records.
// It reports whether space is ample.
func (e *Engine) MakeRoomToBackfill() (roomy bool, err error) {
	return e.freeSuperseded(context.Background(), e.options.MemTableSize)
}

// freeSuperseded compacts old records away until space is ample, which it reports, or fewer than least bytes of them are left.
func (e *Engine) freeSuperseded(ctx context.Context, least uint64) (roomy bool, err error) {
	s, buffer := &e.inherited.superseded, e.options.MemTableSize
	s.freeing.Lock()
	defer s.freeing.Unlock()
	for e.spare > 0 {
		usage, err := e.fs.GetDiskUsage(e.dir)
		if err != nil {
			return false, err
		} else if usage.AvailBytes >= sparesToBackfill*e.spare {
			break
		}
		heap, ok := s.take(least)
		if !ok {
			return false, nil
		}
		if err := e.db.Compact(ctx, heap.lo, heap.hi, true); err != nil {
			// Only a lack of room is worth another try. A bad block would hold up every range for good.
			if errors.Is(err, syscall.ENOSPC) {
				s.add(heap, buffer)
			}
			return false, fmt.Errorf("freeing the records that have been given checksums: %w", err)
		}
	}
	return true, nil
}

// BackfillSteps rises for as long as records are being rewritten with checksums.
func (e *Engine) BackfillSteps() uint64 { return e.inherited.superseded.steps.Load() }
