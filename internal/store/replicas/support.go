package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
	"tallybrook.example/leasekeeper/internal/rules/support"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// streakOf returns the member's latest streak, or nil if a leader may not count it.
func (r *Leadership) streakOf(member ranges.Replica) *support.Streak {
	if l := r.set.Peers.Link(member.Node); l != nil && !r.takeover.namedBy(member.Node) {
		return l.Streak
	}
	return nil
}

// supportersThrough returns the range's present streaks that were learned of by the given epoch.
func (r *Leadership) supportersThrough(epoch support.Epoch) *peer.Supporters {
	v := peer.NewSupporters(r.Self, r.Doubts())
	for _, member := range r.State.Desc.Replicas {
		if streak := r.streakOf(member); streak != nil && streak.Epoch <= epoch {
			v.Add(member.ID, r.set.Peers.Link(member.Node))
		}
	}
	return v
}

// supportedThrough reports whether supportersThrough would be a majority now.
func (r *Leadership) supportedThrough(epoch support.Epoch) bool {
	return r.Doubts().Quorum(r.State.Desc, func(member ranges.Replica) bool {
		streak := r.streakOf(member)
		return member.ID == r.Self || streak != nil && streak.Epoch <= epoch && streak.Counts(r.set.Loop.Now, stamp.Stamp{})
	})
}

// recount follows a change in which streaks a leader may count, or in what they are worth.
func (r *Replica) recount() {
	if t := r.leadership; t != nil && t.supporters != nil {
		t.supporters = t.supportersThrough(t.provenIn)
		t.PublishGrant()
	}
}

// uncounted reports whether a holder has a streak that it can count only by
// proposing another entry.
func (r *Leadership) uncounted() bool {
	return r.proposedIn < r.set.Peers.Epoch && slices.ContainsFunc(r.State.Desc.Replicas, func(member ranges.Replica) bool {
		streak := r.streakOf(member)
		return streak != nil && streak.Epoch > r.proposedIn
	})
}

// needsNewStreak reports whether a holder must propose that entry now, and not leave it to the
// range's next write or renewal. Streaks begin when a node returns, and when nodes are so short of
// CPU that promises lapse. Both are bad times to renew every lease, so a user range waits if it can.
func (r *Leadership) needsNewStreak() bool {
	switch {
	case !r.uncounted():
		return false
	case r.State.Desc.System():
		return true
	case r.supportedThrough(r.proposedIn):
		return false
	default:
		// While one such entry is on its way, a second must be sure to help.
		return r.proposedIn == r.provenIn || r.supportedThrough(r.set.Peers.Epoch)
	}
}
