package store

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

const (
	historyLength = 8
	causeSplit    = "the range was split off"
)

// LeaseChange is an acquisition or a release. Renewals are only counted, or they
// would push these out.
type LeaseChange struct {
	// At is when this replica applied it.
	At       clock.Wall
	Sequence lease.Sequence
	Holder   ranges.NodeID
	Released bool
	// Target is the node that a released lease was meant for.
	Target ranges.NodeID
	// Cause is known only on the node that made the change.
	Cause string
}

// history is a replica's latest lease changes since its process started, oldest first.
type history []LeaseChange

// record notes the change that has just made the applied lease.
func (r *localReplica) record() {
	now := r.state.Lease
	change := LeaseChange{
		At: r.store.now.Wall, Sequence: now.Sequence, Holder: r.member(now.Holder.Replica).Node,
		Released: now.Released, Target: r.member(now.Target).Node,
	}
	if now.Holder == (lease.Holder{Replica: r.self, Process: r.store.cfg.Process}) {
		change.Cause = r.cause
	}
	if len(r.history) == historyLength {
		r.history = slices.Delete(r.history, 0, 1)
	}
	r.history = append(r.history, change)
}

// acquisitionCause says why the leader may replace the applied lease.
func (r *localReplica) acquisitionCause() string {
	switch old := r.state.Lease; {
	case len(r.history) == 0 && r.cause == causeSplit:
		return causeSplit
	case old.Holder.Replica == 0:
		return "the range had never had a lease"
	case old.Released && old.Target == r.self:
		return "the last holder handed it over"
	case old.Released:
		return "the last holder released it for a replica that did not take over"
	case old.Holder.Replica == r.self:
		return "this node restarted or was elected again"
	case r.yielded:
		return "the last holder answered that it had given up"
	default:
		return "a majority had stopped vouching for the last holder"
	}
}
