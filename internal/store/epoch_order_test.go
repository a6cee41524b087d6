package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
)

// A feed's cursor and a ledger's check each keep one epoch for several ranges.
func TestANewEpochPassesThoseOfOtherRanges(t *testing.T) {
	for name, tc := range map[string]struct{ other, least, most time.Duration }{
		"one that is ahead of the clock": {time.Hour, time.Hour + time.Second, time.Hour + 3*time.Second},
		"one that has just begun":        {0, time.Microsecond, time.Second},
	} {
		c, holder := newSite(t, voters(3)...)
		now := c.now.Wall.Time()
		at := func(later time.Duration) ranges.RecoveryEpoch { return ranges.NextRecoveryEpoch(now.Add(later), 0) }
		holder.Lifecycle.LearnEpoch(lifecycle.EpochOfKey(api.Space_SPACE_SYSTEM, []byte("k"), at(tc.other)))
		if got := c.choose(holder).RecoveryEpoch(); got < at(tc.least) || got > at(tc.most) {
			t.Errorf("after %s, epoch %d is followed by %d", name, at(tc.other), got)
		}
	}
}
