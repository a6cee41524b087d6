package replicas

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// sponsor returns the candidate if this follower would send it the lease, and otherwise zero.
func (r *handover) sponsor(candidate ranges.ReplicaID) ranges.ReplicaID {
	suitor, member := r.State.Desc.Replica(candidate)
	if !member || !keeper.Sponsors(r.keeping.facts(), suitor, r.set.schedule.nodes) {
		return 0
	}
	r.detour.Note(r.Self, candidate, r.set.Loop.Now.Mono)
	return candidate
}

// hearOfSuitor takes a follower's Doubt.
func (r *handover) hearOfSuitor(m *consensus.Message) {
	if m.Suitor() != 0 {
		r.detour.Note(m.From, m.Suitor(), r.set.Loop.Now.Mono)
	}
}
