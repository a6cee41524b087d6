package node

import (
	"cmp"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

// moveLasts outlives the longest pause between two rounds of gossip. A process that was
// heard once, and then found to be old, misleads a node for no longer than this.
const moveLasts = 3 * maxGossipPause

// addressBook finds nodes. It believes a node's own word over its record, since
// the liveness range may be out of reach precisely because addresses have changed.
type addressBook struct {
	view func() *membership.View

	mu    sync.Mutex
	moved map[ranges.NodeID]move
}

// move holds while it is renewed, until the node's record gives another address than from.
type move struct {
	from, to string
	at       time.Time
	// firstHand means that the node itself said so.
	firstHand bool
}

// current returns the node's record, and its move if one holds. The caller holds mu.
func (b *addressBook) current(id ranges.NodeID) (record membership.Node, _ move, holds bool) {
	record, _ = b.view().Node(id)
	m, ok := b.moved[id]
	if ok && m.from == record.Addr && time.Since(m.at) < moveLasts {
		return record, m, true
	}
	delete(b.moved, id)
	return record, move{}, false
}

// resolve returns "" for a node that is unknown. One that is gone is still looked for,
// since a range that has not removed it may need it.
func (b *addressBook) resolve(id ranges.NodeID) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	record, m, _ := b.current(id)
	return cmp.Or(m.to, record.Addr)
}

// dismissed reports whether the node is being decommissioned, or has been. It is still
// called, since it may be running, but its address is no longer the cluster's to claim.
func (b *addressBook) dismissed(id ranges.NodeID) bool {
	record, _ := b.view().Node(id)
	return record.Decommissioning
}

func (b *addressBook) heard(id ranges.NodeID, addr string) { b.note(id, addr, true) }

func (b *addressBook) note(id ranges.NodeID, addr string, firstHand bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if record, m, _ := b.current(id); firstHand || !m.firstHand {
		b.moved[id] = move{record.Addr, addr, time.Now(), firstHand}
	}
}

func (b *addressBook) moves() (moves []*api.NodeAddress) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for id := range b.moved {
		if _, m, holds := b.current(id); holds && m.to != m.from {
			moves = append(moves, &api.NodeAddress{Id: uint32(id), Addr: m.to})
		}
	}
	return moves
}

// unlistedCallers returns the addresses from which nodes have called whose records have none.
func (b *addressBook) unlistedCallers() (addrs []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for id := range b.moved {
		if _, m, _ := b.current(id); m.firstHand && m.from == "" {
			addrs = append(addrs, m.to)
		}
	}
	return addrs
}

// addresses lists the nodes of a view that may still answer.
func addresses(view *membership.View) (addrs []*api.NodeAddress) {
	for _, n := range view.Nodes {
		if !n.Gone() && n.Addr != "" {
			addrs = append(addrs, &api.NodeAddress{Id: uint32(n.ID), Addr: n.Addr, Region: n.Region})
		}
	}
	return addrs
}
