package store

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sync/atomic"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// index finds a local replica by key. Replicas never overlap.
type index struct {
	// current is the loop's. It is the same slice as published until it changes.
	current entries
	changed bool
	// published may be a turn behind.
	published atomic.Pointer[entries]
}

// entries is sorted by space and start key.
type entries []entry

type entry struct {
	desc    *ranges.Descriptor
	replica *localReplica
}

// search returns the position of the first entry that starts at or after key.
func (es entries) search(space api.Space, key []byte) (i int, exact bool) {
	return slices.BinarySearchFunc(es, key, func(e entry, key []byte) int {
		if e.desc.Space != space {
			return cmp.Compare(e.desc.Space, space)
		}
		return bytes.Compare(e.desc.Span.Start, key)
	})
}

// find returns the entry that has key, or with before the keys just below it.
func (es entries) find(space api.Space, key []byte, before bool) (entry, bool) {
	i, exact := es.search(space, key)
	switch {
	case before && len(key) == 0:
		i, _ = es.search(space+1, nil)
	case exact && !before:
		return es[i], true
	}
	if i == 0 || es[i-1].desc.Space != space {
		return entry{}, false
	}
	if before {
		return es[i-1], es[i-1].desc.Span.ContainsBefore(key)
	}
	return es[i-1], es[i-1].desc.Span.Contains(key)
}

// overlapping returns another range's entry that shares a key with desc.
func (es entries) overlapping(desc *ranges.Descriptor) (entry, bool) {
	i, _ := es.search(desc.Space, desc.Span.Start)
	// Only the entry before, desc's own and the one after that can be the first.
	for _, e := range es[max(i-1, 0):min(i+2, len(es))] {
		if e.desc.ID != desc.ID && overlap(e.desc, desc) {
			return e, true
		}
	}
	return entry{}, false
}

func overlap(a, b *ranges.Descriptor) bool { return a.Space == b.Space && a.Span.Overlaps(b.Span) }

// all returns the entries as they are now, whatever the caller then changes.
func (x *index) all() entries {
	x.publish()
	return x.current
}

// edit returns r's position in a copy of the entries that no reader has.
func (x *index) edit(r *localReplica) int {
	if !x.changed {
		x.current, x.changed = slices.Clone(x.current), true
	}
	i, _ := x.current.search(r.state.Desc.Space, r.state.Desc.Span.Start)
	return i
}

func (x *index) add(r *localReplica) {
	i := x.edit(r)
	x.current = slices.Insert(x.current, i, entry{r.state.Desc, r})
}

func (x *index) update(r *localReplica) {
	i := x.edit(r)
	x.current[i].desc = r.state.Desc
}

func (x *index) remove(r *localReplica) {
	i := x.edit(r)
	x.current = slices.Delete(x.current, i, i+1)
}

func (x *index) publish() {
	if x.changed || x.published.Load() == nil {
		current := x.current
		x.published.Store(&current)
		x.changed = false
	}
}

// Lookup returns the local replica's descriptor for the range that has key, or
// with before the keys just below it, and the node that it takes for the holder.
// The descriptor is nil if there is no such replica.
func (s *Store) Lookup(space api.Space, key []byte, before bool) (*ranges.Descriptor, ranges.NodeID) {
	e, ok := s.index.published.Load().find(space, key, before)
	if !ok {
		return nil, 0
	}
	return e.desc, ranges.NodeID(e.replica.door.leader.Load())
}

// Descriptors is Lookup for every local replica in a space, in key order.
func (s *Store) Descriptors(space api.Space) iter.Seq2[*ranges.Descriptor, ranges.NodeID] {
	return func(yield func(*ranges.Descriptor, ranges.NodeID) bool) {
		all := *s.index.published.Load()
		first, _ := all.search(space, nil)
		for _, e := range all[first:] {
			if e.desc.Space != space || !yield(e.desc, ranges.NodeID(e.replica.door.leader.Load())) {
				return
			}
		}
	}
}
