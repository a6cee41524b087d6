package raftlog

import "tallybrook.example/leasekeeper/internal/base/prefetch"

// Prefetch fetches what it takes to append an entry, and to apply the latest ones.
func (g *Group) Prefetch(depth prefetch.Depth) {
	switch depth {
	case 0:
		prefetch.Value(g)
	case 1:
		prefetch.End(g.slots)
		prefetch.End(g.terms)
		prefetch.End(g.cache)
	case 2:
		// A follower applies an entry only when the next one tells it of the commit, which may be seconds later.
		if len(g.cache) > 0 {
			prefetch.Slice(g.cache[0])
		}
	}
}
