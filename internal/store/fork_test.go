package store

import (
	"context"
	"slices"
	"testing"
	"time"
)

// The winner needs the loser for a majority, so it commits nothing until its snapshot is taken.
// Both histories are in one term, and the loser has split the range in it.
func TestASplitThatLostAConflictIsUndone(t *testing.T) {
	for name, restarts := range map[string]bool{"at once": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			c, first := newSite(t, voters(3)...)
			c.advance(time.Second)
			absent, forgetful := c.around(first)[0], c.around(first)[1]
			c.halt(absent)
			missed, rolledBack := c.image(absent), c.image(forgetful)
			c.boot(first, c.image(first))
			c.advance(2 * time.Second)
			loser := c.holderAmong(first, forgetful)
			c.result(loser.write("z", "lost"))
			c.call(func(context.Context) error {
				done := make(chan error, 1)
				loser.Split(theRange, []byte("m"), theRange+1, func(err error) { done <- err })
				return <-done
			})
			c.advance(time.Second)
			c.halt(first)

			c.boot(absent, missed)
			c.boot(forgetful, rolledBack)
			c.advance(2 * time.Second)
			for _, value := range []string{"1", "2", "3", "4", "5", "6", "won"} {
				c.result(c.holderAmong(absent, forgetful).write("z", value))
			}
			c.advance(time.Second)
			c.halt(forgetful)
			c.boot(first, c.image(first))
			if restarts {
				c.await("the parent gives way", func() bool { return len(first.leftovers.remnants) > 0 })
				c.boot(first, c.image(first))
			}
			c.advance(15 * time.Second)
			if got, kept := c.holderAmong(first, absent).valueOf("z"), first.keptValues("z"); got != "won" || !slices.Equal(kept, []string{"lost"}) {
				t.Errorf("the key has %q, and the kept histories have %v", got, kept)
			}
		})
	}
}
