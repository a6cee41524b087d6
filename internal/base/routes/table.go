package routes

import (
	"bytes"
	"iter"
	"slices"
	"sort"
)

// Table has a route or a gap for every key. It is not safe for concurrent use.
type Table struct {
	// blocks is in key order, and the first starts at the empty key.
	blocks []*block
}

// NewTable returns a table that is one gap.
func NewTable() *Table { return &Table{blocks: pack([]Route{{}})} }

// Entry is one route or gap of a table. After a Merge it may be out of date, and changes to
// its hint may then be lost.
type Entry struct {
	block *block
	index int
}

// Known reports whether the entry is a route. The zero Entry is not.
func (e Entry) Known() bool { return e.block != nil && e.Generation() != 0 }

// Start returns the entry's first key, in new memory.
func (e Entry) Start() []byte { return e.block.appendStart(nil, e.index) }

// Generation returns the range's, or zero for a gap.
func (e Entry) Generation() uint64 {
	generation, _ := e.block.replicas(e.index)
	return generation
}

// Voters returns the range's. The caller must not change them.
func (e Entry) Voters() Voters {
	_, voters := e.block.replicas(e.index)
	return voters
}

// Hint returns the table's own hint, which the caller may change.
func (e Entry) Hint() *Hint { return &e.block.hints[e.index] }

// Find returns the entry that has key, or with before, the keys just below it. An empty key
// then stands for the end of the key space.
func (t *Table) Find(key []byte, before bool) Entry {
	if before && len(key) == 0 {
		last := t.blocks[len(t.blocks)-1]
		return Entry{last, len(last.hints) - 1}
	}
	b := t.blocks[t.search(key, before)]
	return Entry{b, b.search(key, before)}
}

func (t *Table) search(key []byte, before bool) int {
	return sort.Search(len(t.blocks), func(i int) bool { return startsAfter(t.blocks[i].first, key, before) }) - 1
}

// From yields the entries in order, from the one that has key.
func (t *Table) From(key []byte) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		first := t.search(key, false)
		index := t.blocks[first].search(key, false)
		for _, b := range t.blocks[first:] {
			for ; index < len(b.hints); index++ {
				if !yield(Entry{b, index}) {
					return
				}
			}
			index = 0
		}
	}
}

// NextGap returns the first key from key on that has no route, if there is one.
func (t *Table) NextGap(key []byte) (gap []byte, found bool) {
	for e := range t.From(key) {
		if !e.Known() {
			return slices.MaxFunc([][]byte{key, e.Start()}, bytes.Compare), true
		}
	}
	return nil, false
}

// Merge gives each of the page's keys whichever of its two routes has the higher generation.
// What is left of a range that has split stays, since the other half starts out on the same nodes.
func (t *Table) Merge(page Page) {
	if len(page.Routes) == 0 {
		return
	}
	first, last := t.search(page.Routes[0].Start, false), len(t.blocks)-1
	if len(page.End) > 0 {
		last = t.search(page.End, false)
	}
	old := make([]Route, 0, (last-first+1)*maxBlockRoutes)
	for _, b := range t.blocks[first : last+1] {
		old = b.unpack(old)
	}
	news := page.Routes
	if len(page.End) > 0 {
		news = append(slices.Clip(news), Route{Start: page.End})
	}
	t.blocks = slices.Replace(t.blocks, first, last+1, pack(overlay(old, news))...)
}

// overlay merges two lists of routes. The old one starts no later than the news.
func overlay(old, news []Route) []Route {
	merged := make([]Route, 0, len(old)+len(news))
	// below and above are the routes of the two lists that have the present key.
	var below, above Route
	for len(old) > 0 || len(news) > 0 {
		order := -1
		if len(old) == 0 {
			order = 1
		} else if len(news) > 0 {
			order = bytes.Compare(old[0].Start, news[0].Start)
		}
		var start []byte
		if order <= 0 {
			below, start, old = old[0], old[0].Start, old[1:]
		}
		if order >= 0 {
			above, start, news = news[0], news[0].Start, news[1:]
		}
		// A start counts only if it is the winner's, or if the winner changes there. Otherwise
		// the boundaries of old routes and of gaps would cut newer ranges into pieces.
		winner := choose(below, above)
		begins := bytes.Equal(winner.Start, start) || above.Generation == winner.Generation && order >= 0
		if n := len(merged); n == 0 || merged[n-1].Generation != winner.Generation || begins && winner.Generation != 0 {
			winner.Start = start
			merged = append(merged, winner)
		}
	}
	return merged
}

// choose returns the newer route, with the better hint. What a replica has confirmed is
// better than any guess, for as long as that holder votes.
func choose(old, news Route) Route {
	if news.Generation < old.Generation || news.Generation == 0 {
		return old
	}
	winner := old
	if news.Generation > old.Generation {
		winner = news
	}
	switch confirmed := old.Hint.Confirmed(); {
	case confirmed > 0 && winner.Voters.Has(old.Hint.Holder), news.Hint.Holder == 0, news.Hint.Holder == old.Hint.Holder:
		winner.Hint = old.Hint
	default:
		winner.Hint = news.Hint
	}
	return winner
}
