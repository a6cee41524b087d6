package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// Each history removes the other's nodes, so neither ever sends the other a message about the range.
func TestTwoHistoriesWithNoMemberInCommonAreReconciled(t *testing.T) {
	c, first := newSite(t, voters(5)...)
	c.advance(time.Second)
	others := c.around(first)
	forgetful, ours, theirs := others[0], []*node{first, others[1]}, others[2:]
	c.halt(theirs...)
	rolledBack := c.image(forgetful)
	goOnWithout := func(absent, present []*node, value string) {
		forgetful.SetDraining(true)
		c.advance(3 * time.Second)
		holder := c.holderAmong(present...)
		for _, n := range absent {
			c.remove(holder, n)
		}
		c.result(holder.write("z", value))
	}
	goOnWithout(theirs, ours, "first")
	c.halt(ours...)

	c.boot(forgetful, rolledBack)
	for _, n := range theirs {
		c.boot(n, c.image(n))
	}
	goOnWithout(ours, theirs, "second")
	c.halt(forgetful)
	for _, n := range ours {
		c.boot(n, c.image(n))
		n.Doubt(forgetful.cfg.Node)
	}
	c.advance(30 * time.Second)
	var err error
	if slices.ContainsFunc(ours, (*node).serving) && slices.ContainsFunc(theirs, (*node).serving) {
		err = errors.New("both histories are serving")
	}
	known.Failure(t, "histories-that-moved-apart", err)
}
