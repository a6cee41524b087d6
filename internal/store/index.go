package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"sync/atomic"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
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
	// head is that of the range's start. With it a search seldom has to leave the index.
	head head
}

// head is the space and the first bytes of a key, padded with zeros. Two heads that differ
// are in the order of their keys.
type head [3]uint64

func headOf(space api.Space, key []byte) (h head) {
	var padded [8 * len(h)]byte
	padded[0] = byte(space)
	copy(padded[1:], key)
	for i := range h {
		h[i] = binary.BigEndian.Uint64(padded[8*i:])
	}
	return h
}

// search returns the position of the first entry that starts at or after key.
func (es entries) search(space api.Space, key []byte) (i int, exact bool) {
	h := headOf(space, key)
	return sort.Find(len(es), func(i int) int {
		if order := slices.Compare(h[:], es[i].head[:]); order != 0 {
			return order
		}
		return bytes.Compare(key, es[i].desc.Span.Start)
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

// overlapping returns a copy of the entries that share a key with desc.
func (es entries) overlapping(desc *ranges.Descriptor) entries {
	first, _ := es.search(desc.Space, desc.Span.Start)
	if first > 0 && overlap(es[first-1].desc, desc) {
		first--
	}
	end := first
	for end < len(es) && overlap(es[end].desc, desc) {
		end++
	}
	return slices.Clone(es[first:end])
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
	x.current = slices.Insert(x.current, i, entry{r.state.Desc, r, headOf(r.state.Desc.Space, r.state.Desc.Span.Start)})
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
