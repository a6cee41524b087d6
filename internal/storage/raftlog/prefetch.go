package raftlog

import "tallybrook.example/leasekeeper/internal/base/prefetch"

// Prefetch fetches what it takes to append an entry, and to apply the latest ones.
func (g *Group) Prefetch(depth prefetch.Depth) {
	switch depth {
	case 0:
		prefetch.Value(g)
	case 1:
		prefetch.End(g.slots)
		if cap(g.terms) > len(g.fewTerms) {
			prefetch.End(g.terms)
		}
		if cap(g.cache) > len(g.fewData) {
			prefetch.End(g.cache)
		}
		fallthrough
	case 2:
		// A follower applies an entry only when the next one tells it of the commit, which may be seconds later.
		if inline := cap(g.cache) <= len(g.fewData); len(g.cache) > 0 && inline == (depth == 1) {
			prefetch.Slice(g.cache[0])
		}
	}
}
