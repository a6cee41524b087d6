package store

import (
	"tallybrook.example/leasekeeper/internal/consensus"
	"tallybrook.example/leasekeeper/internal/replica"
	"tallybrook.example/leasekeeper/internal/state"
)

// A leader tells its followers what each write looked up, before it tells them
// that the write has committed. That only saves them work: a follower that lacks a
// write's lookups, after a lost frame or a failover, reads for itself and gets the
// same answers.

// maxSharedLookups is a second of the busiest range's writes.
const maxSharedLookups = 5000

// sharing is one replica's part in that.
type sharing struct {
	// unshared counts the writes in the applier whose lookups are to be sent, and
	// through is the entry before the first of them.
	unshared int
	through  uint64
	// received is in log order.
	received []sharedLookups
}

type sharedLookups struct {
	position replica.Position
	lookups  state.Lookups
}

// Settled implements consensus.Owner.
func (r *localReplica) Settled() uint64 {
	if r.sharing.unshared > 0 {
		return r.sharing.through
	}
	return r.state.Applied.Index
}

// willShare notes that the write just applied is going to the applier.
func (r *localReplica) willShare() {
	r.sharing.through = min(r.Settled(), r.state.Applied.Index-1)
	r.sharing.unshared++
}

// shareLookups follows the commit of a write that willShare noted.
func (r *localReplica) shareLookups(at replica.Position, lookups state.Lookups) {
	r.sharing.unshared--
	r.sharing.through = at.Index
	if lookups == nil || r.tenure == nil {
		return
	}
	m := consensus.Message{Range: r.state.Desc.ID, Kind: consensus.Aside, From: r.self, Term: at.Term}
	m.SetAside(at.Index, lookups)
	for _, member := range r.state.Desc.Replicas {
		if l := r.store.links.find(member.Node); l != nil && !l.out.congested() {
			m.To = member.ID
			l.enqueue(&m, r.state.Desc.System())
		}
	}
}

func (r *localReplica) receiveLookups(m *consensus.Message) {
	if index, data := m.Aside(); index > r.state.Applied.Index && len(r.sharing.received) < maxSharedLookups {
		r.sharing.received = append(r.sharing.received, sharedLookups{replica.Position{Index: index, Term: m.Term}, data})
	}
}

// takeLookups returns those of the entry just applied, or nil.
func (r *localReplica) takeLookups() (lookups state.Lookups) {
	rest, at := r.sharing.received, r.state.Applied
	for ; len(rest) > 0 && rest[0].position.Index <= at.Index; rest = rest[1:] {
		if rest[0].position == at {
			lookups = rest[0].lookups
		}
		rest[0].lookups = nil // It pins a whole frame.
	}
	if len(rest) == 0 {
		rest = r.sharing.received[:0]
	}
	r.sharing.received = rest
	return lookups
}
