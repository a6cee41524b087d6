package replicas

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// couldTakeOver is what a holder cannot see of a follower that keeps up with it.
func (r *handover) couldTakeOver() bool { return r.HearsQuorum() && !r.Damaged() }

// repeatDecline answers the leader's appends for as long as a follower that has refused a move would refuse another.
// Each move that fails stops the range for about half a second.
func (r *handover) repeatDecline(m *consensus.Message) {
	s := r.set
	if r.declineAt == 0 || m.Kind != consensus.Append || s.Loop.Now.Mono < r.declineAt {
		return
	}
	if r.declineAt = 0; !r.couldTakeOver() {
		r.declineAt = s.Loop.Now.Mono.Add(keeper.TimingOf(r.State.Desc).Piggyback())
		r.notify(m.From, consensus.Decline)
	}
}

// takeDecline passes the follower over for the length of a lease. A renewal gives it the occasion to decline again before then.
func (r *Leadership) takeDecline(m *consensus.Message) {
	if r.declinedUntil == nil {
		r.declinedUntil = map[ranges.ReplicaID]clock.Mono{}
	}
	r.declinedUntil[m.From] = r.set.Loop.Now.Mono.Add(keeper.TimingOf(r.State.Desc).Lease)
	if r.Phase == keeper.Moving {
		r.Poke()
	}
}
