package node

import (
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// pace is for the node's routine reads of the system ranges.
func (m *member) pace() system.Pace {
	return system.Pace{Nodes: func() int { return m.tracker.View().Size() }, Current: m.compareEditions}
}

// edition sums the counters of all that a node follows. A peer whose sum is higher has news. If each has
// some that the other lacks, the lower one reads, and is then the higher.
func (m *member) edition() uint64 {
	view := m.tracker.View()
	sum := view.Version + view.Rules.Version + uint64(len(m.security.Known()))
	for _, desc := range view.System {
		sum += desc.Generation
	}
	return sum
}

// compareEditions implements system.Pace.Current.
func (m *member) compareEditions() (current bool) {
	if !m.version.Allows(version.Editions) {
		return false
	}
	own := m.edition()
	m.store.Peers.Published.Edition.Store(own)
	for _, peer := range m.store.Monitor.Status().Peers {
		if peer.Healthy && peer.Edition > own {
			return false
		}
		current = current || peer.Healthy
	}
	return current
}
