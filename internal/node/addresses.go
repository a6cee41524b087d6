package node

import (
	"sync"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/membership"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// addressBook finds nodes. It believes a node's own word over its record, since
// the liveness range may be out of reach precisely because addresses have changed.
type addressBook struct {
	view func() *membership.View

	mu    sync.Mutex
	moved map[ranges.NodeID]move
}

// move holds until the node's record gives another address than from.
type move struct{ from, to string }

// resolve returns "" for a node that is unknown or gone.
func (b *addressBook) resolve(id ranges.NodeID) string {
	record, _ := b.view().Node(id)
	if record.Gone() {
		return ""
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if m, ok := b.moved[id]; ok && m.from == record.Addr {
		return m.to
	}
	delete(b.moved, id)
	return record.Addr
}

func (b *addressBook) heard(id ranges.NodeID, addr string) {
	record, _ := b.view().Node(id)
	b.mu.Lock()
	defer b.mu.Unlock()
	if addr == record.Addr {
		delete(b.moved, id)
	} else {
		b.moved[id] = move{record.Addr, addr}
	}
}

func (b *addressBook) moves() (moves []*api.NodeAddress) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for id, m := range b.moved {
		moves = append(moves, &api.NodeAddress{Id: uint32(id), Addr: m.to})
	}
	return moves
}

// addresses lists the nodes of a view that may still answer.
func addresses(view *membership.View) (addrs []*api.NodeAddress) {
	for _, n := range view.Nodes {
		if !n.Gone() {
			addrs = append(addrs, &api.NodeAddress{Id: uint32(n.ID), Addr: n.Addr, Region: n.Region})
		}
	}
	return addrs
}
