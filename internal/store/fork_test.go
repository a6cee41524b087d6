package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/testkit/known"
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
		if both := c.keptAndServed("z", first, second); !slices.Equal(both, []string{"lost", "second"}) {
			t.Errorf("the second leads: %t; the kept and the served values are %v", secondLeads, both)
		}
	}
}

// restrain keeps the range from electing a leader, so that its halves meet the other history first.
func (c *site) restrain(nodes ...*node) {
	for _, n := range nodes {
		n.replicas[theRange].keeping.restraint = c.now.Mono.Add(3 * time.Second)
	}
}

func TestAParentThatDoesNotLeadIsKeptBeforeAnotherHistorysHalvesReplaceIt(t *testing.T) {
	for name, senderKnows := range map[string]bool{"the sender has met the old disk": true, "the receiver has": false} {
		t.Run(name, func(t *testing.T) {
			c, first, second := forkWithSplits(t, true, []string{"c", "m", "t"}, "1", "2", "3", "4", "5", "6", "second")
			c.boot(second, c.image(second))
			c.restrain(first, second)
			told := second
			if senderKnows {
				told = first
			}
			told.Doubt(c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.muted })].cfg.Node)
			c.advance(20 * time.Second)
			if both := c.keptAndServed("z", first, second); !slices.Equal(both, []string{"lost", "second"}) {
				t.Errorf("the kept and the served values are %v", both)
			}
		})
	}
}

// The loser's parent has given way, and the winner has split since it began to send its own.
func TestADelayedSnapshotDoesNotUndoTheWinnersSplit(t *testing.T) {
	c, winner := newSite(t, voters(3)...)
	c.result(winner.write("z", "won"))
	c.advance(time.Second)
	loser := c.other(winner)
	held := new(bytes.Buffer)
	for _, n := range c.around(loser) {
		n.cfg.Network = delaying{courier{n}, held}
	}
	loser.replicas[theRange].giveWay(0)
	c.await("the parent's snapshot", func() bool { return held.Len() > 0 })
	holder := c.holderAmong(c.around(loser)...)
	c.call(func(context.Context) error {
		done := make(chan error, 1)
		holder.Split(theRange, []byte("m"), theRange+1, func(err error) { done <- err })
		return <-done
	})
	c.await("the half's snapshot", func() bool { return loser.replicas[theRange+1] != nil })
	loser.ReceiveSnapshot(bytes.NewReader(held.Bytes()), func(error) {})
	c.advance(time.Second)
	if kept := loser.Status().Conflicts; kept != 1 {
		t.Errorf("%d histories have been kept, and only the parent's has lost", kept)
	}
}

// delaying is a network on which the parent's snapshots fail. It holds the first one back.
type delaying struct {
	courier
	held *bytes.Buffer
}

func (n delaying) SendSnapshot(to ranges.NodeID, snap *state.Snapshot, done func(error)) {
	if snap.State.Desc.ID != theRange {
		n.courier.SendSnapshot(to, snap, done)
		return
	}
	if n.held.Len() == 0 {
		_, err := snap.WriteTo(n.held)
		n.cluster.must(err)
	}
	done(ErrStopped)
}

// keptAndServed returns, in order, the key's values in the nodes' conflict files and in their answers.
func (c *site) keptAndServed(key string, nodes ...*node) (values []string) {
	for _, n := range nodes {
		answer := n.get(key)
		c.advance(2 * time.Second)
		values = append(values, n.keptValues(key)...)
		for _, result := range (*answer).GetResult().GetResults() {
			values = append(values, string(result.Kvs[0].Value))
		}
	}
	slices.Sort(values)
	return values
}

// The witness stays away until the other history has removed it, so no append or snapshot shows the conflict.
func TestAHistoryIsKeptBeforeTheOtherOnesRemovalDeletesIt(t *testing.T) {
	c, first, second := forkWithSplits(t, true, nil, "second")
	c.halt(second)
	first.Doubt(c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.muted && n != second })].cfg.Node)
	proof := *second.replicas[theRange].state.Desc
	proof.Generation++
	proof.Replicas = slices.DeleteFunc(slices.Clone(proof.Replicas), func(r ranges.Replica) bool { return r.Node == first.cfg.Node })
	for range 3 {
		c.advance(2 * time.Second)
		first.Forget(&proof)
	}
	c.advance(time.Second)
	if kept := first.keptValues("z"); !slices.Equal(kept, []string{"lost"}) || len(first.replicas)+first.leftovers.count() > 0 {
		t.Errorf("the kept histories have %v, and %d replicas and %d leftovers remain", kept, len(first.replicas), first.leftovers.count())
	}
}

// urgentSnapshot returns the node's keys under the given state, as a range with no majority would send them to another node.
func (n *node) urgentSnapshot(st replica.State, to *node) []byte {
	member, _ := st.Desc.On(to.cfg.Node)
	snap := n.cfg.Engine.Snapshot(st, member.ID)
	defer snap.Close()
	snap.Urgent = true
	var stream bytes.Buffer
	_, err := snap.WriteTo(&stream)
	n.cluster.must(err)
	return stream.Bytes()
}

// offer gives a node a snapshot three times, as its sender would, and returns the last outcome.
func (c *site) offer(n *node, snapshot []byte) (err error) {
	for range 3 {
		n.ReceiveSnapshot(bytes.NewReader(snapshot), func(outcome error) { err = outcome })
		c.advance(200 * time.Millisecond)
	}
	return err
}

// oldDisk returns the node that is none of the others.
func (c *site) oldDisk(others ...*node) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return !slices.Contains(others, n) })]
}

// A node of the losing history returns late, and its last half looks for a majority.
func TestAHalfThatLostDoesNotReplaceTheParentThatWon(t *testing.T) {
	for name, tc := range map[string]struct {
		splits []string
		before func(c *site, holder, follower *node)
	}{
		"a change of members has brought the parent to its generation": {[]string{"m"}, func(c *site, holder, follower *node) {
			c.reconfigure(holder, ranges.Step{Kind: ranges.EnterJoint, Outgoing: c.oldDisk(holder, follower).cfg.Node})
		}},
		"its splits have raised its terms above the parent's": {[]string{"c", "e", "g", "i", "k", "m"}, func(c *site, holder, follower *node) {
			follower.Doubt(c.oldDisk(holder, follower).cfg.Node)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c, first, second := forkWithSplits(t, false, tc.splits, "1", "2", "3", "4", "5", "6", "won")
			half, late := first.replicas[theRange+ranges.ID(len(tc.splits))].state, map[*node][]byte{}
			for _, n := range []*node{first, second} {
				late[n] = first.urgentSnapshot(half, n)
			}
			c.advance(15 * time.Second)
			holder, follower := first, second
			if c.holderAmong(first, second) == second {
				holder, follower = second, first
			}
			tc.before(c, holder, follower)
			c.advance(time.Second)
			for n, snapshot := range late {
				if err := c.offer(n, snapshot); err == nil || n.replicas[theRange] == nil {
					t.Fatalf("node %d has given up the parent, and answered %v", n.cfg.Node, err)
				}
			}
			if got := c.holderAmong(first, second).valueOf("z"); got != "won" {
				t.Errorf("the key has %q", got)
			}
		})
	}
}

// The winner has removed the old disk and moved its lease, so only its bounds show that it is another history.
func TestHalvesAreKeptBeforeAParentThatNeverSplitReplacesThem(t *testing.T) {
	c, first, second := forkWithSplits(t, true, []string{"m"}, "second")
	c.halt(second)
	later := second.replicas[theRange].state
	later.Desc = new(*later.Desc)
	later.Desc.Generation += 2
	later.Applied = replica.Position{Index: later.Applied.Index + 20, Term: later.Applied.Term + 5}
	later.Lease.Term = later.Applied.Term
	c.advance(2 * time.Second)
	c.must(c.offer(first, second.urgentSnapshot(later, first)))
	if kept := first.keptValues("z"); !slices.Equal(kept, []string{"lost"}) {
		t.Errorf("the kept histories have %v", kept)
	}
}

// keptOfLastWrite returns what the loser keeps of a key whose last write only the old disk knew to be committed.
// Both histories have had a lease in one term. The winner's next term, which goOn starts, begins just at that write.
func keptOfLastWrite(t *testing.T, goOn func(c *site, holder, other *node)) []string {
	c, first := newSite(t, voters(3)...)
	c.advance(time.Second)
	second, forgetful := c.around(first)[0], c.around(first)[1]
	c.halt(second)
	missed, rolledBack := c.image(second), c.image(forgetful)
	first.replicas[theRange].group.StepDown()
	first.replicas[theRange].group.Stand()
	c.advance(time.Second)
	goOn(c, first, forgetful)
	c.halt(first)

	c.boot(second, missed)
	c.boot(forgetful, rolledBack)
	second.SetDraining(true)
	c.advance(2 * time.Second)
	for _, value := range []string{"1", "last"} {
		c.result(c.holderAmong(forgetful).write("z", value))
	}
	c.halt(forgetful)
	c.boot(first, c.image(first))
	c.advance(15 * time.Second)
	return second.keptValues("z")
}

func TestALosersLastWriteIsKeptBeforeALaterLeaseOverwritesIt(t *testing.T) {
	kept := keptOfLastWrite(t, func(c *site, holder, other *node) {
		for _, move := range [][2]*node{{holder, other}, {other, holder}} {
			move[0].Transfer(theRange, move[1].cfg.Node, func(error) {})
			c.advance(time.Second)
		}
	})
	if !slices.Equal(kept, []string{"last"}) {
		t.Errorf("the kept histories have %v", kept)
	}
}

func TestALosersLastWriteIsKeptBeforeATermWithNoLeaseOverwritesIt(t *testing.T) {
	kept := keptOfLastWrite(t, func(c *site, holder, other *node) {
		c.result(holder.write("a", "first"))
		r := holder.replicas[theRange]
		r.group.StepDown()
		r.markDamaged() // So that it does not acquire before the crash.
		r.group.Stand()
		c.await("a leader", r.group.Leading)
		c.halt(other)
		c.advance(100 * time.Millisecond)
	})
	var err error
	if !slices.Equal(kept, []string{"last"}) {
		err = fmt.Errorf("the kept histories have %v", kept)
	}
	known.Failure(t, "unseen-rollback", err)
}

// One history's parent has given way, and its last half reaches the other's before that has elected a leader.
func TestTheParentsOfTwoHistoriesDoNotBothGiveWay(t *testing.T) {
	c, first, second := forkWithSplits(t, true, []string{"c", "m", "t"}, "second")
	c.boot(second, c.image(second))
	c.restrain(first, second)
	second.Doubt(c.oldDisk(first, second).cfg.Node)
	half := first.urgentSnapshot(first.replicas[theRange+3].state, second)
	first.replicas[theRange].giveWay(0)
	c.advance(2 * time.Second)
	if c.offer(second, half) == nil {
		t.Error("the half has replaced the last parent")
	}
	c.advance(20 * time.Second)
	if both := c.keptAndServed("z", first, second); !slices.Contains(both, "lost") || !slices.Contains(both, "second") {
		t.Errorf("the kept and the served values are %v", both)
	}
	if got := c.holderAmong(first, second).valueOf("a"); got != "" {
		t.Errorf("a key that was never written has %q", got)
	}
}
