package replicas

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// stragglerTimeout is how long a new leader gives its followers to take an entry. It is less than the
// time after which a leader that commits nothing is replaced.
const stragglerTimeout = 2 * peer.FollowerCheck

// holdup is what a replica found when it last led and could commit nothing. A voter may give its vote and
// still take no entries, as when it needs a snapshot and its disk is full. If the range cannot do without
// that voter until others are proved, an operator must be told, and must be able to end the wait.
type holdup struct {
	// applied is the last entry that the replica had applied. The holdup is over once it applies another.
	applied uint64
	// stragglers are the followers that had acknowledged nothing.
	stragglers []ranges.ReplicaID
}

// noteStragglers runs on each of a leader's checks of its followers.
func (r *Followers) noteStragglers() {
	if r.State.Applied.Term == r.Group.Standing().Term || r.set.Loop.Now.Mono.Sub(r.election.since) < stragglerTimeout {
		return
	}
	r.holdup = holdup{applied: r.State.Applied.Index}
	for _, f := range r.FollowerStates() {
		if !f.Replicating {
			r.holdup.stragglers = append(r.holdup.stragglers, f.Replica)
		}
	}
}

// stragglers outlast the term of leadership in which they were found, since only a later election can count a confirmed disk.
func (r *proving) stragglers() []ranges.ReplicaID {
	if r.holdup.applied != r.State.Applied.Index {
		return nil
	}
	return r.holdup.stragglers
}
