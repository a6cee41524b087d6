package membership

import (
	"context"
	"fmt"
	"sync"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

const (
	// rangeIDKey holds the highest range ID that any node has reserved.
	rangeIDKey = system.Placement + "{ids}/range"
	// rangeIDBlock is also how many IDs a restart can waste.
	rangeIDBlock = 64
)

// RangeIDs hands out range IDs that no node has had or will have. It is safe for
// concurrent use.
type RangeIDs struct {
	do system.Do

	mu        sync.Mutex
	next, end ranges.ID // reserved and unused
}

// NewRangeIDs reserves nothing until it is asked.
func NewRangeIDs(do system.Do) *RangeIDs { return &RangeIDs{do: do} }

// Next returns an ID. It needs the placement range only once for each block.
func (r *RangeIDs) Next(ctx context.Context) (ranges.ID, error) {
	if id := r.take(); id != 0 {
		return id, nil
	}
	// No lock is held here, so each caller waits only as long as its own context.
	// Callers that race each reserve a block, and the spare IDs go unused.
	last, err := r.do.Add(ctx, []byte(rangeIDKey), rangeIDBlock)
	if err != nil {
		return 0, fmt.Errorf("reserving range IDs in the placement range: %w", err)
	}
	first := ranges.ID(last) - rangeIDBlock + 1
	r.mu.Lock()
	defer r.mu.Unlock()
	r.next, r.end = first+1, first+rangeIDBlock
	return first, nil
}

func (r *RangeIDs) take() ranges.ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == r.end {
		return 0
	}
	r.next++
	return r.next - 1
}
