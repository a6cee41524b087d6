package replicas

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// sponsor returns the candidate if this follower would send it the lease, and otherwise zero.
func (r *Replica) sponsor(candidate ranges.ReplicaID) ranges.ReplicaID {
	suitor, member := r.State.Desc.Replica(candidate)
	if !member || !keeper.Sponsors(r.facts(), suitor, r.Set.schedule.nodes) {
		return 0
	}
	r.detour.Note(r.Self, candidate, r.Set.Loop.Now.Mono)
	return candidate
}

// hearOfSuitor takes a follower's Doubt.
func (r *Replica) hearOfSuitor(m *consensus.Message) {
	if m.Suitor() != 0 {
		r.detour.Note(m.From, m.Suitor(), r.Set.Loop.Now.Mono)
	}
}
