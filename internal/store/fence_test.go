package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/rebuild"
)

// someEpoch is a little before the time at which a test's cluster begins.
const someEpoch = 9e14

// recoverFrom does what the recover command does, with the source's copy of the first key. The
// source and the others become the voters. It returns the new descriptor.
func (c *site) recoverFrom(source *node, forked bool, others ...*node) *ranges.Descriptor {
	return c.recoverOnto(source, source, forked, others...)
}

// recoverOnto is recoverFrom, and gives the first replica to host, as if the source were its old files.
func (c *site) recoverOnto(host, source *node, forked bool, others ...*node) (desc *ranges.Descriptor) {
	epoch := ranges.NextRecoveryEpoch(c.now.Wall.Time(), 0)
	c.await("the end of the lease", func() bool { return !source.serving() })
	var firstReplica ranges.ReplicaID
	for _, n := range append([]*node{source}, others...) {
		for _, e := range n.Replicas.Index.Current {
			firstReplica = max(firstReplica, e.Desc.NextReplica+100)
		}
		for _, m := range n.Lifecycle.Leftovers.Remnants {
			firstReplica = max(firstReplica, m.State.Desc.NextReplica+100)
		}
		firstReplica = max(firstReplica, n.Lifecycle.Tombstones[theRange]+100)
	}
	rebuild := func(ctx context.Context) error {
		found, err := source.Rebuilder.Inventory(ctx)
		if err != nil {
			return err
		}
		held := found.Copies[slices.IndexFunc(found.Copies, func(held *api.RangeCopy) bool { return len(held.Span.Start) == 0 })]
		from := held.Last
		if forked {
			from = nil
		}
		desc = &ranges.Descriptor{ID: theRange, Span: keys.Span{End: held.Span.End}, NextReplica: firstReplica}
		desc.StartEpoch(epoch, ranges.FromProto(held.Range), from.GetTerm(), from.GetIndex())
		for _, n := range append([]*node{source}, others...) {
			desc.Replicas = append(desc.Replicas, ranges.Replica{ID: desc.NextReplica, Node: n.loop.Node})
			desc.NextReplica++
		}
		b := rebuild.Range{Desc: desc, Source: held, Term: uint64(epoch), Revision: int64(epoch)}
		return errors.Join(source.Rebuilder.Prepare(ctx, []rebuild.Range{b}), host.Rebuilder.Rebuild(ctx, source.Rebuilder, b))
	}
	// Like the command, it goes on once the copy has been saved, if it must be.
	c.call(func(ctx context.Context) (err error) {
		for range 100 {
			if err = rebuild(ctx); err == nil {
				break
			}
		}
		return err
	})
	return desc
}

// recoveredWithout has two nodes of five miss a write, and be recovered while the other three
// are halted. Nothing bars those three, as if the recovery had not known of them.
func recoveredWithout(t *testing.T) (c *site, unknown, survivors []*node, rebuilt *ranges.Descriptor) {
	c, holder := newSite(t, voters(5)...)
	c.result(holder.write("balance", "100"))
	c.advance(time.Second)
	unknown, survivors = append([]*node{holder}, c.around(holder)[:2]...), c.around(holder)[2:]
	c.halt(survivors...)
	c.result(holder.write("balance", "1000"))
	c.halt(unknown...)
	for _, n := range survivors {
		c.boot(n, c.image(n))
	}
	c.advance(2 * time.Second)
	rebuilt = c.recoverFrom(survivors[0], false, survivors[1])
	c.result(c.holderAmong(survivors...).write("balance", "150"))
	return c, unknown, survivors, rebuilt
}

// askBalance sends a read as a client that has seen the given epoch.
func (n *node) askBalance(epoch ranges.RecoveryEpoch) *api.Response { return n.askProving(epoch, nil) }

func (n *node) askProving(epoch ranges.RecoveryEpoch, proof *api.EpochSpan) *api.Response {
	var answer *api.Response
	get := &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: []byte("balance")}}}
	n.Server.Submit(&api.Request{RecoveryEpoch: uint64(epoch), ProvedEpoch: proof, Batch: &api.Batch{ThenOps: []*api.Op{get}}}, func(resp *api.Response) { answer = resp })
	n.cluster.await("an answer", func() bool { return answer != nil })
	return answer
}

func TestAMajorityThatARecoveryNeverKnewOfStopsForGoodAndKeepsItsWrite(t *testing.T) {
	for name, meet := range map[string]func(c *site, holder *node, survivors []*node, rebuilt *ranges.Descriptor){
		"a client tells it": func(c *site, holder *node, _ []*node, rebuilt *ranges.Descriptor) {
			if answer := holder.askProving(rebuilt.RecoveryEpoch(), rebuilt.EpochSpan().Proto()); answer.Result != nil {
				c.t.Errorf("the client got %v", answer)
			}
		},
		"a peer shares its epochs": func(c *site, holder *node, _ []*node, rebuilt *ranges.Descriptor) {
			c.call(func(ctx context.Context) error {
				_, err := holder.Lifecycle.ShareEpochs(ctx, []ranges.EpochSpan{rebuilt.EpochSpan()})
				return err
			})
		},
		"it calls a node of the rebuilt range": func(c *site, _ *node, survivors []*node, _ *ranges.Descriptor) {
			c.boot(survivors[0], c.image(survivors[0]))
			c.advance(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, unknown, survivors, rebuilt := recoveredWithout(t)
			for _, n := range survivors {
				if n.Monitor.Status().Conflicts > 0 {
					t.Errorf("node %d, which had no later write, has kept a copy", n.loop.Node)
				}
			}
			c.halt(survivors...)
			unfenced := map[*node]vfs.FS{}
			for _, n := range unknown {
				unfenced[n] = c.image(n)
				c.boot(n, c.image(n))
			}
			holder := c.holderAmong(unknown...)
			meet(c, holder, survivors, rebuilt)
			if holder.serving() {
				t.Error("the holder still serves")
			}
			c.advance(time.Second)
			c.halt(survivors...)
			// A crash takes each engine back to before the fence, and nobody is there to tell it again.
			for _, n := range unknown {
				c.boot(n, c.withLogOf(n, unfenced[n]))
			}
			for range 15 * time.Second / step {
				if c.advance(step); slices.ContainsFunc(unknown, (*node).serving) {
					t.Fatal("the old history serves again after a restart")
				}
			}
			for _, n := range unknown {
				for range 3 {
					n.Lifecycle.Forget(rebuilt)
					c.advance(time.Second)
				}
				if kept := n.keptValues("balance"); !slices.Equal(kept, []string{"1000"}) || n.Replicas.Count()+n.Lifecycle.Leftovers.Count() > 0 {
					t.Errorf("node %d keeps %v, %d replicas and %d leftovers", n.loop.Node, kept, n.Replicas.Count(), n.Lifecycle.Leftovers.Count())
				}
			}
		})
	}
}

func TestACopyWithALaterWriteIsSavedBeforeASnapshotReplacesIt(t *testing.T) {
	c, unknown, survivors, _ := recoveredWithout(t)
	joiner := unknown[1]
	c.boot(joiner, c.image(joiner))
	c.reconfigure(c.holderAmong(survivors...), ranges.Step{Kind: ranges.AddLearner, Node: joiner.loop.Node})
	c.await("a snapshot", func() bool { return joiner.Monitor.Status().SnapshotsInstalled > 0 })
	if got := c.copiesOf("balance", joiner); !slices.Equal(got, []string{"1000", "150"}) || joiner.Monitor.Status().Conflicts != 1 {
		t.Errorf("the kept and the live balances are %v, in %d files", got, joiner.Monitor.Status().Conflicts)
	}
}

func TestASnapshotOrARemovalFromAnOlderEpochIsRefused(t *testing.T) {
	c, unknown, survivors, rebuilt := recoveredWithout(t)
	old, target := unknown[0].Replicas.Get(theRange).State, survivors[0]
	old.Desc = new(*old.Desc)
	// With a clock that is far ahead, a recovery without an epoch could reach such a generation.
	old.Desc.Generation, old.Desc.NextReplica = rebuilt.Generation+1, rebuilt.NextReplica+1
	target.Lifecycle.Forget(old.Desc)
	if err := c.offer(target, unknown[0].urgentSnapshot(old, target)); err == nil || !strings.Contains(err.Error(), "recovery epoch") {
		t.Errorf("the snapshot got %v", err)
	}
	if got := c.holderAmong(survivors...).valueOf("balance"); got != "150" {
		t.Errorf("the balance is %q", got)
	}
}

// startEpoch has a range's leader start an epoch, as one does that only a confirmed disk has elected.
func (c *site) startEpoch(leader *node) {
	var outcome []error
	leader.Replicas.Get(theRange).Leadership().ProposeEpoch(false, func(err error) { outcome = append(outcome, err) })
	c.await("the epoch", func() bool { return len(outcome) > 0 })
	c.must(outcome[0])
}

// wronglyConfirmed has an operator vouch for a disk that has forgotten a balance of 1000, which the absent nodes
// missed. The first holder and the witness have it, and are halted. Only the holder knew it to be committed.
func wronglyConfirmed(t *testing.T) (c *site, first, witness, forgetful *node, absent []*node) {
	c, _ = newSite(t, voters(5)...)
	for _, n := range c.nodes {
		n.loop.Incarnation = proof.NewIncarnation(uint64(n.loop.Node)<<8, false)
		c.boot(n, c.image(n))
	}
	c.advance(5 * time.Second)
	first = c.holderAmong(c.nodes...)
	c.result(first.write("balance", "100"))
	c.advance(time.Second)
	witness, forgetful, absent = c.around(first)[0], c.around(first)[1], c.around(first)[2:]
	c.halt(absent...)
	rolledBack := c.image(forgetful)
	c.result(first.write("balance", "1000"))
	c.halt(first, witness)

	forgetful.loop.Incarnation = proof.NewIncarnation(1<<20, false)
	c.boot(forgetful, rolledBack)
	forgetful.Peers.SetDraining(true)
	for _, n := range absent {
		c.boot(n, c.image(n))
	}
	c.advance(3 * time.Second)
	forgetful.Replicas.Get(theRange).Election().StandAside(time.Minute)
	forgetful.Peers.Confirm()
	return c, first, witness, forgetful, absent
}

func TestAWriteThatAWronglyConfirmedDiskForgotIsKeptByEachReplicaThatHasIt(t *testing.T) {
	for name, early := range map[string]bool{"they return after the epoch has begun": false, "one returns just before": true} {
		t.Run(name, func(t *testing.T) {
			c, first, witness, forgetful, absent := wronglyConfirmed(t)
			if early {
				// It does not reach the old disk, which it would prove old. Until it is back, that disk's answers are lost.
				witness.loop.Network, forgetful.loop.Network = notTo{courier{witness}, forgetful}, notTo{courier{forgetful}, witness}
				c.boot(witness, c.image(witness))
				witness.muted = true
				c.await("a leader", func() bool {
					return slices.ContainsFunc(absent, func(n *node) bool { return n.Replicas.Get(theRange).Group.Leading() })
				})
				witness.muted, forgetful.muted = false, true
				c.advance(1500 * time.Millisecond)
				forgetful.muted = false
			}
			c.result(c.holderAmong(absent...).write("balance", "150"))

			c.halt(forgetful)
			witness.loop.Network = courier{witness}
			c.boot(first, c.image(first))
			c.boot(witness, c.image(witness))
			c.advance(15 * time.Second)
			c.result(c.holderAmong(first, witness, absent[0], absent[1]).write("other", "a majority again"))
			for _, n := range []*node{first, witness} {
				if got := c.copiesOf("balance", n); !slices.Equal(got, []string{"1000", "150"}) || n.Monitor.Status().Forked > 0 {
					t.Errorf("node %d has the balances %v, and %d stopped replicas", n.loop.Node, got, n.Monitor.Status().Forked)
				}
			}
		})
	}
}

// The confirmed disk elects a leader and dies, so the entry that starts the epoch is logged and not committed.
// The replicas with the write then return, and elect a successor by the ordinary rules.
func TestAWriteIsKeptWhenASuccessorInheritsAnEpochThatHasNotBegun(t *testing.T) {
	c, first, witness, forgetful, absent := wronglyConfirmed(t)
	c.await("a leader", func() bool {
		return slices.ContainsFunc(absent, func(n *node) bool { return n.Replicas.Get(theRange).Group.Leading() })
	})
	c.halt(forgetful)
	c.advance(10 * time.Second)

	c.boot(first, c.image(first))
	c.boot(witness, c.image(witness))
	c.advance(20 * time.Second)
	for _, n := range []*node{first, witness} {
		if got := c.copiesOf("balance", n); !slices.Contains(got, "1000") {
			t.Errorf("node %d has only the balances %v", n.loop.Node, got)
		}
	}
	c.recoverFrom(absent[0], true, absent[1], first, witness)
	c.advance(15 * time.Second)
	c.result(c.holderAmong(first, witness, absent[0], absent[1]).write("balance", "150"))
}

// notTo is a network that does not reach one peer.
type notTo struct {
	courier
	peer *node
}

func (n notTo) Send(to ranges.NodeID, frame []byte) {
	if to != n.peer.loop.Node {
		n.courier.Send(to, frame)
	}
}

func (n notTo) SendHeartbeat(to ranges.NodeID, frame []byte) { n.Send(to, frame) }

// The split was never committed, or only where the recovery did not look. So its half has no range to say what became of it.
func TestAHalfThatOnlyAnOlderEpochHasLeavesNothingBehind(t *testing.T) {
	c, unknown, survivors, rebuilt := recoveredWithout(t)
	c.halt(survivors...)
	for _, n := range unknown {
		c.boot(n, c.image(n))
	}
	holder := c.holderAmong(unknown...)
	c.call(func(context.Context) error {
		done := make(chan error, 1)
		holder.Replicas.Split(theRange, []byte("b"), theRange+1, func(err error) { done <- err })
		return <-done
	})
	for _, n := range unknown {
		for range 3 {
			n.Lifecycle.Forget(rebuilt)
			c.advance(time.Second)
		}
		if kept := n.keptValues("balance"); !slices.Equal(kept, []string{"1000"}) || n.Replicas.Count()+n.Lifecycle.Leftovers.Count() > 0 {
			t.Errorf("node %d keeps %v, %d replicas and %d leftovers", n.loop.Node, kept, n.Replicas.Count(), n.Lifecycle.Leftovers.Count())
		}
	}
}

func TestASplitThatNeverCommittedLeavesNoLiveHalf(t *testing.T) {
	for name, leave := range map[string]func(*node){
		"its replica stops": func(n *node) { n.Lifecycle.StopForked(n.Replicas.Get(theRange)) },
		"it is fenced, and knows the epoch of only its first key": func(n *node) { n.Lifecycle.LearnEpoch(lifecycle.EpochOfKey(api.Space_SPACE_USER, nil, someEpoch)) },
	} {
		c, holder := newSite(t, voters(3)...)
		c.halt(c.around(holder)...)
		holder.Replicas.Split(theRange, []byte("m"), theRange+1, func(error) {})
		c.advance(5 * step)
		leave(holder)
		if c.advance(time.Second); holder.Replicas.Count() > 0 || len(holder.Lifecycle.Leftovers.Remnants) != 2 {
			t.Errorf("%s: the node has %d replicas and %d remnants", name, holder.Replicas.Count(), len(holder.Lifecycle.Leftovers.Remnants))
		}
	}
}

func TestAnEpochThatLosesNoWriteLeavesNoFile(t *testing.T) {
	c, holder := newSite(t, voters(5)...)
	c.result(holder.write("balance", "100"))
	c.advance(time.Second)
	away := c.other(holder)
	c.halt(away)
	c.result(holder.write("balance", "150"))
	before := holder.askBalance(0)
	c.startEpoch(holder)
	after := c.holderAmong(c.around(away)...).askBalance(0)
	epoch := after.RecoveryEpoch
	if before.RecoveryEpoch != 0 || epoch == 0 || after.GetEpochSpan().GetEpoch() != epoch || after.LeaseSequence <= epoch {
		t.Errorf("the answers were %v and then %v", before, after)
	}
	if again := c.holderAmong(c.around(away)...).askBalance(ranges.RecoveryEpoch(epoch)); again.Result == nil || again.EpochSpan != nil {
		t.Errorf("a client that knows the epoch got %v", again)
	}
	c.boot(away, c.image(away))
	c.advance(10 * time.Second)
	for _, n := range c.nodes {
		if r := n.Replicas.Get(theRange); r == nil || uint64(r.State.Desc.RecoveryEpoch()) != epoch || n.Monitor.Status().Conflicts > 0 {
			t.Errorf("node %d is not in the epoch, or keeps %d copies", n.loop.Node, n.Monitor.Status().Conflicts)
		}
		if n != away && n.Monitor.Status().SnapshotsInstalled > 0 {
			t.Errorf("node %d had the epoch in its log, and was fenced", n.loop.Node)
		}
	}
}

func TestAnEpochThatIsNotProvedStopsNothing(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	c.result(holder.write("balance", "100"))
	recent := ranges.RecoveryEpoch(holder.Server.Now().Time().UnixMicro())
	for _, epoch := range []ranges.RecoveryEpoch{1, 1 << 40, recent, 1 << 62, 1<<64 - 1} {
		if answer := holder.askBalance(epoch); answer.Error == nil || !holder.serving() {
			t.Errorf("epoch %d got %v, and the holder serves: %t", epoch, answer, holder.serving())
		}
	}
}

// Only the right half is overridden, so the parent's acknowledgements may still be needed by the left.
func TestAnEpochFencesOnlyTheRangesThatHaveItsKeys(t *testing.T) {
	c, holder := newSite(t, voters(3)...)
	c.call(func(context.Context) error {
		done := make(chan error, 1)
		holder.Replicas.Split(theRange, []byte("m"), theRange+1, func(err error) { done <- err })
		return <-done
	})
	// The followers have the split in their logs, and may not have heard of its commit.
	right := ranges.EpochSpan{Span: keys.Span{Start: []byte("m")}, Epoch: someEpoch}
	for _, n := range c.nodes {
		n.Lifecycle.LearnEpoch(right)
	}
	c.advance(2 * time.Second)
	for _, n := range c.nodes {
		if n.Replicas.Get(theRange) == nil || n.Replicas.Get(theRange+1) != nil || n.Monitor.Status().SnapshotsInstalled > 0 {
			t.Errorf("node %d has the ranges %v", n.loop.Node, n.Replicas)
		}
	}
	c.result(c.holderAmong(c.nodes...).write("a", "the left half serves"))
}

func TestARecoveryWithNoEpochIsRefused(t *testing.T) {
	c, survivor := newSite(t, voters(3)...)
	b := rebuild.Range{Term: 1 << 16, Desc: &ranges.Descriptor{ID: theRange + 1, Space: api.Space_SPACE_SYSTEM, Generation: 100}}
	c.call(func(ctx context.Context) error {
		if err := survivor.Rebuilder.Prepare(ctx, []rebuild.Range{b}); err == nil {
			return errors.New("it was not refused")
		}
		return nil
	})
}
