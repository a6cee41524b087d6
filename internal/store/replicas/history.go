package replicas

import (
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	historyLength = 8
	causeSplit    = "the range was split off"
)

// history is a replica's latest lease changes since its process started.
type history struct {
	*Replica
	// cause explains the next change of lease, if this node is behind it.
	cause string
	// count is how many there have been. The next replaces the oldest in ring.
	count int
	ring  [historyLength]stats.LeaseChange
}

// before returns the change that n others have followed.
func (h *history) before(n int) *stats.LeaseChange { return &h.ring[(h.count-1-n)%historyLength] }

// all returns them oldest first.
func (h *history) all() (changes []stats.LeaseChange) {
	for n := min(h.count, historyLength) - 1; n >= 0; n-- {
		changes = append(changes, *h.before(n))
	}
	return changes
}

// NoteSplitOff says that the replica is of the right half of a split that has just applied.
func (r *Replica) NoteSplitOff() { r.history.cause = causeSplit }

// record notes a change that has just applied.
func (r *history) record(now lease.Lease) {
	change := stats.LeaseChange{
		At: r.set.Loop.Now.Wall, Sequence: now.Sequence, Holder: r.Member(now.Holder.Replica).Node,
		Released: now.Released, Target: r.Member(now.Target).Node,
	}
	if now.Holder == (lease.Holder{Replica: r.Self, Process: r.set.Loop.Process}) {
		change.Cause = r.cause
	}
	r.count++
	*r.before(0) = change
}

// acquisitionCause says why the leader may replace the applied lease.
func (r *history) acquisitionCause(old lease.Lease) string {
	switch {
	case r.count == 0 && r.cause == causeSplit:
		return causeSplit
	case old.Holder.Replica == 0:
		return "the range had never had a lease"
	case old.Released && old.Target == r.Self, r.handover.invited():
		return "the last holder handed it over"
	case old.Released:
		return "the last holder released it for a replica that did not take over"
	case old.Holder.Replica == r.Self:
		return "this node restarted or was elected again"
	case r.takeover.yielded:
		return "the last holder answered that it had given up"
	default:
		return "a majority had stopped vouching for the last holder"
	}
}
