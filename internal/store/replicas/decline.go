package replicas

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// couldTakeOver is what a holder cannot see of a follower that keeps up with it.
func (r *Replica) couldTakeOver() bool { return r.HearsQuorum() && !r.Damaged() }

// repeatDecline answers the leader's appends for as long as a follower that has refused a move would refuse another.
// Each move that fails stops the range for about half a second.
func (r *Replica) repeatDecline(m *consensus.Message) {
	k, s := &r.Keeping, r.Set
	if k.declineAt == 0 || m.Kind != consensus.Append || s.Loop.Now.Mono < k.declineAt {
		return
	}
	if k.declineAt = 0; !r.couldTakeOver() {
		k.declineAt = s.Loop.Now.Mono.Add(keeper.TimingOf(r.State.Desc).Piggyback())
		r.notify(m.From, consensus.Decline)
	}
}

// takeDecline passes the follower over for the length of a lease. A renewal gives it the occasion to decline again before then.
func (r *Replica) takeDecline(m *consensus.Message) {
	t := r.LeaderState
	if t == nil {
		return
	}
	if t.declinedUntil == nil {
		t.declinedUntil = map[ranges.ReplicaID]clock.Mono{}
	}
	t.declinedUntil[m.From] = r.Set.Loop.Now.Mono.Add(keeper.TimingOf(r.State.Desc).Lease)
}
