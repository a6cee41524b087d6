package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// A rebooted voter counts only where its name is known to be committed. If the leader fails before it has said so, the
// range may need that voter to elect the next. So the followers count the name's acknowledgements as the leader would have.

// ack is how far one voter has a leader's log, and what its node claimed when it said so.
type ack struct {
	through replica.Position
	claim   proof.Claim
}

// countForNames follows a supply.
func (r *fetching) countForNames(m *consensus.Message) {
	if len(r.proving.loggedNames()) == 0 {
		r.acks = nil
		return
	}
	if r.acks == nil {
		r.acks = map[ranges.ReplicaID]ack{}
	}
	acks, own := r.acks, ack{r.Group.Acknowledged(), r.Claim()}
	acks[m.From] = ack{m.Acknowledged(), m.Claim}
	r.set.Loop.Host.WhenSynced(func() {
		if acks[r.Self] = own; !r.Closed {
			r.commitNames(acks)
		}
	})
}

// commitNames commits the last entry with names that a quorum has acknowledged.
func (r *fetching) commitNames(acks map[ranges.ReplicaID]ack) {
	var committed replica.Position
	state := r.State
	r.Group.Unapplied(func(e consensus.Entry) bool {
		c, _ := replica.DecodeCommand(e.Data) // Apply panics on an entry that cannot be decoded.
		if c.Kind == replica.Reconfigure {
			return false // Later entries may have needed other voters.
		}
		// Only a term's leader acquires in it.
		if state.Apply(e.Position, &c); c.SavedFirst && state.Lease.Term == e.Term && r.quorumHas(e.Position, state.Lease.Holder.Replica, acks) {
			committed = e.Position
		}
		return true
	})
	r.Group.CommitThrough(committed)
}

// quorumHas reports whether a quorum has acknowledged an entry which its leader saved before it sent it.
func (r *fetching) quorumHas(at replica.Position, leader ranges.ReplicaID, acks map[ranges.ReplicaID]ack) bool {
	pending := r.proving.loggedNames()
	return proof.Quorum(r.State.Desc, func(member ranges.Replica) proof.Weight {
		switch a := acks[member.ID]; {
		case member.ID == leader && slices.ContainsFunc(pending, func(n proof.Name) bool { return n.Replica == leader }):
			return proof.Copied // A leader that is not proved names itself, and what it claimed is not known.
		case member.ID == leader:
			return proof.Proved
		case a.through.Term == at.Term && a.through.Index >= at.Index:
			return r.State.Roll.Weigh(member.ID, a.claim, pending)
		default:
			return proof.Absent
		}
	})
}
