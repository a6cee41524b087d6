package raft

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// member is what a candidate or a leader knows of one replica, which may be itself.
type member struct {
	id ranges.ReplicaID
	// before and after say whether it votes in each half of the configuration. They differ only if that is joint.
	before, after bool
	ballot
	progress
}

func (m *member) votes() bool { return m.before || m.after }

// member returns nil for a replica that is not in the range.
func (n *Node) member(id ranges.ReplicaID) *member {
	for i := range n.members {
		if n.members[i].id == id {
			return &n.members[i]
		}
	}
	return nil
}

// Membership returns the descriptor that is in force.
func (n *Node) Membership() *ranges.Descriptor { return n.desc }

// SetMembership puts desc in force. The caller does so while it applies the entry that made the change.
func (n *Node) SetMembership(desc *ranges.Descriptor) {
	if self, member := desc.Replica(n.self); n.role == Leader && (!member || !self.Votes()) {
		n.follow(n.hard.Term, 0)
	}
	old := slices.Clone(n.members)
	n.desc, n.members = desc, n.few[:0]
	for _, r := range desc.Replicas {
		m := member{id: r.ID, progress: progress{next: n.sendable() + 1, mode: probing, asked: true, priority: Urgent}}
		if i := slices.IndexFunc(old, func(m member) bool { return m.id == r.ID }); i >= 0 {
			m = old[i]
		}
		m.before, m.after = r.Votes() && r.Role != api.Role_ROLE_INCOMING, r.Votes() && r.Role != api.Role_ROLE_OUTGOING
		n.members = append(n.members, m)
	}
	if n.role == Leader {
		if n.announced <= n.applied {
			n.oweNotices() // The change is an earlier leader's.
		}
		n.commitAgreed()
		n.Reweigh()
	}
}

// majority reports whether the voters for which counts is true are a majority of each half of the configuration.
func (n *Node) majority(counts func(*member) bool) bool {
	var before, after int
	for i := range n.members {
		m, margin := &n.members[i], -1
		if counts(m) {
			margin = 1
		}
		if m.before {
			before += margin
		}
		if m.after {
			after += margin
		}
	}
	return before > 0 && after > 0
}

// quorum is the stricter test, for answers that may come from voters which are not proved.
func (n *Node) quorum(weigh func(*member) proof.Weight) bool {
	return proof.Quorum(n.desc, func(r ranges.Replica) proof.Weight { return weigh(n.member(r.ID)) })
}
