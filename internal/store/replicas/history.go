package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	historyLength = 8
	CauseSplit    = "the range was split off"
)

// history is a replica's latest lease changes since its process started, oldest first.
type history []stats.LeaseChange

// record notes the change that has just made the applied lease.
func (r *Replica) record() {
	now := r.State.Lease
	change := stats.LeaseChange{
		At: r.Set.Loop.Now.Wall, Sequence: now.Sequence, Holder: r.Member(now.Holder.Replica).Node,
		Released: now.Released, Target: r.Member(now.Target).Node,
	}
	if now.Holder == (lease.Holder{Replica: r.Self, Process: r.Set.Loop.Process}) {
		change.Cause = r.Cause
	}
	if len(r.history) == historyLength {
		r.history = slices.Delete(r.history, 0, 1)
	}
	r.history = append(r.history, change)
}

// acquisitionCause says why the leader may replace the applied lease.
func (r *Replica) acquisitionCause(old lease.Lease) string {
	switch {
	case len(r.history) == 0 && r.Cause == CauseSplit:
		return CauseSplit
	case old.Holder.Replica == 0:
		return "the range had never had a lease"
	case old.Released && old.Target == r.Self:
		return "the last holder handed it over"
	case old.Released:
		return "the last holder released it for a replica that did not take over"
	case old.Holder.Replica == r.Self:
		return "this node restarted or was elected again"
	case r.Yielded:
		return "the last holder answered that it had given up"
	default:
		return "a majority had stopped vouching for the last holder"
	}
}
