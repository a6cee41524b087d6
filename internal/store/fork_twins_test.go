package store

import (
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Both histories have split at "m", and neither half can elect a leader without the other's nodes.
func TestOfTwoHalvesThatBeginAtOneKeyExactlyOneGivesWay(t *testing.T) {
	for name, tc := range map[string]struct {
		id     ranges.ID
		splits uint64
		end    string
		wins   bool
	}{
		"it has split again":     {70, 1, "zz", true},
		"its ID is the higher":   {70, 0, "", true},
		"its ID is the lower":    {theRange - 1, 0, "", false},
		"a lower ID that splits": {theRange - 1, 1, "zz", true},
	} {
		t.Run(name, func(t *testing.T) {
			c, first, second := forkWithSplits(t, true, []string{"m"}, "second")
			c.halt(second)
			first.Doubt(c.oldDisk(first, second).cfg.Node)
			c.advance(2 * time.Second)
			twin := first.replicas[theRange+1].state
			twin.Desc = new(*twin.Desc)
			twin.Desc.ID, twin.Desc.Span.End = tc.id, []byte(tc.end)
			twin.Desc.Generation += tc.splits
			err := c.offer(first, second.urgentSnapshot(twin, first))
			kept := slices.Equal(first.keptValues("z"), []string{"lost"})
			if (err == nil) != tc.wins || kept != tc.wins || (first.replicas[theRange+1] == nil) != tc.wins {
				t.Errorf("the snapshot got %v, and the kept histories have %v", err, first.keptValues("z"))
			}
		})
	}
}
