package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
	"tallybrook.example/leasekeeper/internal/rules/support"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// streakOf returns the member's latest streak, or nil if a leader may not count it.
func (r *Replica) streakOf(member ranges.Replica) *support.Streak {
	if l := r.Set.Peers.Link(member.Node); l != nil && !r.namedBy(member.Node) {
		return l.Streak
	}
	return nil
}

// supportersThrough returns the range's present streaks that were learned of by the given epoch.
func (r *Replica) supportersThrough(epoch support.Epoch) *peer.Supporters {
	v := peer.NewSupporters(r.Self, r.Doubts())
	for _, member := range r.State.Desc.Replicas {
		if streak := r.streakOf(member); streak != nil && streak.Epoch <= epoch {
			v.Add(member.ID, r.Set.Peers.Link(member.Node))
		}
	}
	return v
}

// supportedThrough reports whether supportersThrough would be a majority now.
func (r *Replica) supportedThrough(epoch support.Epoch) bool {
	return r.Doubts().Quorum(r.State.Desc, func(member ranges.Replica) bool {
		streak := r.streakOf(member)
		return member.ID == r.Self || streak != nil && streak.Epoch <= epoch && streak.Counts(r.Set.Loop.Now, stamp.Stamp{})
	})
}

// recount follows a change in which streaks a leader may count, or in what they are worth.
func (r *Replica) recount() {
	if t := r.LeaderState; t != nil && t.supporters != nil {
		t.supporters = r.supportersThrough(t.provenIn)
		r.PublishGrant()
	}
}

// uncounted reports whether a holder has a streak that it can count only by
// proposing another entry.
func (r *Replica) uncounted() bool {
	t := r.LeaderState
	return t.proposedIn < r.Set.Peers.Epoch && slices.ContainsFunc(r.State.Desc.Replicas, func(member ranges.Replica) bool {
		streak := r.streakOf(member)
		return streak != nil && streak.Epoch > t.proposedIn
	})
}

// needsNewStreak reports whether a holder must propose that entry now, and not leave it to the
// range's next write or renewal. Streaks begin when a node returns, and when nodes are so short of
// CPU that promises lapse. Both are bad times to renew every lease, so a user range waits if it can.
func (r *Replica) needsNewStreak() bool {
	t := r.LeaderState
	switch {
	case !r.uncounted():
		return false
	case r.State.Desc.System():
		return true
	case r.supportedThrough(t.proposedIn):
		return false
	default:
		// While one such entry is on its way, a second must be sure to help.
		return t.proposedIn == t.provenIn || r.supportedThrough(r.Set.Peers.Epoch)
	}
}
