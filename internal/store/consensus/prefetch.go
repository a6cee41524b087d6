package consensus

import "tallybrook.example/leasekeeper/internal/base/prefetch"

// Prefetch fetches what a steady group uses. The Raft library's own structures are out of reach.
func (g *Group) Prefetch(depth prefetch.Depth) {
	switch depth {
	case 0:
		prefetch.Value(g)
		return
	case 1:
		prefetch.End(g.storage.stamps)
		prefetch.End(g.proposals)
	}
	g.storage.log.Prefetch(depth - 1)
}
