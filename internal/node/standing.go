package node

import (
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/formation"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// stand records the start of a member whose store has opened and has yet to run, and
// has it answer as its node.
func (m *member) stand() error {
	if err := m.checkFiles(); err != nil {
		return errors.Join(err, m.store.Stop())
	}
	if err := m.recordStart(); err != nil {
		return errors.Join(err, m.store.Stop())
	}
	m.id = m.dir.Identity()
	m.noteSetAside()
	m.lobby.formation.Become(formation.Member{Cluster: m.id.Cluster, Node: uint32(m.id.Node), Lists: func(addr string) bool {
		return slices.ContainsFunc(m.tracker.View().Nodes, func(n membership.Node) bool { return n.Addr == addr })
	}})
	return nil
}

// checkFiles looks for what the directory shows by itself against its being the node.
func (m *member) checkFiles() error {
	reached := m.dir.Reached()
	if starts := m.id.History; len(starts) > 0 {
		reached = max(reached, starts[len(starts)-1].Position)
	}
	switch {
	case m.store.Peers.Started() < reached:
		return fmt.Errorf("%w: its log ends at write %d, and once had write %d", loop.ErrOldDisk, m.store.Peers.Started(), reached)
	case m.id.Copied && m.store.Monitor.Status().Replicas == 0:
		// Its original may since have been given replicas, and voted. A new ID costs it nothing.
		return fmt.Errorf("%w: it is a copy with no replicas, so it has no peer that could prove it current", loop.ErrOldDisk)
	}
	return nil
}

// party is what the member shows a peer in each handshake.
func (m *member) party(peer ranges.NodeID) health.Party {
	return health.Party{History: m.id.History, Saw: m.store.Peers.HighWater(peer), Voting: m.store.Monitor.Status().Vetted}
}

func (m *member) provedOld(proof string) { m.fail(fmt.Errorf("%w: %s", loop.ErrOldDisk, proof)) }

// excused reports whether a copy need not wait for a peer. That takes an operator's
// word, since a peer that is merely silent or succeeded may yet bring proof.
func (m *member) excused(peer ranges.NodeID) bool {
	record, _ := m.tracker.View().Node(peer)
	return record.Decommissioning
}
