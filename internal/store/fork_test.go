package store

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// newTrustingSite is newSite with nodes that trust every disk that they start on, as it takes to get a fork.
func newTrustingSite(t *testing.T, v version.Cluster, roles ...api.Role) (*site, *node) {
	c, holder := newClusterAt(t, v, replica.State{Applied: replica.Origin}, func(*node) {}, roles...)
	for _, n := range c.nodes {
		n.loop.Network, n.loop.TrustDisk = courier{n}, true
	}
	return &site{c}, holder
}

// forkWithSplits gives the key "z" two histories. In the first it is "first", and is split off again
// at each of the given keys. In the second it has each of the values. It returns a node of each
// history, just as they meet. The node whose disk went back takes no further part.
func forkWithSplits(t *testing.T, secondLeads bool, splits []string, values ...string) (c *site, first, second *node) {
	c, first = newTrustingSite(t, version.Latest, voters(3)...)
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
		c.call(func(context.Context) error {
			done := make(chan error, 1)
			holder.Replicas.Split(left, []byte(key), left+1, func(err error) { done <- err })
			return <-done
		})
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
	if r := n.Replicas.Get(st.Desc.ID); r != nil && r.State == st {
		snap.Lineage = r.Lineage
	}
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
		"the first has split again and again":                {false, []string{"c", "m", "t"}, []string{"second"}},
		"it has, and the second has a leader":                {true, []string{"c", "m", "t"}, []string{"second"}},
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
			c.advance(2 * peer.WitnessWait)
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

// The parent does not lead, so it looks like one that is behind. Only the halves' sender has met the old disk.
func TestAParentIsKeptWhenOnlyTheSenderOfItsHalvesKnowsOfAnOldDisk(t *testing.T) {
	c, first, second := forkWithSplits(t, true, []string{"c", "m", "t"}, "1", "2", "3", "4", "5", "6", "second")
	c.boot(second, c.image(second))
	for _, n := range []*node{first, second} {
		n.Replicas.Get(theRange).Keeping.BackoffUntil = c.now.Mono.Add(3 * time.Second)
	}
	first.Lifecycle.Doubt(c.oldDisk(first, second).loop.Node)
	c.advance(20 * time.Second)
	c.expectNoWinner("z", []string{"first", "second"}, first, second)
}

// The witness stays away until the other history has removed it, so no append or snapshot shows the conflict.
func TestAnotherHistorysRemovalDeletesNothing(t *testing.T) {
	c, first, second := forkWithSplits(t, true, nil, "second")
	c.halt(second)
	first.Lifecycle.Doubt(c.oldDisk(first, second).loop.Node)
	proof := *second.Replicas.Get(theRange).State.Desc
	proof.Generation++
	proof.Replicas = slices.DeleteFunc(slices.Clone(proof.Replicas), func(r ranges.Replica) bool { return r.Node == first.loop.Node })
	for range 3 {
		c.advance(2 * time.Second)
		first.Lifecycle.Forget(&proof)
	}
	c.advance(time.Second)
	c.expectNoWinner("z", []string{"first"}, first)
}

// Nothing but the bounds, or the word of an old disk, shows these snapshots to be of another history.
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
		"the range has an old disk": {nil, func(c *site, first, second *node, _ *replica.State) {
			first.Lifecycle.Doubt(c.oldDisk(first, second).loop.Node)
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
func lastWriteMeets(t *testing.T, told bool, goOn func(c *site, holder, other *node)) *node {
	c, first := newTrustingSite(t, version.Latest, voters(3)...)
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
	if told {
		second.Lifecycle.Doubt(forgetful.loop.Node)
	}
	c.advance(15 * time.Second)
	return second
}

func TestALastWriteIsKeptBeforeAnotherHistorysLeaseOverwritesIt(t *testing.T) {
	kept := lastWriteMeets(t, false, func(c *site, holder, other *node) {
		for _, move := range [][2]*node{{holder, other}, {other, holder}} {
			move[0].Replicas.Transfer(theRange, move[1].loop.Node, func(error) {})
			c.advance(time.Second)
		}
	}).keptValues("z")
	if !slices.Equal(kept, []string{"last"}) {
		t.Errorf("the kept histories have %v", kept)
	}
}

// Nothing in the other history's entries shows it to be one, so the replica stops only on word of the old disk.
func TestALastWriteIsKeptBeforeATermWithNoLeaseOverwritesIt(t *testing.T) {
	goOn := func(c *site, holder, other *node) {
		c.result(holder.write("a", "first"))
		r := holder.Replicas.Get(theRange)
		r.Group.StepDown()
		r.Upkeep.MarkDamaged() // So that it does not acquire before the crash.
		r.Group.Stand()
		c.await("a leader", r.Group.Leading)
		c.halt(other)
		c.advance(100 * time.Millisecond)
	}
	if kept := lastWriteMeets(t, true, goOn).keptValues("z"); !slices.Equal(kept, []string{"last"}) {
		t.Errorf("the kept histories have %v", kept)
	}
	// The write is saved by itself. The replica stops at a later entry, and keeps what it had applied.
	if kept := lastWriteMeets(t, false, goOn).keptValues("z"); !slices.Equal(kept, []string{"1", "last"}) {
		t.Errorf("with no word of the old disk, the kept histories have %v", kept)
	}
}

// forkApart gives the key "z" the value "first" among ours, and "second" among theirs. Our history
// removes their nodes. If theirs removes ours too, neither ever sends the other a message about the range.
func forkApart(t *testing.T, v version.Cluster, bothMove bool) (c *site, ours, theirs []*node) {
	c, first := newTrustingSite(t, v, voters(5)...)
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
	if bothMove {
		goOnWithout(ours, theirs, "second")
	} else {
		goOnWithout(nil, theirs, "second")
	}
	c.halt(forgetful)
	for _, n := range ours {
		c.boot(n, c.image(n))
		n.Lifecycle.Doubt(forgetful.loop.Node)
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
	for _, v := range []version.Cluster{version.V2, version.V3} {
		c, ours, theirs := forkApart(t, v, true)
		proof := c.choose(ours...)
		if started := proof.RecoveryEpoch() != 0; started != (v == version.V3) {
			t.Errorf("at version %d, the range is in epoch %d", v, proof.RecoveryEpoch())
		}
		c.expectNoWinner("z", []string{"second"}, theirs...)
		for _, n := range theirs {
			n.Lifecycle.Forget(proof)
			if c.advance(time.Second); n.Lifecycle.Leftovers.Count() > 0 || !slices.Equal(n.keptValues("z"), []string{"second"}) {
				t.Errorf("at version %d, node %d has %d leftovers, and keeps %v", v, n.loop.Node, n.Lifecycle.Leftovers.Count(), n.keptValues("z"))
			}
		}
		if got, all := c.holderAmong(ours...).valueOf("z"), c.copiesOf("z", ours...); got != "first" || len(all) != 1 {
			t.Errorf("at version %d, the key has %q, and its copies %v", v, got, all)
		}
	}
}

// Its descriptor is a true ancestor of the other's, and none of its nodes has met the old disk's witnesses.
func TestAHistoryThatChangedNoMemberIsKeptWhenTheOtherRemovesIt(t *testing.T) {
	c, _, theirs := forkApart(t, version.Latest, false)
	c.expectNoWinner("z", []string{"second"}, theirs...)
}

func TestAStoppedReplicaTakesNoSnapshotUntilTheRangeHasBeenOverridden(t *testing.T) {
	for _, v := range []version.Cluster{version.V2, version.V3} {
		c, ours, theirs := forkApart(t, v, true)
		joiner := theirs[0]
		c.reconfigure(c.holderAmong(ours...), ranges.Step{Kind: ranges.AddLearner, Node: joiner.loop.Node})
		if c.advance(10 * time.Second); joiner.Replicas.Count() > 0 || joiner.Monitor.Status().Forked != 1 {
			t.Fatalf("at version %d, the node has %d replicas, and %d have stopped", v, joiner.Replicas.Count(), joiner.Monitor.Status().Forked)
		}
		c.choose(ours...)
		c.await("a snapshot", func() bool { return joiner.Replicas.Count() > 0 })
		if got := c.copiesOf("z", joiner); !slices.Equal(got, []string{"first", "second"}) {
			t.Errorf("at version %d, the kept and the live values are %v", v, got)
		}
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

// A replica also stops for an unacknowledged write that a new recovery epoch lacks. If its node's other
// snapshots were then doubted, each would stop the replica that it was sent to.
func TestAStoppedReplicaCastsDoubtOnOtherRangesOnlyWhereDisksAreTrusted(t *testing.T) {
	for _, trusted := range []bool{false, true} {
		c, _ := newSite(t, voters(3)...)
		for _, n := range c.nodes {
			n.loop.Incarnation, n.loop.TrustDisk = proof.NewIncarnation(uint64(n.loop.Node)<<8, false), trusted
			c.boot(n, c.image(n))
		}
		c.advance(5 * time.Second)
		holder := c.holderAmong(c.nodes...)
		holder.Replicas.Split(theRange, []byte("m"), theRange+1, c.must)
		n := c.other(holder)
		c.await("the split", func() bool { return n.Replicas.Get(theRange+1) != nil })
		n.Lifecycle.StopForked(n.Replicas.Get(theRange))
		c.await("the replica to stop", func() bool { return n.Monitor.Status().Forked == 1 })
		c.advance(time.Second)
		n.loop.TrustDisk = false // What counts is how the node ran when the replica stopped.
		c.boot(n, c.image(n))
		if got := n.Lifecycle.SendsDoubted(n.Replicas.Get(theRange + 1)); got != trusted {
			t.Errorf("with trusted disks %t, the other range's snapshots are doubted: %t", trusted, got)
		}
	}
}
