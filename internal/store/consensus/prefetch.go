package consensus

import "tallybrook.example/leasekeeper/internal/base/prefetch"

// Prefetch fetches what it takes to append, acknowledge and apply an entry.
func (g *Group) Prefetch(depth prefetch.Depth) {
	switch depth {
	case 0:
		prefetch.Between(g, &g.node)
		g.node.Prefetch()
		return
	case 1:
		g.node.PrefetchMembers()
		if cap(g.storage.stamps) > len(g.storage.fewStamps) {
			prefetch.End(g.storage.stamps)
		}
	}
	g.storage.log.Prefetch(depth - 1)
}

// prefetchOwner takes a nil group too. It goes one depth less far, since it must first find the owner.
func (g *Group) prefetchOwner(depth prefetch.Depth) {
	switch {
	case g == nil:
	case depth == 0:
		prefetch.Value(&g.owner)
	default:
		g.owner.PrefetchSteady(depth - 1)
	}
}
