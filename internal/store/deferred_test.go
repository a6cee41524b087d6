package store

import (
	"encoding/binary"
	"slices"
	"strconv"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

func (n *node) put(serial int, key string, value []byte) {
	id := &api.RequestID{UnixMilli: n.cluster.now.Wall.UnixMilli(), Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), uint64(serial))}
	n.cluster.result(n.submit(id, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(key), Value: value}}}))
}

// writeUntilDeferred writes until follower has a deferred write.
func (c *cluster) writeUntilDeferred(holder, follower *node) *replicas.Replica {
	r := follower.Replicas.Get(theRange)
	for serial := 0; r.Cursor.DeferredQueue == nil; serial++ {
		if serial == 100 {
			c.t.Fatal("the follower defers nothing")
		}
		holder.put(serial, "k", []byte("v"))
	}
	return r
}

// stored returns the last entry that the node's engine has.
func (n *node) stored() uint64 {
	states, _, err := n.loop.Engine.Load()
	n.cluster.must(err)
	return states[0].Applied.Index
}

func TestDeferredQueuesEmptyWithNoMoreTraffic(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	follower := c.other(holder)
	written := c.writeUntilDeferred(holder, follower).State.Applied.Index
	c.advance(2 * apply.SweepTicks * health.Tick)
	if stored, left := follower.stored(), follower.applier.DeferredQueues.Bytes; stored < written || left != 0 {
		t.Errorf("the engine is at entry %d of %d, with %d bytes deferred", stored, written, left)
	}
}

func TestProgressIsNotSavedPastADeferredWrite(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	r := c.writeUntilDeferred(holder, c.other(holder))
	r.Cursor.SaveProgress(&r.State)
	if first := r.Cursor.DeferredQueue.Tasks[0].State.Applied.Index; r.Cursor.Saved != first-1 {
		t.Errorf("entry %d is saved, and the first deferred one is %d", r.Cursor.Saved, first)
	}
}

func TestADeferredQueueIsBounded(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	for serial := range 20 {
		holder.put(serial, strconv.Itoa(serial), make([]byte, apply.MaxDeferredPerRange/2))
		if deferred := c.other(holder).applier.DeferredQueues.Bytes; deferred > apply.MaxDeferredPerRange {
			t.Fatalf("one range has %d bytes deferred", deferred)
		}
	}
}

func TestANewHolderServesWhatItHadDeferred(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == holder })
	for _, n := range others {
		n.applier.DeferredQueues.Sweep = slices.Repeat([]*apply.DeferredQueue{{}}, 1000) // No pass will reach the range.
	}
	holder.put(1, "k", []byte("v"))
	c.await("a deferred write", func() bool {
		return others[0].Replicas.Get(theRange).Cursor.DeferredQueue != nil && others[1].Replicas.Get(theRange).Cursor.DeferredQueue != nil
	})

	holder.stalled[loop.LogLane] = true
	c.await("a new holder", func() bool { return slices.ContainsFunc(others, (*node).serving) })
	heir := others[slices.IndexFunc(others, (*node).serving)]
	if found := c.result(heir.get("k")).Kvs; len(found) != 1 {
		t.Errorf("the new holder found %v", found)
	}
}
