package raft

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// A proved voter's acknowledgement is counted at once. Any other is held until it is part of one of package
// proof's quorums. So a plain majority of the counted acknowledgements is enough to commit.

// heldAck is an acknowledgement that has not been counted in full, if its index is past its member's match.
type heldAck struct {
	index uint64
	claim proof.Claim
}

func (n *Node) takeAck(m *member, index uint64, claim proof.Claim) {
	if harmless := n.harmless(); index > harmless && n.host.Weigh(m.id, claim) != proof.Proved {
		// One incarnation is never credited with what another has acknowledged.
		if m.held.claim != claim || m.held.index < index {
			m.held, n.holdsAcks = heldAck{index, claim}, true
		}
		index = harmless // This much shows that the logs agree, so that entries can stream.
	}
	n.count(m, index)
	n.Reweigh()
}

// harmless returns the last entry that no acknowledgement can commit.
func (n *Node) harmless() uint64 { return max(n.hard.Commit, n.first-1) }

// count takes it that m has synced the log through index.
func (n *Node) count(m *member, index uint64) {
	news := index > m.match
	if m.id == n.self {
		m.match = max(m.match, index)
	} else {
		n.advance(m, index)
	}
	if news && index > n.hard.Commit {
		n.commitAgreed()
	}
	if news && m.id == n.heir && index == n.last.Index {
		n.callsHeir = true
	}
}

// commitAgreed is the only place where a leader's commit index rises. A majority does not commit an entry of an
// earlier term: a replica that lacks it could still be elected, with a later term at the end of its log.
func (n *Node) commitAgreed() {
	if n.fenced {
		return
	}
	before := n.hard.Commit
	for i := range n.members {
		index := n.members[i].match
		if index > n.hard.Commit && index >= n.first && n.majority(func(m *member) bool { return m.match >= index }) {
			n.hard.Commit = index
		}
	}
	if before < n.announced && n.announced <= n.hard.Commit {
		n.oweNotices()
	}
}

// Fence keeps a leader from committing anything until LiftFence, or the end of its term. It goes on replicating.
func (n *Node) Fence() { n.fenced = n.role == Leader }

// Fenced reports whether the fence is up.
func (n *Node) Fenced() bool { return n.fenced }

// AwaitsOnly reports whether a leader's first entry will be on a majority once it has been synced here and by the given voter.
func (n *Node) AwaitsOnly(voter ranges.ReplicaID) bool {
	return n.majority(func(m *member) bool { return m.id == n.self || m.id == voter || m.match >= n.first })
}

// LiftFence commits what has been acknowledged meanwhile.
func (n *Node) LiftFence() {
	if n.fenced {
		n.fenced = false
		n.commitAgreed()
	}
}

func (n *Node) oweNotices() {
	for i := range n.members {
		n.members[i].owedNotice = true
	}
}

// Reweigh counts as much of each held acknowledgement as is safe. The caller uses it when Host.Weigh may give other answers than it did.
func (n *Node) Reweigh() {
	if !n.holdsAcks {
		return
	}
	for i := range n.members {
		m := &n.members[i]
		if m.heldWeight = proof.Absent; m.held.index > m.match {
			m.heldWeight = n.host.Weigh(m.id, m.held.claim)
		}
	}
	agreed := n.agreed()
	n.holdsAcks = false
	for i := range n.members {
		m := &n.members[i]
		index := m.held.index
		if m.heldWeight != proof.Proved {
			index = min(index, agreed)
		}
		if index > m.match {
			n.count(m, index)
		}
		n.holdsAcks = n.holdsAcks || m.held.index > m.match
	}
}

// agreed returns the last entry that a quorum has acknowledged, or a harmless one if that is later.
func (n *Node) agreed() uint64 {
	agreed := n.harmless()
	for i := range n.members {
		for _, index := range [...]uint64{n.members[i].match, n.members[i].held.index} {
			if index > agreed && n.quorum(func(m *member) proof.Weight { return m.weightAt(index) }) {
				agreed = index
			}
		}
	}
	return agreed
}

// weightAt is for an entry that is not yet agreed. Only a proved voter can have been counted that far.
func (m *member) weightAt(index uint64) proof.Weight {
	switch {
	case m.match >= index:
		return proof.Proved
	case m.held.index >= index:
		return m.heldWeight
	default:
		return proof.Absent
	}
}
