package store

import (
	"bytes"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

func (n *node) logHas(value []byte) bool {
	names, err := n.loop.FS.List("log")
	n.cluster.must(err)
	for _, name := range names {
		content, err := disk.ReadFile(n.loop.FS, n.loop.FS.PathJoin("log", name))
		if n.cluster.must(err); bytes.Contains(content, value) {
			return true
		}
	}
	return false
}

func TestAnOldValueLeavesAnIdleLogUnlessAPeerNeedsIt(t *testing.T) {
	const age = 40 * time.Second
	c, _ := newSite(t, voters(3)...)
	for _, n := range c.nodes {
		n.loop.Retention.Age, n.loop.Retention.Segment.SegmentBytes = age, 64<<10
		c.boot(n, c.image(n))
	}
	holder := c.holderAmong(c.nodes...)
	secret, away := []byte("a card's number"), c.other(holder)
	away.deaf, away.muted = true, true
	holder.put(1, "k", secret)
	holder.put(2, "k", nil)
	if c.advance(age + age/4); !holder.logHas(secret) {
		t.Fatal("the log has lost what a peer is waiting for")
	}
	away.deaf, away.muted = false, false
	c.await("the peer has caught up", func() bool { return away.logHas(secret) })
	c.advance(age)
	for i, n := range c.nodes {
		if n.logHas(secret) {
			t.Errorf("node %d still has the value in its log", i+1)
		}
	}
	holder.put(3, "k", []byte("later"))
	if c.advance(time.Second); holder.valueOf("k") != "later" || away.loop.Counters.SnapshotsInstalled > 0 {
		t.Errorf("the value is %q, after %d snapshots", holder.valueOf("k"), away.loop.Counters.SnapshotsInstalled)
	}
}
