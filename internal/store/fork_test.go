package store

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// forkWithSplits gives the key "z" two histories. In the first it is "first", and is split off again
// at each of the given keys. In the second it has each of the values. It returns a node of each
// history, just as they meet. The node whose disk went back takes no further part.
func forkWithSplits(t *testing.T, secondLeads bool, splits []string, values ...string) (c *site, first, second *node) {
	return forkWithPauses(t, 0, secondLeads, splits, values...)
}

// forkWithPauses is forkWithSplits with a pause before each split, which changes the order of later snapshots.
func forkWithPauses(t *testing.T, pause time.Duration, secondLeads bool, splits []string, values ...string) (c *site, first, second *node) {
	c, first = newSite(t, voters(3)...)
	c.advance(time.Second)
	second, forgetful := c.around(first)[0], c.around(first)[1]
	c.halt(second)
	missed, rolledBack := c.image(second), c.image(forgetful)
	c.boot(first, c.image(first))
	c.advance(2 * time.Second)
	holder := c.holderAmong(first, forgetful)
	c.result(holder.write("z", "first"))
	for i, key := range splits {
		left := theRange + ranges.ID(i)
		c.advance(pause)
		done := make(chan error, 1)
		holder.Replicas.Split(left, []byte(key), left+1, func(err error) { done <- err })
		c.await("the split", func() bool { return len(done) > 0 })
		c.must(<-done)
		c.advance(time.Second)
	}
	c.halt(first)

	c.boot(second, missed)
	c.boot(forgetful, rolledBack)
	forgetful.Peers.SetDraining(secondLeads)
	second.Peers.SetDraining(!secondLeads)
	c.advance(2 * time.Second)
	for _, value := range values {
		c.result(c.holderAmong(second, forgetful).write("z", value))
	}
	c.result(c.holderAmong(second, forgetful).write("a", "tells the follower of the last commit"))
	c.advance(time.Second)
	c.halt(forgetful)
	c.boot(first, c.image(first))
	return c, first, second
}

// urgentSnapshot returns the node's keys under the given state, as a range with no majority would send them to another node.
func (n *node) urgentSnapshot(st replica.State, to *node) []byte {
	member, _ := st.Desc.On(to.loop.Node)
	snap := n.loop.Engine.Snapshot(st, member.ID)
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

// copiesOf returns, in order, the key's values in the nodes' files and in their replicas, whether or not those serve.
func (c *site) copiesOf(key string, nodes ...*node) (values []string) {
	for _, n := range nodes {
		values = append(values, n.keptValues(key)...)
		if desc, _ := n.Replicas.Lookup(api.Space_SPACE_USER, []byte(key), false); desc != nil {
			get := &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte(key)}}}}}
			resp, err := n.loop.Engine.Read(&api.Request{Batch: get}, desc)
			c.must(err)
			for _, kv := range resp.GetResult().GetResults()[0].GetKvs() {
				values = append(values, string(kv.Value))
			}
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// expectNoWinner fails unless some node has stopped, none serves the key, and both of its values are still there.
func (c *site) expectNoWinner(key string, both []string, nodes ...*node) {
	c.t.Helper()
	if got := c.copiesOf(key, nodes...); !slices.Equal(got, both) {
		c.t.Errorf("the kept and the live values are %v, not %v", got, both)
	}
	for _, n := range nodes {
		answer := n.get(key)
		if c.advance(2 * time.Second); (*answer).GetResult() != nil {
			c.t.Errorf("node %d answers %v", n.loop.Node, *answer)
		}
	}
	if !slices.ContainsFunc(nodes, func(n *node) bool { return n.Monitor.Status().Forked > 0 && n.Monitor.Status().Conflicts > 0 }) {
		c.t.Error("no node reports the conflict")
	}
}

// Each history needs the other's node for a majority. Each split raises the terms of its halves, so
// the history that has not split looks like a parent that is behind.
func TestNeitherOfTwoHistoriesWinsAndARecoveryKeepsBoth(t *testing.T) {
	for name, tc := range map[string]struct {
		secondLeads bool
		splits      []string
		values      []string
	}{
		"no split": {true, nil, []string{"second"}},
		"both are in one term, in which the first has split": {false, []string{"m"}, []string{"1", "2", "3", "4", "5", "6", "second"}},
		"the first has split again and again":                {true, []string{"c", "m", "t"}, []string{"second"}},
	} {
		t.Run(name, func(t *testing.T) {
			c, first, second := forkWithSplits(t, tc.secondLeads, tc.splits, tc.values...)
			both := []string{"first", "second"}
			for range 2 {
				c.advance(15 * time.Second)
				c.expectNoWinner("z", both, first, second)
				c.boot(first, c.image(first))
				c.boot(second, c.image(second))
			}
			c.advance(2 * time.Second)
			c.recoverFrom(second, true, first)
			c.advance(15 * time.Second)
			if got, all := c.holderAmong(first, second).valueOf("z"), c.copiesOf("z", first, second); got != "second" || !slices.Equal(all, both) {
				t.Errorf("the key has %q, and the kept and the live values are %v", got, all)
			}
			if first.Monitor.Status().Forked+second.Monitor.Status().Forked > 0 {
				t.Error("a replica is still stopped")
			}
		})
	}
}

// Only the first half's snapshot shows the conflict, and it is refused while the second history's parent still leads.
func TestAHistoryIsKeptWhicheverHalfOfTheOtherComesFirst(t *testing.T) {
	for i := range 12 {
		c, first, second := forkWithPauses(t, time.Duration(i)*7*step, true, []string{"c", "m", "t"}, "second")
		c.advance(15 * time.Second)
		c.expectNoWinner("z", []string{"first", "second"}, first, second)
	}
}

// Nothing but the bounds shows these snapshots to be of another history.
func TestASnapshotOfAnotherHistoryReplacesNothing(t *testing.T) {
	for name, tc := range map[string]struct {
		splits []string
		change func(c *site, first, second *node, st *replica.State)
	}{
		"a parent that never split": {[]string{"m"}, func(*site, *node, *node, *replica.State) {}},
		"another half that begins at the same key": {[]string{"m"}, func(_ *site, first, _ *node, st *replica.State) {
			st.Desc.ID, st.Desc.Span.Start, st.Born = 70, []byte("m"), st.Applied
		}},
		"a half that the parent has gone past": {nil, func(_ *site, first, _ *node, st *replica.State) {
			st.Desc.ID, st.Desc.Span.Start, st.Born = 70, []byte("m"), replica.Position{Index: 2, Term: 1}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c, first, second := forkWithSplits(t, true, tc.splits, "second")
			c.halt(second)
			later := second.Replicas.Get(theRange).State
			later.Desc = new(*later.Desc)
			later.Desc.Generation += 2
			later.Applied = replica.Position{Index: later.Applied.Index + 20, Term: later.Applied.Term + 5}
			later.Lease.Term = later.Applied.Term
			tc.change(c, first, second, &later)
			c.advance(2 * time.Second)
			if c.offer(first, second.urgentSnapshot(later, first)) == nil {
				t.Error("the snapshot was installed")
			}
			c.expectNoWinner("z", []string{"first"}, first)
		})
	}
}

// lastWriteMeets returns the second history's node once it has met the first. Only the old disk knew its last write to be committed.
// Both histories have had a lease in one term. The first's next term, which goOn starts, begins just at that write.
func lastWriteMeets(t *testing.T, goOn func(c *site, holder, other *node)) *node {
	c, first := newSite(t, voters(3)...)
	c.advance(time.Second)
	second, forgetful := c.around(first)[0], c.around(first)[1]
	c.halt(second)
	missed, rolledBack := c.image(second), c.image(forgetful)
	first.Replicas.Get(theRange).Group.StepDown()
	first.Replicas.Get(theRange).Group.Stand()
	c.advance(time.Second)
	goOn(c, first, forgetful)
	c.halt(first)

	c.boot(second, missed)
	c.boot(forgetful, rolledBack)
	second.Peers.SetDraining(true)
	c.advance(2 * time.Second)
	for _, value := range []string{"1", "last"} {
		c.result(c.holderAmong(forgetful).write("z", value))
	}
	c.halt(forgetful)
	c.boot(first, c.image(first))
	c.advance(15 * time.Second)
	return second
}

func TestALastWriteIsKeptBeforeAnotherHistorysLeaseOverwritesIt(t *testing.T) {
	kept := lastWriteMeets(t, func(c *site, holder, other *node) {
		for _, move := range [][2]*node{{holder, other}, {other, holder}} {
			move[0].Replicas.Transfer(theRange, move[1].loop.Node, func(error) {})
			c.advance(time.Second)
		}
	}).keptValues("z")
	if !slices.Equal(kept, []string{"last"}) {
		t.Errorf("the kept histories have %v", kept)
	}
}

// forkApart gives the key "z" the value "first" among ours, and "second" among theirs. Each history
// removes the other's nodes, so neither ever sends the other a message about the range.
func forkApart(t *testing.T) (c *site, ours, theirs []*node) {
	c, first := newSite(t, voters(5)...)
	c.advance(time.Second)
	others := c.around(first)
	forgetful, ours, theirs := others[0], []*node{first, others[1]}, others[2:]
	c.halt(theirs...)
	rolledBack := c.image(forgetful)
	goOnWithout := func(absent, present []*node, value string) {
		forgetful.Peers.SetDraining(true)
		c.advance(3 * time.Second)
		holder := c.holderAmong(present...)
		for _, n := range absent {
			c.remove(holder, n)
		}
		c.result(holder.write("z", value))
		c.advance(time.Second)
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
	}
	c.advance(5 * time.Second)
	return c, ours, theirs
}

// choose does what the recover command does for two histories, in favour of the one that the nodes serve.
func (c *site) choose(nodes ...*node) (chosen *ranges.Descriptor) {
	holder := c.holderAmong(nodes...)
	chosen = holder.Replicas.Get(theRange).State.Desc
	for _, n := range c.nodes {
		if !n.muted {
			c.call(func(context.Context) error {
				done := make(chan error, 1)
				n.Lifecycle.Choose(chosen, n == holder, func(err error) { done <- err })
				return <-done
			})
		}
	}
	c.advance(5 * time.Second)
	return holder.Replicas.Get(theRange).State.Desc
}

func TestOfTwoHistoriesWithNoMemberInCommonTheChosenOneGoesOnAndTheOtherIsKept(t *testing.T) {
	c, ours, theirs := forkApart(t)
	proof := c.choose(ours...)
	if proof.RecoveryEpoch() == 0 {
		t.Error("the range has started no epoch")
	}
	c.expectNoWinner("z", []string{"second"}, theirs...)
	for _, n := range theirs {
		n.Lifecycle.Forget(proof)
		if c.advance(time.Second); n.Lifecycle.Leftovers.Count() > 0 || !slices.Equal(n.keptValues("z"), []string{"second"}) {
			t.Errorf("node %d has %d leftovers, and keeps %v", n.loop.Node, n.Lifecycle.Leftovers.Count(), n.keptValues("z"))
		}
	}
	if got, all := c.holderAmong(ours...).valueOf("z"), c.copiesOf("z", ours...); got != "first" || len(all) != 1 {
		t.Errorf("the key has %q, and its copies %v", got, all)
	}
}

func TestAStoppedReplicaTakesNoSnapshotUntilTheRangeHasBeenOverridden(t *testing.T) {
	c, ours, theirs := forkApart(t)
	joiner := theirs[0]
	c.reconfigure(c.holderAmong(ours...), ranges.Step{Kind: ranges.AddLearner, Node: joiner.loop.Node})
	if c.advance(10 * time.Second); joiner.Replicas.Count() > 0 || joiner.Monitor.Status().Forked != 1 {
		t.Fatalf("the node has %d replicas, and %d have stopped", joiner.Replicas.Count(), joiner.Monitor.Status().Forked)
	}
	c.choose(ours...)
	c.await("a snapshot", func() bool { return joiner.Replicas.Count() > 0 })
	if got := c.copiesOf("z", joiner); !slices.Equal(got, []string{"first", "second"}) {
		t.Errorf("the kept and the live values are %v", got)
	}
}

func TestChoosingARangesOnlyHistoryStopsNoReplica(t *testing.T) {
	c, holder := newSite(t, voters(4)...)
	c.result(holder.write("z", "only"))
	behind, leaver := c.around(holder)[0], c.around(holder)[1]
	c.halt(behind)
	c.remove(holder, leaver)
	c.boot(behind, c.image(behind))
	c.advance(2 * time.Second)
	c.choose(holder)
	for _, n := range c.nodes {
		if status := n.Monitor.Status(); status.Forked+status.Conflicts > 0 {
			t.Errorf("node %d has stopped %d replicas, and keeps %d", n.loop.Node, status.Forked, status.Conflicts)
		}
	}
}

// Two histories can give out the same range and replica IDs, and the one that lost leaves a tombstone.
func TestALearnerThatMeetsAnotherHistorysTombstoneIsReportedAndWorksUnderANewID(t *testing.T) {
	c, holder := newSite(t, voters(4)...)
	joiner := c.around(holder)[0]
	c.remove(holder, joiner)
	c.choose(holder)
	holder = c.holderAmong(c.nodes...)
	c.advance(5 * time.Second)
	joiner.Lifecycle.Tombstones[theRange] = holder.Replicas.Get(theRange).State.Desc.NextReplica
	refused := func() bool {
		return slices.ContainsFunc(holder.Replicas.Get(theRange).Report().Followers, func(f stats.FollowerReport) bool { return f.Refused })
	}

	c.reconfigure(holder, ranges.Step{Kind: ranges.AddLearner, Node: joiner.loop.Node})
	c.await("the refusal", refused)

	c.reconfigure(holder, ranges.Step{Kind: ranges.RemoveLearner, Node: joiner.loop.Node})
	c.reconfigure(holder, ranges.Step{Kind: ranges.AddLearner, Node: joiner.loop.Node})
	c.await("a snapshot", func() bool { return joiner.Replicas.Get(theRange) != nil })
	if c.advance(time.Second); refused() {
		t.Error("the new learner counts as refused")
	}
}
