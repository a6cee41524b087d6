package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/cut"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/cuts"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

const sealedRange, laterRange = theRange + 1, theRange + 2

// holderOf waits for a node to serve the range.
func (c *cluster) holderOf(id ranges.ID) *node {
	c.t.Helper()
	var i int
	c.await("a holder", func() bool {
		i = slices.IndexFunc(c.nodes, func(n *node) bool { r := n.Replicas.Get(id); return r != nil && r.Serving() })
		return i >= 0
	})
	return c.nodes[i]
}

func (c *cluster) ended(start func(done func(error))) error {
	c.t.Helper()
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	c.await("an outcome", func() bool { return len(result) > 0 })
	return <-result
}

func (c *cluster) splitOff(from ranges.ID, key string, right ranges.ID) *node {
	c.t.Helper()
	holder := c.holderOf(from)
	c.must(c.ended(func(done func(error)) { holder.Replicas.Split(from, []byte(key), right, done) }))
	return c.holderOf(right)
}

func (c *cluster) trySeal(id ranges.ID) error {
	holder := c.holderOf(id)
	return c.ended(func(done func(error)) { holder.Repairer.Seal(id, holder.Replicas.Get(id).State.Desc.Generation, done) })
}

func (c *cluster) seal() (contents state.Contents) {
	const id = sealedRange
	c.t.Helper()
	holder := c.holderOf(id)
	c.must(c.trySeal(id))
	c.must(c.ended(func(done func(error)) {
		holder.Repairer.Contents(id, func(read state.Contents, err error) { contents = read; done(err) })
	}))
	return contents
}

func (c *cluster) merge(contents state.Contents) error {
	holder := c.holderOf(theRange)
	return c.ended(func(done func(error)) {
		holder.Lifecycle.Merge(contents, func(_ *ranges.Descriptor, err error) { done(err) })
	})
}

func TestAMergeKeepsKeysAndRequestIDsAndLeavesNothingBehind(t *testing.T) {
	c, _ := newCluster(t, voters(3)...)
	right := c.splitOff(theRange, "m", sealedRange)
	right.add("z")
	for serial := range 5 {
		right.put(serial+1, "y", []byte("value"))
	}
	before := *right.Replicas.Get(sealedRange).Shared.Grant.Load().Desc
	revision := c.result(right.get("y")).Kvs[0].ModRevision

	c.must(c.merge(c.seal()))
	holder := c.holderOf(theRange)
	if sum, value := holder.add("z"), holder.valueOf("y"); sum != 1 || value != "value" {
		t.Errorf("a retry from before the merge gives %d, and the other key has %q", sum, value)
	}
	if holder.put(9, "y", nil); c.result(holder.get("y")).Kvs[0].ModRevision <= revision {
		t.Errorf("the revision has gone back from %d", revision)
	}
	c.advance(time.Second)
	for _, n := range c.nodes {
		if desc := n.Replicas.Get(theRange).State.Desc; n.Replicas.Count() != 1 || n.Monitor.Status().Leftovers > 0 || !desc.Absorbs(&before) {
			t.Errorf("node %d has %d replicas and %d leftovers, and the range is %+v", n.loop.Node, n.Replicas.Count(), n.Monitor.Status().Leftovers, desc)
		}
	}
}

func TestContentsThatComeLateReplaceNoLaterRange(t *testing.T) {
	c, _ := newCluster(t, voters(3)...)
	c.result(c.splitOff(theRange, "m", sealedRange).write("z", "old"))
	contents := c.seal()
	c.must(c.merge(contents))
	later := c.splitOff(theRange, "m", laterRange)
	c.result(later.write("z", "new"))
	if err := c.merge(contents); !errors.Is(err, ranges.ErrBadChange) || later.valueOf("z") != "new" {
		t.Errorf("the second merge gives %v", err)
	}
}

func TestARangeThatCouldNotBeMergedIsNotSealed(t *testing.T) {
	for name, c := range map[string]struct {
		at      version.Cluster
		prepare func(*cluster, *node)
	}{
		"before the upgrade is final": {version.Oldest, func(*cluster, *node) {}},
		"with too many keys": {version.Latest, func(_ *cluster, n *node) {
			for i, key := range []string{"v", "w", "x", "y", "z"} {
				n.put(i, key, make([]byte, batch.MaxValueBytes-64<<10))
			}
		}},
		"while a backup tries for its instant": {version.Latest, func(c *cluster, n *node) {
			n.Cuts.Hold(cut.Process{Node: n.loop.Node, Process: n.loop.Process}, 1, func(held *cuts.Cut, _ error) { held.Release() })
			c.advance(time.Second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := newClusterAt(t, c.at, replica.State{Applied: replica.Origin}, func(*node) {}, voters(3)...)
			right := cluster.splitOff(theRange, "m", sealedRange)
			if c.prepare(cluster, right); cluster.trySeal(sealedRange) == nil {
				t.Fatal("it was sealed")
			}
			cluster.result(right.write("n", "still served"))
		})
	}
}

// The follower's engine has flushed none of it, so the left range comes to the merge before the right one comes to its split.
func TestACrashAfterAMergeKeepsWhatTheMergedRangeHadSplitOff(t *testing.T) {
	c, _ := newSite(t, voters(3)...)
	c.result(c.splitOff(theRange, "m", sealedRange).write("z", "split off"))
	follower := c.other(c.holderOf(theRange))
	c.advance(time.Second)
	flushed := c.image(follower)
	c.splitOff(sealedRange, "t", laterRange)
	contents := c.seal()
	follower.stalled[loop.ChoreLane] = true
	c.must(c.merge(contents))
	c.result(c.holderOf(theRange).write("a", "tells the followers of the commit"))
	c.advance(time.Second)

	c.halt(follower)
	c.must(flushed.RemoveAll("log"))
	_, err := vfs.Clone(follower.loop.FS, flushed, "log", "log")
	c.must(err)
	c.boot(follower, flushed)
	follower.deaf = true
	c.advance(time.Second)
	if left := follower.Replicas.Get(theRange); left == nil || left.State.Desc.Merged == 0 || follower.Replicas.Get(laterRange) == nil || follower.Replicas.Get(sealedRange) != nil {
		t.Errorf("after the crash the node has %d replicas", follower.Replicas.Count())
	}
}

func TestAnOldMergeReplacesNoLaterCopyOfItsKeys(t *testing.T) {
	c, _ := newCluster(t, voters(3)...)
	c.result(c.splitOff(theRange, "m", sealedRange).write("z", "old"))
	contents := c.seal()
	c.advance(time.Second)
	behind := c.other(c.holderOf(theRange))
	behind.deaf = true
	c.must(c.merge(contents))
	later := c.splitOff(theRange, "m", laterRange)
	c.result(later.write("z", "new"))
	c.must(c.offerSnapshotOf(laterRange, later, behind))
	copied := behind.Replicas.Get(laterRange)

	behind.deaf = false
	c.result(c.holderOf(theRange).write("a", "brings the merge"))
	c.advance(3 * time.Second)
	if copied.Closed || behind.Replicas.Get(theRange) != nil {
		t.Errorf("the later copy is closed: %t. The left range's replica has stood aside: %t", copied.Closed, behind.Replicas.Get(theRange) == nil)
	}
}
