package store

import (
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

const rightHalf = theRange + 1

// newSiteIn starts three nodes that have incarnations, with one range in the given space.
func newSiteIn(t *testing.T, space api.Space) (*site, *node) {
	c := &site{&cluster{t: t, now: clock.Time{Wall: 1e18, Mono: 1}}}
	desc := &ranges.Descriptor{ID: theRange, Space: space, NextReplica: 4}
	for i, role := range voters(3) {
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: ranges.ReplicaID(i + 1), Node: ranges.NodeID(i + 1), Role: role})
	}
	for _, member := range desc.Replicas {
		c.addNode(member.Node, version.Latest, replica.State{Applied: replica.Origin}, func(*node) {}, desc)
	}
	for _, n := range c.nodes {
		n.loop.Network = courier{n}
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

func TestARestoredDiskStartsNoSecondHistoryAndNoHalfWaits(t *testing.T) {
	c, first := newSiteIn(t, api.Space_SPACE_USER)
	second, restored := c.splitThenRestore(api.Space_SPACE_USER, first)
	if c.advance(15 * time.Second); second.serving() || restored.serving() {
		t.Fatal("the restored disk has counted towards a majority")
	}
	if err := c.offer(second, first.urgentSnapshot(first.Replicas.Get(rightHalf).State, second)); err != nil {
		t.Errorf("the half waits for its parent: %v", err)
	}
}
