package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/rows"
)

// PeersChanged implements peer.Replicas. A peer shares a third or more of the node's ranges, and its
// change means nothing to most of those. So the columns and cohorts say which replicas must hear of it.
func (s *Set) PeersChanged(changes []peer.Change) {
	var turned, lost, others []ranges.NodeID
	now := s.Loop.Now.Mono
	wake := now
	if s.Peers.AwaitsPings() {
		wake = now.Add(peer.PingTime)
	}
	for _, c := range changes {
		if c.Turned {
			turned = append(turned, c.Node)
		}
		if c.Returned || s.Peers.Reaches(c.Node) {
			others = append(others, c.Node)
		} else {
			lost = append(lost, c.Node)
		}
	}
	// Until each lease has been renewed, the streaks that some count may be fewer than the peers that are heard.
	allCounted := now >= s.schedule.streakAt.Add(keeper.LongestLease)
	levels := s.rows.Cohorts(func(c *rows.Cohort) bool { return c.HasAny(turned) })
	holders := s.rows.Cohorts(func(c *rows.Cohort) bool {
		return c.HasAny(others) || c.HasAny(lost) && (!allCounted || !c.Desc.Majority(s.Peers.Hears))
	})
	for r := range prefetched(s.rows.Where(func(row rows.Row, stance rows.Stance, leader ranges.NodeID) bool {
		switch stance {
		case rows.Holding:
			return holders.Has(row)
		case rows.Queued:
			return false
		case rows.Following:
			if slices.Contains(turned, leader) {
				s.rows.Hasten(row, rows.Unsettled, now)
			}
			return false
		case rows.Stranded:
			// The leaders of a node that has returned are about to write to it, which is news enough.
			if levels.Has(row) {
				s.rows.Hasten(row, rows.Stranded, wake)
			}
			return false
		default:
			return leader == s.Loop.Node || leader == rows.NoLeader || slices.Contains(turned, leader)
		}
	})) {
		r.keeping.hear(changes)
	}
}

// catchUpOnNews begins a follower's review, with what hear would have done if PeersChanged had not left it to that.
func (r *keeping) catchUpOnNews() {
	switch {
	case r.stance() == rows.Stranded:
		r.fetching.levelled = nil
	case r.reason == keeper.Following:
		r.election.forgetCandidate(r.Leader().Node)
	}
}
