package raftlog

import (
	"fmt"
	"slices"
	"sort"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// Entry is one entry of a Raft log.
type Entry struct {
	Index, Term uint64
	Conf        bool // a membership change
	Data        []byte
}

// HardState is what Raft must remember across a restart.
type HardState struct {
	Term   uint64
	Vote   ranges.ReplicaID
	Commit uint64
}

// Group is one replica's log.
type Group struct {
	log  *Log
	key  Key
	hard HardState
	base replica.Position

	// slots[i] is entry base.Index+1+i. Addresses rise with the index.
	slots []slot
	// terms holds each entry whose term differs from that of the one before.
	terms []replica.Position
	// cache holds the Data of the last len(cache) entries.
	cache [][]byte
	// Those two begin in these arrays, which are all that most groups need.
	fewTerms [2]replica.Position
	fewData  [3][]byte

	dropped bool
	// adrift is set during replay while the records that led up to the first entry
	// are missing, so that base.Term is unknown. A later checkpoint must clear it.
	adrift bool
	// unsure is set during replay from a damaged write until a record says where the
	// group's log ends.
	unsure bool
	// sure is the commit index from before that write, which cannot have replaced such entries.
	sure uint64
	// holed is as in Log.Holed.
	holed bool
}

const (
	// A cache this short is moved down on release, which keeps its array for reuse.
	// A longer one is resliced, so that working off a backlog is not quadratic.
	shortCache = 32
	// The index grows by a quarter and this much. Doubling would leave a third of
	// the node's largest structure unused.
	slotGrowth = 8
)

// HardState returns the last one appended.
func (g *Group) HardState() HardState { return g.hard }

// Base returns the entry just before the first one kept. It is zero for a new group.
func (g *Group) Base() replica.Position { return g.base }

// Last returns the index of the last entry, or of Base if there is none.
func (g *Group) Last() uint64 { return g.base.Index + uint64(len(g.slots)) }

// Term returns the term of an entry from Base to Last.
func (g *Group) Term(index uint64) (term uint64, ok bool) {
	if index < g.base.Index || index > g.Last() {
		return 0, false
	}
	return g.term(index), true
}

func (g *Group) term(index uint64) uint64 {
	if n := g.termsThrough(index); n > 0 {
		return g.terms[n-1].Term
	}
	return g.base.Term
}

// termsThrough counts the terms that begin at or before index.
func (g *Group) termsThrough(index uint64) int {
	if n := len(g.terms); n == 0 || g.terms[n-1].Index <= index {
		return n
	}
	return sort.Search(len(g.terms), func(i int) bool { return g.terms[i].Index > index })
}

func (g *Group) slot(index uint64) *slot { return &g.slots[index-g.base.Index-1] }

// released returns the index up to which Data is only on disk.
func (g *Group) released() uint64 { return g.Last() - uint64(len(g.cache)) }

// Append saves hs and consecutive entries, if any. An entry at index i discards
// those from i on, none of which may have been released. The log keeps each Data,
// which must not change, but not the slice of entries.
func (g *Group) Append(hs HardState, entries []Entry) {
	if hs.Term < g.hard.Term {
		panic(fmt.Sprintf("raftlog: %+v: hard state goes back from %+v to %+v", g.key, g.hard, hs))
	}
	if hs == g.hard && len(entries) == 0 {
		return
	}
	w := g.writable()
	g.hard = hs
	if len(entries) == 0 {
		w.frame = appendEntriesHead(w.frame, g.key, hs, 0, 0)
		return
	}
	first := entries[0].Index
	if first <= g.released() || first > g.Last()+1 {
		panic(fmt.Sprintf("raftlog: %+v: append at %d, with %d released and %d last", g.key, first, g.released(), g.Last()))
	}
	g.discardFrom(first)
	w.frame = appendEntriesHead(w.frame, g.key, hs, first, len(entries))
	for _, e := range entries {
		if e.Index != g.Last()+1 {
			panic(fmt.Sprintf("raftlog: %+v: entry %d follows %d", g.key, e.Index, g.Last()))
		}
		g.push(e.Term, w.addEntry(e))
		g.keep(e.Data)
	}
	g.log.active().written += len(entries)
}

// Reset discards every entry and goes on from base. It keeps the hard state.
func (g *Group) Reset(base replica.Position) {
	w := g.writable()
	w.frame = appendBase(w.frame, kindReset, g.key, g.hard, base)
	g.reset(base)
}

// Forget discards the entries up to through, which the node's durable state must cover.
// It is for an entry that a Load found damaged: a follower that needs it gets a snapshot.
// It reports whether there were any.
func (g *Group) Forget(through uint64) bool {
	some := g.base.Index < through && through <= g.released()
	if some {
		g.advance(replica.Position{Index: through, Term: g.term(through)})
	}
	return some
}

func (g *Group) writable() *Write {
	if g.dropped {
		panic(fmt.Sprintf("raftlog: %+v: changed after Drop", g.key))
	}
	return g.log.next
}

// Cached returns an entry that is in the log and has not been released.
func (g *Group) Cached(index uint64) (Entry, bool) {
	released := g.released()
	if index <= released || index > g.Last() {
		return Entry{}, false
	}
	return Entry{Index: index, Term: g.term(index), Conf: g.slot(index).shape.conf(), Data: g.cache[index-released-1]}, true
}

// Synced reports whether an entry after Base is durable.
func (g *Group) Synced(index uint64) bool { return g.slot(index).before(g.log.synced) }

// SizeBetween returns the size of the Data, and the number, of the kept entries past after and up to through.
func (g *Group) SizeBetween(after, through uint64) (bytes, entries int) {
	for index := max(after, g.base.Index) + 1; index <= through; index++ {
		bytes, entries = bytes+g.slot(index).shape.size(), entries+1
	}
	return bytes, entries
}

// Release frees the Data of the entries up to through, which must be synced.
func (g *Group) Release(through uint64) {
	if through <= g.released() {
		return
	}
	if through > g.Last() || !g.Synced(through) {
		panic(fmt.Sprintf("raftlog: %+v: release of %d, which is not synced (last is %d)", g.key, through, g.Last()))
	}
	g.uncache(through)
}

func (g *Group) uncache(through uint64) {
	if through <= g.released() {
		return
	}
	n := int(through - g.released())
	switch {
	case n == len(g.cache) && cap(g.cache) > shortCache:
		g.emptyCache()
	case len(g.cache)-n <= shortCache:
		g.cache = slices.Delete(g.cache, 0, n)
	default:
		clear(g.cache[:n])
		g.cache = g.cache[n:]
	}
}

// push indexes the entry after Last.
func (g *Group) push(term uint64, s slot) {
	if last := g.Last(); term != g.term(last) {
		g.terms = append(g.terms, replica.Position{Index: last + 1, Term: term})
	}
	if n := len(g.slots); n == cap(g.slots) {
		g.slots = append(make([]slot, 0, n+n/4+slotGrowth), g.slots...)
	}
	g.slots = append(g.slots, s)
	g.log.segment(s.segment).live++
}

// discardFrom removes the entries from index on. Base < index <= Last+1.
func (g *Group) discardFrom(index uint64) {
	n := int(g.Last() + 1 - index)
	if n == 0 {
		return
	}
	keep := len(g.slots) - n
	g.unindex(g.slots[keep:])
	g.slots = g.slots[:keep]
	g.terms = g.terms[:g.termsThrough(index-1)]
	g.cache = slices.Delete(g.cache, max(len(g.cache)-n, 0), len(g.cache))
}

// advance removes the entries up to base. Base <= base.Index <= Last.
func (g *Group) advance(base replica.Position) {
	g.uncache(base.Index)
	n := int(base.Index - g.base.Index)
	g.unindex(g.slots[:n])
	if rest := g.slots[n:]; len(rest) < cap(g.slots)/2 {
		g.slots = append([]slot(nil), rest...) // A group that has cooled gives its memory back.
	} else {
		g.slots = slices.Delete(g.slots, 0, n)
	}
	g.terms = slices.Delete(g.terms, 0, g.termsThrough(base.Index))
	g.base, g.adrift = base, false
}

func (g *Group) reset(base replica.Position) {
	g.unindex(g.slots)
	g.slots, g.terms = nil, g.fewTerms[:0]
	g.emptyCache()
	g.base, g.adrift = base, false
}

func (g *Group) emptyCache() {
	clear(g.fewData[:])
	g.cache = g.fewData[:0]
}

// keep caches the data of the entry that has just been pushed.
func (g *Group) keep(data []byte) {
	moves := len(g.cache) == cap(g.cache)
	if g.cache = append(g.cache, data); moves {
		clear(g.fewData[:]) // Or it would keep their frames in memory.
	}
}

func (g *Group) unindex(slots []slot) {
	for _, s := range slots {
		g.log.segment(s.segment).live--
	}
}
