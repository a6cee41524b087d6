package backup

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// A restore is asked for by the time of day, and the log goes by timestamps. The two usually agree. But if
// the nodes' clocks were ever a year ahead, timestamps stay a year ahead for good. So a follower compares the
// nodes' logical clocks with its own clock, and saves with each mark the time at which they passed it.

// readingWait is how long a silent node may hold up a segment.
const readingWait = 300 * time.Millisecond

// reading says that the nodes' logical clocks had reached a timestamp by some time on this machine.
type reading struct {
	timestamp clock.Timestamp
	unixMilli int64
	// restarted is set if most of the nodes that answered have started since they last did.
	restarted bool
}

// countTo returns when the clocks read t, if they ran as this machine's does.
func (r reading) countTo(t clock.Timestamp) (unixMilli int64) {
	return r.unixMilli + t.UnixMilli() - r.timestamp.UnixMilli()
}

// dipBefore returns how many milliseconds the clocks are taken to have lost before they gained so many, since a
// leap hides the time in which they were slow. A gain that a late answer can explain is no leap.
func dipBefore(gain int64) int64 { return max(gain-readingWait.Milliseconds(), 0) }

// readings are in the order in which they were taken.
type readings []reading

// date returns when the clocks passed t, and forgets the readings that no later timestamp needs.
// Where readings disagree it takes the latest, so that a restore to that time has nothing that came after it.
func (all *readings) date(t clock.Timestamp, now time.Time) (unixMilli int64) {
	// Counting from different readings gives different times only if the clocks leapt, stood still or fell back between them.
	i := slices.IndexFunc(*all, func(r reading) bool { return r.timestamp >= t })
	switch {
	case len(*all) == 0:
		return now.UnixMilli()
	case i < 0:
		return min(lastOf(*all).countTo(t), now.UnixMilli())
	}
	passed := (*all)[i]
	*all = (*all)[max(i-1, 0):]
	counted := (*all)[0].countTo(t)
	unixMilli = min(counted+dipBefore(counted-passed.countTo(t)), passed.unixMilli)
	// When every node restarts, clocks that were ahead fall back to their last logged times, and may pass t again.
	for i, later := range (*all)[1:] {
		if (*all)[i].timestamp < t || later.restarted {
			unixMilli = max(unixMilli, min(later.countTo(t), later.unixMilli))
		}
	}
	return unixMilli
}

// earliest returns a time before which the clocks had not passed t, if there are readings on both sides of it.
func (all *readings) earliest(t clock.Timestamp) (unixMilli int64, known bool) {
	i := slices.IndexFunc(*all, func(r reading) bool { return r.timestamp >= t })
	if i < 1 {
		return 0, false
	}
	before, after := (*all)[i-1], (*all)[i]
	// A logical clock runs at half speed at the least.
	slowest := after.unixMilli - 2*(after.timestamp.UnixMilli()-t.UnixMilli())
	return max(before.unixMilli, slowest, min(before.countTo(t), after.countTo(t))), true
}
