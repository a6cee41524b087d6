package allocator

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// lane is a kind of work with places of its own, so that no kind can hold up another.
type lane uint8

const (
	// urgent is for repairing system ranges, and for leaving joint configurations.
	urgent lane = iota
	// repairing is for other missing voters, and learners that another holder left.
	repairing
	// arranging is for other moves, which take as many places as their weight. So each
	// holder goes at a speed in proportion to its part.
	arranging
	// cutting is for splits at policies' boundaries and by size.
	cutting
	// measuring is for ranges whose size is a guess.
	measuring
	sampling
	sweeping
	// merging is for small ranges, and finishing for those that were left sealed.
	merging
	finishing
	lanes
)

// laneLimits has each lane's places, and the least that a range waits to use it again
// after a failure. A move keeps its place from first step to last, so these also
// bound the snapshots that a node queues.
var laneLimits = [lanes]struct {
	places int
	retry  time.Duration
}{
	urgent:    {32, 250 * time.Millisecond},
	repairing: {16, time.Second},
	arranging: {64, time.Second},
	cutting:   {4, time.Second},
	measuring: {2, time.Second},
	sampling:  {2, 15 * time.Second},
	sweeping:  {4, 5 * time.Second},
	merging:   {8, time.Second},
	finishing: {32, 50 * time.Millisecond},
}

// maxDoublings makes the longest wait 32 times the least.
const maxDoublings = 5

// backoff spaces one range's attempts in one lane.
type backoff struct {
	failures uint8
	until    clock.Mono
}

func (b *backoff) fail(l lane, now clock.Mono) {
	b.until = now.Add(laneLimits[l].retry << b.failures)
	b.failures = min(b.failures+1, maxDoublings)
}
