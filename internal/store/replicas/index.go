package replicas

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"sync/atomic"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/rows"
	"tallybrook.example/leasekeeper/internal/store/serve"
)

// Index finds a local replica by key. Replicas never overlap.
type Index struct {
	// Current is the loop's. It is the same slice as published until it changes.
	Current Entries
	changed bool
	// published may be a turn behind.
	published atomic.Pointer[Entries]
}

// Entries is sorted by space and start key.
type Entries []Entry

// Entry is a replica, with its descriptor as of when the index was read.
type Entry struct {
	Desc    *ranges.Descriptor
	Replica *Replica
	// head is that of the range's start. With it a search seldom has to leave the index.
	head head
	// row is the replica's until that closes.
	row rows.Row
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

// Search returns the position of the first entry that starts at or after key.
func (es Entries) Search(space api.Space, key []byte) (i int, exact bool) {
	h := headOf(space, key)
	return sort.Find(len(es), func(i int) int {
		if order := slices.Compare(h[:], es[i].head[:]); order != 0 {
			return order
		}
		return bytes.Compare(key, es[i].Desc.Span.Start)
	})
}

// Find returns the entry that has key, or with before the keys just below it.
func (es Entries) Find(space api.Space, key []byte, before bool) (Entry, bool) {
	i, exact := es.Search(space, key)
	switch {
	case before && len(key) == 0:
		i, _ = es.Search(space+1, nil)
	case exact && !before:
		return es[i], true
	}
	if i == 0 || es[i-1].Desc.Space != space {
		return Entry{}, false
	}
	if before {
		return es[i-1], es[i-1].Desc.Span.ContainsBefore(key)
	}
	return es[i-1], es[i-1].Desc.Span.Contains(key)
}

// replicas yields those of the entries that keep accepts.
func (es Entries) replicas(keep func(Entry) bool) iter.Seq[*Replica] {
	return func(yield func(*Replica) bool) {
		for _, e := range es {
			if keep(e) && !yield(e.Replica) {
				return
			}
		}
	}
}

// overlapping returns a copy of the entries that share a key with desc.
func (es Entries) overlapping(desc *ranges.Descriptor) Entries {
	first, _ := es.Search(desc.Space, desc.Span.Start)
	if first > 0 && Overlap(es[first-1].Desc, desc) {
		first--
	}
	end := first
	for end < len(es) && Overlap(es[end].Desc, desc) {
		end++
	}
	return slices.Clone(es[first:end])
}

// Overlap reports whether two ranges share a key.
func Overlap(a, b *ranges.Descriptor) bool { return a.Space == b.Space && a.Span.Overlaps(b.Span) }

// all returns the entries as they are now, whatever the caller then changes.
func (x *Index) all() Entries {
	x.publish()
	return x.Current
}

// edit returns r's position in a copy of the entries that no reader has.
func (x *Index) edit(r *Replica) int {
	if !x.changed {
		x.Current, x.changed = slices.Clone(x.Current), true
	}
	i, _ := x.Current.Search(r.State.Desc.Space, r.State.Desc.Span.Start)
	return i
}

func (x *Index) add(r *Replica) {
	i := x.edit(r)
	x.Current = slices.Insert(x.Current, i, Entry{r.State.Desc, r, headOf(r.State.Desc.Space, r.State.Desc.Span.Start), r.keeping.row})
}

func (x *Index) update(r *Replica) {
	i := x.edit(r)
	x.Current[i].Desc = r.State.Desc
}

func (x *Index) remove(r *Replica) {
	i := x.edit(r)
	x.Current = slices.Delete(x.Current, i, i+1)
}

func (x *Index) publish() {
	if x.changed || x.published.Load() == nil {
		current := x.Current
		x.published.Store(&current)
		x.changed = false
	}
}

// FindSharedState implements serve.Hooks.Find, and is safe from any goroutine.
func (s *Set) FindSharedState(space api.Space, key []byte, before bool) (*ranges.Descriptor, *serve.SharedState) {
	e, ok := s.Index.published.Load().Find(space, key, before)
	if !ok {
		return nil, nil
	}
	return e.Desc, &e.Replica.Shared
}

// Lookup returns the local replica's descriptor for the range that has key, or
// with before the keys just below it, and the node that it takes for the holder.
// The descriptor is nil if there is no such replica.
func (s *Set) Lookup(space api.Space, key []byte, before bool) (*ranges.Descriptor, ranges.NodeID) {
	e, ok := s.Index.published.Load().Find(space, key, before)
	if !ok {
		return nil, 0
	}
	return e.Desc, ranges.NodeID(e.Replica.Shared.Leader.Load())
}

// Descriptors is Lookup for every local replica in a space, in key order.
func (s *Set) Descriptors(space api.Space) iter.Seq2[*ranges.Descriptor, ranges.NodeID] {
	return func(yield func(*ranges.Descriptor, ranges.NodeID) bool) {
		all := s.Published()
		first, _ := all.Search(space, nil)
		for _, e := range all[first:] {
			if e.Desc.Space != space || !yield(e.Desc, ranges.NodeID(e.Replica.Shared.Leader.Load())) {
				return
			}
		}
	}
}

// Overlapping returns the replicas that share a key with desc.
func (s *Set) Overlapping(desc *ranges.Descriptor) Entries { return s.Index.Current.overlapping(desc) }

// All returns the replicas in key order, as they are now, whatever the caller then changes.
func (s *Set) All() Entries { return s.Index.all() }

// Published is All for any goroutine, and may be a turn behind.
func (s *Set) Published() Entries { return *s.Index.published.Load() }

// PublishIndex shows other goroutines the replicas as they are now.
func (s *Set) PublishIndex() { s.Index.publish() }
