package replicas

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

// nodeMemo has what the keeper has learned of nodes in its present pass. Each decision asks about
// some twenty times, and a pass may make a thousand.
type nodeMemo struct {
	nodes keeper.Nodes
	// known is indexed by the low bits of a node's ID. ids has the node in each place, or zero.
	known [64]keeper.Node
	ids   [64]ranges.NodeID
}

func (m *nodeMemo) init(lookUp keeper.Nodes) {
	m.nodes = func(id ranges.NodeID) keeper.Node {
		i := int(id) % len(m.ids)
		if m.ids[i] != id || id == 0 {
			m.known[i], m.ids[i] = lookUp(id), id
		}
		return m.known[i]
	}
}

func (m *nodeMemo) forget() { clear(m.ids[:]) }
