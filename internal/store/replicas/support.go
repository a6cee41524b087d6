package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/vouch"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// streakOf returns the member's latest streak, or nil if a leader may not count it.
func (r *Replica) streakOf(member ranges.Replica) *vouch.Streak {
	if l := r.Set.Peers.Links.Find(member.Node); l != nil && !r.namedBy(member.Node) {
		return l.Streak
	}
	return nil
}

// vouchersThrough returns the range's present streaks that were learned of by the given epoch.
func (r *Replica) vouchersThrough(epoch vouch.Epoch) *peer.Vouchers {
	v := &peer.Vouchers{Self: r.Self, Doubts: r.Doubts()}
	for _, member := range r.State.Desc.Replicas {
		if streak := r.streakOf(member); streak != nil && streak.Epoch <= epoch {
			v.Add(member.ID, r.Set.Peers.Links.Find(member.Node))
		}
	}
	return v
}

// recount follows a change in which streaks a leader may count, or in what they are worth.
func (r *Replica) recount() {
	if t := r.Tenure; t != nil && t.vouchers != nil {
		t.vouchers = r.vouchersThrough(t.provenIn)
		r.PublishGrant()
	}
}

// uncounted reports whether a holder has a streak that it can count only by
// proposing another entry.
func (r *Replica) uncounted() bool {
	t := r.Tenure
	return t.proposedIn < r.Set.Peers.Epoch && slices.ContainsFunc(r.State.Desc.Replicas, func(member ranges.Replica) bool {
		streak := r.streakOf(member)
		return streak != nil && streak.Epoch > t.proposedIn
	})
}

// needsNewStreak reports whether a holder must propose that entry now. A user range that has a
// majority without the streak waits for its next write or renewal. Otherwise a node's return
// would have every lease renewed at once, just when the catching up needs the CPU.
func (r *Replica) needsNewStreak() bool {
	return r.uncounted() && (r.State.Desc.System() || !r.vouchersThrough(r.Tenure.provenIn).Majority(r.State.Desc, r.Set.Loop.Now))
}
