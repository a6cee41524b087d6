package store

import (
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// A fenced replica applies a split that only it has. The half's keys belong to a range that is still in the old epoch.
func TestTheLogOfAHalfThatNeverExistedGoesWithItsKeys(t *testing.T) {
	const stillborn, born = theRange + 1, theRange + 2
	c, fenced := newSite(t, voters(3)...)
	others := c.around(fenced)
	fenced.muted, fenced.deaf = true, true
	fenced.Replicas.Split(theRange, []byte("m"), stillborn, func(error) {})
	c.advance(5 * step)
	fenced.Lifecycle.LearnEpoch(lifecycle.EpochOfKey(api.Space_SPACE_USER, nil, someEpoch))
	c.holderAmong(others...).Replicas.Split(theRange, []byte("c"), born, c.must)
	c.advance(2 * time.Second)
	logs := func() (left stats.Leftovers) {
		fenced.Lifecycle.ListLeftovers(func(all stats.Leftovers) { left = all })
		c.advance(step)
		return left
	}
	if left := logs(); !slices.Contains(left.Logs, stillborn) {
		t.Fatalf("the fenced node has left %+v", left)
	}

	fenced.muted, fenced.deaf = false, false
	c.await("a snapshot of the real half", func() bool { return fenced.Replicas.Get(born) != nil })
	if left := logs(); slices.Contains(left.Logs, stillborn) {
		t.Errorf("it has still left %+v", left)
	}
}
