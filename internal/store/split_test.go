package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/repair"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// forgetfulSplits is more than a list of births holds.
const forgetfulSplits = 260

// splitDown has the range give up its last keys again and again, from below "m". It returns the last holder.
func (c *cluster) splitDown() (holder *node) {
	for i := range forgetfulSplits {
		c.await("a holder", func() bool {
			for _, holder = range c.nodes {
				if !holder.deaf && holder.Replicas.Get(theRange).Shared.Grant.Load().Valid(c.now) {
					return true
				}
			}
			return false
		})
		var ended bool
		holder.Replicas.Split(theRange, fmt.Appendf(nil, "%03d", forgetfulSplits-i), ranges.ID(100+i), func(err error) {
			c.must(err)
			ended = true
		})
		c.await("a split", func() bool { return ended })
	}
	return holder
}

// offerSnapshot returns what to makes of the range as from has it.
func (c *cluster) offerSnapshot(from, to *node) error { return c.offerSnapshotOf(theRange, from, to) }

func (c *cluster) offerSnapshotOf(id ranges.ID, from, to *node) (result error) {
	var stream bytes.Buffer
	var p *repair.Pin
	r := from.Replicas.Get(id)
	p = repair.Of(r).PinAt(r.State.Applied.Index, func(err error) {
		c.must(err)
		snap := p.Detach()
		defer snap.Close()
		snap.To = ranges.ReplicaID(to.loop.Node)
		_, err = snap.WriteTo(&stream)
		c.must(err)
	})
	c.await("a snapshot", func() bool { return stream.Len() > 0 })
	var ended bool
	to.ReceiveSnapshot(&stream, func(err error) { result, ended = err, true })
	c.await("its outcome", func() bool { return ended })
	return result
}

// consultDirectory gives n the descriptors that it asks for, as source has them.
func (c *cluster) consultDirectory(n, source *node) {
	c.await("a reason to look in the directory", func() bool { return n.Monitor.Status().Leftovers > 0 })
	n.Lifecycle.ListLeftovers(func(left stats.Leftovers) {
		for _, e := range source.Replicas.All() {
			if slices.ContainsFunc(left.Spans[e.Desc.Space], e.Desc.Span.Overlaps) {
				n.Lifecycle.Forget(e.Desc)
			}
		}
	})
	c.advance(10 * step)
}

// The follower's log may be one of only three copies of the right half's last writes.
func TestASplitThatBirthsNoLongerListIsStillApplied(t *testing.T) {
	const right = theRange + 1
	c, holder := newCluster(t, voters(3)...)
	follower := c.other(holder)
	holder.Replicas.Split(theRange, []byte("m"), right, c.must)
	c.await("the split in the follower's log", func() bool { return len(follower.Replicas.Get(theRange).LoggedSplits()) > 0 })
	follower.deaf, follower.muted = true, true
	c.await("the split", func() bool { return holder.Replicas.Get(right) != nil })
	holder = c.splitDown()

	if c.offerSnapshot(holder, follower) == nil {
		t.Fatal("a snapshot of the left half has replaced the log")
	}
	c.consultDirectory(follower, holder)
	if err := c.offerSnapshot(holder, follower); err != nil || follower.Replicas.Get(right) == nil {
		t.Errorf("the snapshot gives %v, and the right half's replica is %v", err, follower.Replicas.Get(right))
	}
}

func TestASplitThatNeverCommittedHoldsUpNoSnapshotForEver(t *testing.T) {
	const right = theRange + 1
	c, deposed := newCluster(t, voters(3)...)
	deposed.deaf, deposed.muted = true, true
	deposed.Replicas.Split(theRange, []byte("m"), right, func(error) {})
	holder := c.splitDown()

	if c.offerSnapshot(holder, deposed) == nil {
		t.Fatal("a snapshot has replaced a log with a split that may have committed")
	}
	c.consultDirectory(deposed, holder)
	if err := c.offerSnapshot(holder, deposed); err != nil || deposed.Replicas.Get(right) != nil {
		t.Errorf("the snapshot gives %v, and the right half's replica is %v", err, deposed.Replicas.Get(right))
	}
}
