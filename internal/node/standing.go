package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/formation"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// Without this a store would not wait for its slow peers at a start.
var _ loop.Dialer = network{}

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
	for _, peer := range m.id.MisledBy {
		m.store.Lifecycle.Doubt(peer)
	}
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

func (m *member) misledBy(peer ranges.NodeID) {
	m.store.Lifecycle.Doubt(peer)
	if !m.store.Lifecycle.MayFork() {
		return // The old disk did not count, or else its ranges began a new recovery epoch.
	}
	m.log.Error("a peer took part after it had lost writes that it acknowledged", "peer", peer)
	m.misleaders.Store(peer, true)
}

// saveMisleaders lets the doubt outlast a restart, after which the peer may not be there to cast it again.
func (m *member) saveMisleaders(ctx context.Context) {
	system.Repeat(ctx, m.log, "recording a peer that has lost writes", datadir.PulseEvery, func(context.Context) (err error) {
		for peer := range m.misleaders.Range {
			err = errors.Join(err, m.dir.MarkMisled(peer.(ranges.NodeID)))
		}
		return err
	})
}

func (m *member) replaced(peer ranges.NodeID) bool {
	record, _ := m.tracker.View().Node(peer)
	return record.Retired()
}

// excused reports whether a copy need not wait for a peer. That takes an operator's
// word, since a peer that is merely silent or succeeded may yet bring proof.
func (m *member) excused(peer ranges.NodeID) bool {
	record, _ := m.tracker.View().Node(peer)
	return record.Decommissioning
}
