package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

func (n *node) put(serial int, key string, value []byte) {
	id := &api.RequestID{UnixMilli: n.cluster.now.Wall.UnixMilli(), Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), uint64(serial))}
	n.cluster.result(n.submit(id, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(key), Value: value}}}))
}

// shelved writes until follower has something on its shelf.
func (c *cluster) shelved(holder, follower *node) *localReplica {
	r := follower.replicas[theRange]
	for serial := 0; r.shelf == nil; serial++ {
		if serial == 100 {
			c.t.Fatal("the follower shelves nothing")
		}
		holder.put(serial, "k", []byte("v"))
	}
	return r
}

// stored returns the last entry that the node's engine has.
func (n *node) stored() uint64 {
	states, _, err := n.cfg.Engine.Load()
	n.cluster.must(err)
	return states[0].Applied.Index
}

func TestShelvesEmptyWithNoMoreTraffic(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	follower := c.other(holder)
	written := c.shelved(holder, follower).state.Applied.Index
	c.advance(2 * sweepBeats * health.Beat)
	if stored, left := follower.stored(), follower.applier.shelves.bytes; stored < written || left != 0 {
		t.Errorf("the engine is at entry %d of %d, with %d bytes shelved", stored, written, left)
	}
}

func TestProgressIsNotSavedPastAShelf(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	r := c.shelved(holder, c.other(holder))
	r.saveProgress()
	if first := r.shelf.tasks[0].state.Applied.Index; r.saved != first-1 {
		t.Errorf("entry %d is saved, and the first on the shelf is %d", r.saved, first)
	}
}

func TestAShelfIsBounded(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	for serial := range 20 {
		holder.put(serial, strconv.Itoa(serial), make([]byte, maxShelfBytes/2))
		if shelved := c.other(holder).applier.shelves.bytes; shelved > maxShelfBytes {
			t.Fatalf("one range has %d bytes shelved", shelved)
		}
	}
}

func TestANewHolderServesWhatItHadShelved(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == holder })
	for _, n := range others {
		n.applier.shelves.sweep = slices.Repeat([]*shelf{{}}, 1000) // No pass will reach the range.
	}
	holder.put(1, "k", []byte("v"))
	c.await("a shelf", func() bool {
		return others[0].replicas[theRange].shelf != nil && others[1].replicas[theRange].shelf != nil
	})

	holder.stalled[LogLane] = true
	c.await("a new holder", func() bool { return slices.ContainsFunc(others, (*node).serving) })
	heir := others[slices.IndexFunc(others, (*node).serving)]
	if found := c.result(heir.get("k")).Kvs; len(found) != 1 {
		t.Errorf("the new holder found %v", found)
	}
}

func TestFullShelvesGiveWayInKeyOrder(t *testing.T) {
	s, write := new(Store), task{effects: make([]byte, 10<<10)}
	var replicas []*localReplica
	for i := 999; i >= 0; i-- {
		desc := &ranges.Descriptor{ID: ranges.ID(i), Span: keys.Span{Start: fmt.Appendf(nil, "%03d", i)}}
		replicas = append(replicas, &localReplica{store: s, state: replica.State{Desc: desc}})
	}
	for _, r := range replicas {
		r.shelve(write, &r.state)
		if s.applier.shelves.bytes > maxShelvedBytes {
			t.Fatalf("%d bytes are shelved", s.applier.shelves.bytes)
		}
	}
	if total := s.applier.bytes + s.applier.shelves.bytes; total != len(replicas)*write.size() {
		t.Errorf("%d bytes are shelved or queued, of %d", total, len(replicas)*write.size())
	}
	if queued := s.applier.queues[api.Space_SPACE_USER].tasks; !slices.IsSortedFunc(queued, func(a, b task) int { return cmp.Compare(a.state.Desc.ID, b.state.Desc.ID) }) {
		t.Error("the ranges were taken out of order")
	}
}
