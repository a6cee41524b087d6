package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

const rightHalf = theRange + 1

// newSiteIn starts three nodes that have incarnations, with one range in the given space.
func newSiteIn(t *testing.T, space api.Space, v version.Cluster, trustDisk bool) (*site, *node) {
	c := &site{&cluster{t: t, now: clock.Time{Wall: 1e18, Mono: 1}}}
	desc := &ranges.Descriptor{ID: theRange, Space: space, NextReplica: 4}
	for i, role := range voters(3) {
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: ranges.ReplicaID(i + 1), Node: ranges.NodeID(i + 1), Role: role})
	}
	for _, member := range desc.Replicas {
		c.addNode(member.Node, v, replica.State{Applied: replica.Origin, Roll: proof.Roll{Strict: v >= version.IncarnationProofs.Least()}}, func(*node) {}, desc)
	}
	for _, n := range c.nodes {
		n.loop.Network, n.loop.TrustDisk = courier{n}, trustDisk
		n.loop.Incarnation = proof.NewIncarnation(uint64(n.loop.Node)<<8, false)
	}
	c.advance(2 * time.Second)
	for _, n := range c.nodes {
		c.boot(n, c.image(n))
	}
	c.advance(5 * time.Second)
	return c, c.holderAmong(c.nodes...)
}

// putIn writes a key of the given space through its holder.
func (c *site) putIn(space api.Space, holder *node, key, value string) {
	put := &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(key), Value: []byte(value)}}}
	answer := new(*api.Response)
	id := &api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: fmt.Appendf(nil, "%16.16s", key+value)}
	holder.Server.Submit(&api.Request{Id: id, Space: space, Batch: &api.Batch{ThenOps: []*api.Op{put}}}, func(resp *api.Response) { *answer = resp })
	c.result(answer)
}

// splitThenRestore has first write "z" and split it off while second is away. It then halts first,
// and brings back second and the third node, whose disk has gone back to before the write.
func (c *site) splitThenRestore(space api.Space, first *node) (second, restored *node) {
	second, restored = c.around(first)[0], c.around(first)[1]
	c.halt(second)
	missed, rolledBack := c.image(second), c.image(restored)
	c.putIn(space, first, "z", "first")
	// These elections put the split in a later term than any that the second history reaches.
	for range 3 {
		first.Replicas.Get(theRange).Group.StepDown()
		first.Replicas.Get(theRange).Group.Stand()
		c.advance(2 * time.Second)
	}
	c.holderAmong(first, restored).Replicas.Split(theRange, []byte("m"), rightHalf, c.must)
	c.advance(2 * time.Second)
	c.halt(first)

	c.boot(second, missed)
	restored.loop.Incarnation = proof.NewIncarnation(1<<20, false)
	c.boot(restored, rolledBack)
	c.advance(5 * time.Second)
	return second, restored
}

// writeSecondHistory leaves second with "z" applied, alone, and with no leader or election.
func (c *site) writeSecondHistory(space api.Space, second, restored *node) {
	holder := c.holderAmong(second, restored)
	c.putIn(space, holder, "z", "second")
	c.putIn(space, holder, "a", "tells the follower of the last commit")
	c.advance(time.Second)
	c.halt(restored)
	c.advance(5 * time.Second)
}

func TestByDefaultARestoredDiskStartsNoSecondHistoryAndNoHalfWaits(t *testing.T) {
	c, first := newSiteIn(t, api.Space_SPACE_USER, version.V3, false)
	second, restored := c.splitThenRestore(api.Space_SPACE_USER, first)
	if c.advance(15 * time.Second); second.serving() || restored.serving() {
		t.Fatal("the restored disk has counted towards a majority")
	}
	if err := c.offer(second, first.urgentSnapshot(first.Replicas.Get(rightHalf).State, second)); err != nil {
		t.Errorf("the half waits for its parent: %v", err)
	}
}

// eachTrustingSite runs test in each setting that lets a restored disk count.
func eachTrustingSite(t *testing.T, space api.Space, test func(t *testing.T, c *site, holder *node)) {
	for name, v := range map[string]version.Cluster{"on trusted disks": version.V3, "before an upgrade is final": version.V2} {
		t.Run(name, func(t *testing.T) {
			c, holder := newSiteIn(t, space, v, v == version.V3)
			test(t, c, holder)
		})
	}
}

// offerRange gives a node the snapshot of another's replica.
func (c *site) offerRange(id ranges.ID, from, to *node) error {
	return c.offer(to, from.urgentSnapshot(from.Replicas.Get(id).State, to))
}

// passLeases has the two nodes hand the range's lease to and fro, until at least count leases have ended.
func (c *site) passLeases(count int, holder, other *node) {
	for range (count + 1) / 2 {
		for _, move := range [][2]*node{{holder, other}, {other, holder}} {
			move[0].Replicas.Transfer(theRange, move[1].loop.Node, func(error) {})
			c.await("the transfer", move[1].serving)
			c.advance(200 * time.Millisecond)
		}
	}
}

// No node knows of the restored disk, and the snapshot has the later term and the longer log.
func TestALaterSnapshotOfAnotherHistoryOverwritesNothing(t *testing.T) {
	for _, space := range []api.Space{api.Space_SPACE_USER, api.Space_SPACE_SYSTEM} {
		for name, id := range map[string]ranges.ID{"the range itself": theRange, "its right half": rightHalf} {
			t.Run(fmt.Sprint(name, " in ", space), func(t *testing.T) {
				eachTrustingSite(t, space, func(t *testing.T, c *site, first *node) {
					second, restored := c.splitThenRestore(space, first)
					c.writeSecondHistory(space, second, restored)
					err := c.offerRange(id, first, second)
					c.advance(time.Second)
					if status := second.Monitor.Status(); err == nil || status.Conflicts != 1 || status.Forked != 1 {
						t.Fatalf("the snapshot ended with %v, %d kept copies and %d stopped replicas", err, status.Conflicts, status.Forked)
					}
					if got := second.keptValues("z"); space == api.Space_SPACE_USER && !slices.Equal(got, []string{"second"}) {
						t.Errorf("the kept values are %v", got)
					}
				})
			})
		}
	}
}

// removeThenRestore has first remove a node, which goes on to write "z" with a restored disk. It returns that node just as first comes back.
func (c *site) removeThenRestore(first *node) (second *node) {
	second, restored := c.around(first)[0], c.around(first)[1]
	c.halt(second)
	missed, rolledBack := c.image(second), c.image(restored)
	c.result(first.write("z", "first"))
	c.remove(first, second)
	c.advance(10 * time.Second)
	c.halt(first)

	c.boot(second, missed)
	c.boot(restored, rolledBack)
	c.advance(5 * time.Second)
	c.writeSecondHistory(api.Space_SPACE_USER, second, restored)
	c.boot(first, c.image(first))
	return second
}

// The second history's descriptor is a true ancestor of the first's, and no node knows of the restored disk.
func TestAPeersWordOfARemovalDeletesNothingOfAnotherHistory(t *testing.T) {
	eachTrustingSite(t, api.Space_SPACE_USER, func(t *testing.T, c *site, first *node) {
		second := c.removeThenRestore(first)
		c.advance(20 * time.Second)
		if got := second.keptValues("z"); !slices.Equal(got, []string{"second"}) {
			t.Errorf("the kept values are %v, and the node has %d replicas", got, second.Replicas.Count())
		}
	})
}

// The node missed a split of its own history, so the right half's snapshot has left it the other keys as a remnant.
func TestARemnantIsKeptBeforeAnotherHistorysSnapshotReplacesIt(t *testing.T) {
	eachTrustingSite(t, api.Space_SPACE_USER, func(t *testing.T, c *site, first *node) {
		second, restored := c.splitThenRestore(api.Space_SPACE_USER, first)
		c.writeSecondHistory(api.Space_SPACE_USER, second, restored)
		written, st := c.copiesOf("a", second), second.Replicas.Get(theRange).State
		split := replica.Command{Kind: replica.Split, Sequence: st.Lease.Sequence, Over: st.Head, Data: []byte("m"), Right: 70}
		half := st.Apply(replica.Position{Index: st.Applied.Index + 1, Term: st.Lease.Term}, &split).Right
		c.must(c.offer(second, second.urgentSnapshot(*half, second)))

		c.must(c.offerRange(theRange, first, second))
		if got := second.keptValues("a"); len(got) != 1 || !slices.Equal(got, written) {
			t.Errorf("the kept values are %v, not %v", got, written)
		}
	})
}

func TestAReplicaThatIsOnlyBehindIsKeptOnlyIfItIsTooOldToTrace(t *testing.T) {
	for name, tc := range map[string]struct {
		leases int
		writes bool
		kept   []string
	}{
		"the lineage just reaches it": {replica.MaxLineage, true, nil},
		"it has missed more leases":   {replica.MaxLineage + 1, true, []string{"early"}},
		"it has, but no write":        {replica.MaxLineage + 1, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			eachTrustingSite(t, api.Space_SPACE_USER, func(t *testing.T, c *site, holder *node) {
				behind, other := c.around(holder)[0], c.around(holder)[1]
				c.result(holder.write("z", "early"))
				c.advance(15 * time.Second)
				c.halt(behind)
				missed := c.image(behind)
				if tc.writes {
					c.result(holder.write("z", "late"))
				}
				c.passLeases(tc.leases, holder, other)
				c.halt(holder, other)
				c.boot(behind, missed)
				c.advance(2 * peer.WitnessWait)

				c.must(c.offerRange(theRange, holder, behind))
				if got := behind.keptValues("z"); !slices.Equal(got, tc.kept) || behind.Monitor.Status().Forked > 0 {
					t.Errorf("the kept values are %v, and %d replicas have stopped", got, behind.Monitor.Status().Forked)
				}
			})
		})
	}
}

func TestALineageOutlastsASplitASnapshotAndARestart(t *testing.T) {
	eachTrustingSite(t, api.Space_SPACE_USER, func(t *testing.T, c *site, holder *node) {
		behind, other := c.around(holder)[0], c.around(holder)[1]
		c.result(holder.write("z", "early"))
		early := holder.Replicas.Get(theRange).State
		c.halt(behind)
		missed := c.image(behind)
		c.passLeases(4, holder, other)
		holder.Replicas.Split(theRange, []byte("m"), rightHalf, c.must)
		c.advance(15 * time.Second)
		c.must(holder.loop.Engine.Flush())
		c.halt(holder, other)
		c.boot(behind, missed)
		c.advance(2 * peer.WitnessWait)
		c.must(c.offerRange(rightHalf, holder, behind))
		c.must(c.offerRange(theRange, holder, behind))

		for _, n := range []*node{behind, holder} {
			c.boot(n, c.image(n))
			for _, id := range []ranges.ID{theRange, rightHalf} {
				if r := n.Replicas.Get(id); r.Lineage.Trace(&r.State, &early) != replica.Descends {
					t.Errorf("range %d on node %d has the lineage %v", id, n.loop.Node, r.Lineage)
				}
			}
		}
		if got := behind.keptValues("z"); len(got) > 0 {
			t.Errorf("a node that was only behind keeps %v", got)
		}
	})
}

func TestByDefaultNoLineageIsKept(t *testing.T) {
	c, holder := newSiteIn(t, api.Space_SPACE_USER, version.V3, false)
	c.passLeases(2, holder, c.other(holder))
	if lineage := holder.Replicas.Get(theRange).Lineage; !lineage.Empty() {
		t.Errorf("the lineage is %v", lineage)
	}
}
