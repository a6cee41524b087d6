package store

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// forkApart gives the key "z" the value "first" among ours, and "second" among theirs. Each history
// removes the other's nodes, so neither ever sends the other a message about the range.
func forkApart(t *testing.T) (c *site, ours, theirs []*node) { return forkApartWith(t, true) }

// forkApartWith leaves the second history's members as they were, unless both are to move.
func forkApartWith(t *testing.T, bothMove bool) (c *site, ours, theirs []*node) {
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
	if bothMove {
		goOnWithout(ours, theirs, "second")
	} else {
		goOnWithout(nil, theirs, "second")
		c.advance(time.Second)
	}
	c.halt(forgetful)
	for _, n := range ours {
		c.boot(n, c.image(n))
		n.Doubt(forgetful.cfg.Node)
	}
	c.advance(5 * time.Second)
	return c, ours, theirs
}

func (c *site) descAmong(nodes []*node) *ranges.Descriptor {
	return c.holderAmong(nodes...).replicas[theRange].state.Desc
}

func (c *site) outbid(nodes []*node, rival *ranges.Descriptor) (winner *ranges.Descriptor) {
	holder := c.holderAmong(nodes...)
	c.call(func(context.Context) error {
		done := make(chan error, 1)
		holder.Outbid(theRange, rival, func(desc *ranges.Descriptor, err error) { winner = desc; done <- err })
		return <-done
	})
	return winner
}

func (c *site) supersede(winners ...*ranges.Descriptor) {
	for _, n := range c.nodes {
		for _, winner := range winners {
			n.Supersede(winner)
		}
	}
	c.advance(5 * time.Second)
}

// checkOutcome fails unless the winners serve their value, and each loser has only a file with its own.
func (c *site) checkOutcome(winners []*node, served string, losers []*node, kept string) {
	c.t.Helper()
	if got := c.holderAmong(winners...).valueOf("z"); got != served {
		c.t.Errorf("the key has %q", got)
	}
	for _, n := range winners {
		if got := n.keptValues("z"); len(got) > 0 {
			c.t.Errorf("node %d has won, and keeps %v", n.cfg.Node, got)
		}
	}
	for _, n := range losers {
		if got := n.keptValues("z"); len(n.replicas) > 0 || !slices.Equal(got, []string{kept}) {
			c.t.Errorf("node %d has lost, has %d replicas, and keeps %v", n.cfg.Node, len(n.replicas), got)
		}
	}
}

func TestTwoHistoriesWithNoMemberInCommonAreReconciled(t *testing.T) {
	t.Run("the witnesses win", func(t *testing.T) {
		c, ours, theirs := forkApart(t)
		if !ours[0].MayHaveForked() {
			t.Error("a witness would not look for the other history")
		}
		c.supersede(c.outbid(ours, c.descAmong(theirs)))
		c.checkOutcome(ours, "first", theirs, "second")
	})
	t.Run("the others win, and restart", func(t *testing.T) {
		c, ours, theirs := forkApart(t)
		winner := c.outbid(theirs, c.descAmong(ours))
		c.supersede(winner)
		c.checkOutcome(theirs, "second", ours, "first")
		for _, n := range theirs {
			c.boot(n, c.image(n))
		}
		if got := c.descAmong(theirs).Generation; got != winner.Generation {
			t.Errorf("the generation has gone from %d to %d", winner.Generation, got)
		}
	})
}

func TestTwoHistoriesThatBothOutbidDoNotBothGiveWay(t *testing.T) {
	c, ours, theirs := forkApart(t)
	ourDesc, theirDesc := c.descAmong(ours), c.descAmong(theirs)
	ourBid, theirBid := c.outbid(ours, theirDesc), c.outbid(theirs, ourDesc)
	c.supersede(ourBid, theirBid)
	c.checkOutcome(ours, "first", nil, "")
	c.checkOutcome(theirs, "second", nil, "")

	// Their follower has acknowledged the last bid, and has not heard of its commit.
	ourBid = c.outbid(ours, theirBid)
	holder := c.holderAmong(theirs...)
	follower := theirs[1-slices.Index(theirs, holder)]
	holder.Outbid(theRange, ourBid, func(desc *ranges.Descriptor, _ error) { theirBid = desc })
	c.await("the entry", func() bool { return follower.replicas[theRange].outlook().final.Desc.Generation > ourBid.Generation })
	c.supersede(ourBid)
	c.supersede(theirBid)
	c.checkOutcome(theirs, "second", ours, "first")
}

// The side that the old disk worked with has no doubt.
func TestAHistoryWithNoDoubtIsKeptBeforeTheOtherOnesRemovalDeletesIt(t *testing.T) {
	c, ours, theirs := forkApart(t)
	proof := c.outbid(ours, c.descAmong(theirs))
	for _, n := range theirs {
		n.Forget(proof)
	}
	c.advance(time.Second)
	c.checkOutcome(ours, "first", theirs, "second")
}

func TestAHistoryWithNoDoubtIsKeptBeforeTheOtherOnesSnapshotReplacesIt(t *testing.T) {
	c, ours, theirs := forkApart(t)
	c.reconfigure(c.holderAmong(ours...), ranges.Step{Kind: ranges.AddLearner, Node: theirs[0].cfg.Node})
	holder := c.holderAmong(ours...)
	holder.forks.doubted = nil
	c.advance(10 * time.Second)
	if kept := theirs[0].keptValues("z"); !slices.Equal(kept, []string{"second"}) {
		t.Errorf("the kept histories have %v", kept)
	}
}

func TestOneHistoryNeverOutbidsOrSupersedesItself(t *testing.T) {
	c, holder := newSite(t, voters(4)...)
	behind, leaver := c.around(holder)[0], c.around(holder)[1]
	before := c.descAmong(c.nodes)
	c.halt(behind)
	c.remove(holder, leaver)
	after := c.descAmong(c.nodes)
	var refusal error
	holder.Outbid(theRange, before, func(_ *ranges.Descriptor, err error) { refusal = err })
	c.supersede(before, after)
	if !errors.Is(refusal, ranges.ErrBadChange) || behind.replicas[theRange] == nil || slices.ContainsFunc(c.nodes, (*node).MayHaveForked) {
		t.Errorf("the bid got %v, or a replica has given way", refusal)
	}
}

// tell has each sender give each receiver the notice that it would if that one called it.
func (c *site) tell(senders, receivers []*node) {
	for _, from := range senders {
		for _, to := range receivers {
			self, _ := to.replicas[theRange].state.Desc.On(to.cfg.Node)
			from.link(to.cfg.Node).wantedAt = c.now.Mono
			from.replicas[theRange].tellRemoved(self)
		}
	}
	c.advance(2 * time.Second)
}

func TestAHistoryThatHasLostCannotRemoveTheWinner(t *testing.T) {
	c, ours, theirs := forkApart(t)
	c.outbid(theirs, c.descAmong(ours))
	c.tell(ours, theirs)
	c.checkOutcome(theirs, "second", nil, "")
	if !theirs[0].MayHaveForked() {
		t.Error("a node that has seen the other history would not look for it")
	}
	c.tell(theirs, ours)
	c.checkOutcome(theirs, "second", ours, "first")
}

func TestAHistoryWithNoLeaderCannotRemoveOneThatServes(t *testing.T) {
	c, ours, theirs := forkApart(t)
	c.outbid(ours, c.descAmong(theirs))
	c.advance(time.Second)
	c.halt(ours[0])
	c.advance(10 * time.Second)
	c.tell(ours[1:], theirs)
	c.checkOutcome(theirs, "second", nil, "")
}

// Its descriptor is a true ancestor of the other's, and none of its nodes has a doubt.
func TestAHistoryThatChangedNoMemberIsKeptBeforeItIsRemoved(t *testing.T) {
	c, ours, theirs := forkApartWith(t, false)
	removed := slices.DeleteFunc(theirs, func(n *node) bool { return len(n.replicas) > 0 })
	if len(removed) == 0 {
		t.Fatal("no replica has been told that it was removed")
	}
	c.checkOutcome(ours, "first", removed, "second")
}
