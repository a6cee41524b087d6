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

// shelved writes until follower has something on its shelf.
func (c *cluster) shelved(holder, follower *node) *replicas.Replica {
	r := follower.Replicas.Get(theRange)
	for serial := 0; r.Cursor.Shelf == nil; serial++ {
		if serial == 100 {
			c.t.Fatal("the follower shelves nothing")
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

func TestShelvesEmptyWithNoMoreTraffic(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	follower := c.other(holder)
	written := c.shelved(holder, follower).State.Applied.Index
	c.advance(2 * apply.SweepTicks * health.Tick)
	if stored, left := follower.stored(), follower.applier.Shelves.Bytes; stored < written || left != 0 {
		t.Errorf("the engine is at entry %d of %d, with %d bytes shelved", stored, written, left)
	}
}

func TestProgressIsNotSavedPastAShelf(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	r := c.shelved(holder, c.other(holder))
	r.Cursor.SaveProgress(&r.State)
	if first := r.Cursor.Shelf.Tasks[0].State.Applied.Index; r.Cursor.Saved != first-1 {
		t.Errorf("entry %d is saved, and the first on the shelf is %d", r.Cursor.Saved, first)
	}
}

func TestAShelfIsBounded(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	for serial := range 20 {
		holder.put(serial, strconv.Itoa(serial), make([]byte, apply.MaxShelfBytes/2))
		if shelved := c.other(holder).applier.Shelves.Bytes; shelved > apply.MaxShelfBytes {
			t.Fatalf("one range has %d bytes shelved", shelved)
		}
	}
}

func TestANewHolderServesWhatItHadShelved(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == holder })
	for _, n := range others {
		n.applier.Shelves.Sweep = slices.Repeat([]*apply.Shelf{{}}, 1000) // No pass will reach the range.
	}
	holder.put(1, "k", []byte("v"))
	c.await("a shelf", func() bool {
		return others[0].Replicas.Get(theRange).Cursor.Shelf != nil && others[1].Replicas.Get(theRange).Cursor.Shelf != nil
	})

	holder.stalled[loop.LogLane] = true
	c.await("a new holder", func() bool { return slices.ContainsFunc(others, (*node).serving) })
	heir := others[slices.IndexFunc(others, (*node).serving)]
	if found := c.result(heir.get("k")).Kvs; len(found) != 1 {
		t.Errorf("the new holder found %v", found)
	}
}
