package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// forkWithSplits gives the key "z" two histories. In the first it is "lost", and is split off again
// at each of the given keys. In the second it has each of the values. It returns a node of each
// history, just as they meet. The node whose disk went back takes no further part.
func forkWithSplits(t *testing.T, secondLeads bool, splits []string, values ...string) (c *site, first, second *node) {
	c, first = newSite(t, voters(3)...)
	c.advance(time.Second)
	second, forgetful := c.around(first)[0], c.around(first)[1]
	c.halt(second)
	missed, rolledBack := c.image(second), c.image(forgetful)
	c.boot(first, c.image(first))
	c.advance(2 * time.Second)
	holder := c.holderAmong(first, forgetful)
	c.result(holder.write("z", "lost"))
	for i, key := range splits {
		left := theRange + ranges.ID(i)
		c.call(func(context.Context) error {
			done := make(chan error, 1)
			holder.Split(left, []byte(key), left+1, func(err error) { done <- err })
			return <-done
		})
		c.advance(time.Second)
	}
	c.halt(first)

	c.boot(second, missed)
	c.boot(forgetful, rolledBack)
	forgetful.SetDraining(secondLeads)
	second.SetDraining(!secondLeads)
	c.advance(2 * time.Second)
	for _, value := range values {
		c.result(c.holderAmong(second, forgetful).write("z", value))
	}
	c.advance(time.Second)
	c.halt(forgetful)
	c.boot(first, c.image(first))
	return c, first, second
}

// The winner needs the loser for a majority, so it commits nothing until its snapshot is taken.
// Both histories are in one term, and the loser has split the range in it.
func TestASplitThatLostAConflictIsUndone(t *testing.T) {
	for name, restarts := range map[string]bool{"at once": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			c, first, second := forkWithSplits(t, false, []string{"m"}, "1", "2", "3", "4", "5", "6", "won")
			if restarts {
				c.await("the parent gives way", func() bool { return len(first.leftovers.remnants) > 0 })
				c.boot(first, c.image(first))
			}
			c.advance(15 * time.Second)
			if got, kept := c.holderAmong(first, second).valueOf("z"), first.keptValues("z"); got != "won" || !slices.Equal(kept, []string{"lost"}) {
				t.Errorf("the key has %q, and the kept histories have %v", got, kept)
			}
		})
	}
}

// Each split raises the terms of its halves, so the other history looks like a parent that is behind.
func TestBothHistoriesAreKeptWhenOneHasSplitAgainAndAgain(t *testing.T) {
	for _, secondLeads := range []bool{true, false} {
		c, first, second := forkWithSplits(t, secondLeads, []string{"c", "m", "t"}, "second")
		c.advance(15 * time.Second)
		both := slices.Concat(first.keptValues("z"), second.keptValues("z"))
		for _, n := range []*node{first, second} {
			answer := n.get("z")
			c.advance(2 * time.Second)
			for _, result := range (*answer).GetResult().GetResults() {
				both = append(both, string(result.Kvs[0].Value))
			}
		}
		if slices.Sort(both); !slices.Equal(both, []string{"lost", "second"}) {
			t.Errorf("the second leads: %t; the kept and the served values are %v", secondLeads, both)
		}
	}
}
