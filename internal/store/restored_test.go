package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// loseLastWrite has an operator vouch for a disk that has forgotten the values of "a" and "z". First has them, and has been
// split at each of the keys since. It returns first's disk as it is at its next start, with the other two nodes running.
func (c *site) loseLastWrite(first *node, splits []string, hideCommit bool) (disk vfs.FS, second, restored *node) {
	second, restored = c.around(first)[0], c.around(first)[1]
	c.result(first.write("b", "common"))
	c.advance(time.Second)
	c.halt(second)
	c.advance(2 * time.Second)
	rolledBack, unflushed := c.image(restored), c.image(first)
	for i, key := range slices.Backward(splits) {
		c.holderAmong(first, restored).Replicas.Split(theRange, []byte(key), rightHalf+ranges.ID(i), c.must)
		c.advance(2 * time.Second)
	}
	c.result(first.write("a", "first"))
	c.result(first.write("z", "first"))
	c.halt(first)
	if disk = c.image(first); hideCommit {
		disk = c.withLogOf(first, unflushed)
	}

	c.boot(second, c.image(second))
	restored.loop.Incarnation = proof.NewIncarnation(1<<20, false)
	c.boot(restored, rolledBack)
	c.advance(3 * time.Second)
	restored.Peers.Confirm()
	return disk, second, restored
}

// No log or snapshot shows these histories to be two, so only the confirmation's epoch can.
func TestAWrongConfirmationLosesNoWriteUnreportedHoweverTheHistoriesMeet(t *testing.T) {
	meetings := map[string]func(c *site, first, holder *node){
		"by themselves": func(c *site, _, holder *node) { c.boot(holder, c.image(holder)) },
		"by a removal": func(c *site, first, holder *node) {
			removal := *holder.Replicas.Get(theRange).State.Desc
			removal.Generation++
			removal.Replicas = slices.DeleteFunc(slices.Clone(removal.Replicas), func(r ranges.Replica) bool { return r.Node == first.loop.Node })
			for range 3 {
				first.Lifecycle.Forget(&removal)
				c.advance(time.Second)
			}
		},
		"by a snapshot": func(c *site, first, holder *node) {
			for range 3 {
				_ = c.offer(first, holder.urgentSnapshot(holder.Replicas.Get(theRange).State, first)) // It is refused until the copies are saved.
				c.advance(time.Second)
			}
		},
		"by snapshots of the old history, and then by themselves": func(c *site, first, holder *node) {
			c.boot(holder, c.image(holder))
			for _, e := range first.Replicas.All() {
				if c.offer(holder, first.urgentSnapshot(e.Replica.State, holder)) == nil {
					c.t.Errorf("range %d of the old history was installed", e.Desc.ID)
				}
			}
		},
	}
	for how, meet := range meetings {
		for _, splits := range [][]string{nil, {"c", "m", "t"}} {
			for _, hideCommit := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, after %d splits, with the commit hidden %t", how, len(splits), hideCommit), func(t *testing.T) {
					c, first := newSiteIn(t, api.Space_SPACE_USER)
					disk, second, restored := c.loseLastWrite(first, splits, hideCommit)
					holder := c.holderAmong(second, restored)
					c.result(holder.write("z", "second"))
					for i := range 20 { // Its log is then the longer.
						c.result(holder.write("y", fmt.Sprint(i)))
					}
					c.advance(10 * time.Second)
					c.halt(second, restored)
					c.boot(first, disk)
					c.advance(2 * time.Second)
					meet(c, first, second)
					c.advance(20 * time.Second)
					for _, key := range []string{"a", "z"} {
						if kept := first.keptValues(key); !slices.Contains(kept, "first") || first.Monitor.Status().Conflicts == 0 {
							t.Errorf("the kept values of %q are %v, and all its copies %v", key, kept, c.copiesOf(key, first))
						}
					}
					c.boot(second, c.image(second))
					c.advance(10 * time.Second)
					if got := c.copiesOf("z", second); !slices.Contains(got, "second") {
						t.Errorf("the history that went on has %v", got)
					}
				})
			}
		}
	}
}
