package store

import (
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

// lastingGap is longer than any failover that goes well.
const lastingGap = 3 * time.Second

// Gaps sums up the replicas in one key space that know of no valid lease. Each of
// a range's replicas judges for itself, and one that is cut off or far behind may
// be wrong.
type Gaps struct {
	Ranges int
	Oldest time.Duration
}

// gap is one replica's record of a time without a lease. No decision depends on it.
type gap struct {
	// since is zero while the range has a lease.
	since clock.Mono
	// timed means that the replica has seen a lease, and so sees each gap's start.
	timed bool
	// listed means that it is in Store.gaps.
	listed bool
}

// leased reports whether the range is served, as far as the replica can tell.
func (r *localReplica) leased() bool {
	if r.tenure != nil {
		return r.door.grant.Load().valid(r.store.now)
	}
	held := r.state.Lease
	return r.keeping.reason == keeper.Learning || r.keeping.reason == keeper.CatchingUp && r.store.node(r.leader().Node).Condition >= health.Healthy ||
		r.keeping.reason == keeper.Following && held.Held() && held.Term == r.group.Standing().Term
}

// watchGap opens or closes the replica's gap.
func (r *localReplica) watchGap() {
	s, g := r.store, &r.gap
	switch leased := r.leased(); {
	case leased:
		r.closeGap()
	case g.since == 0:
		g.since = s.now.Mono
		// Clients have been waiting since the holder fell quiet, not since we noticed.
		if held := r.state.Lease; g.timed && held.Held() && held.Holder.Replica != r.self {
			if quiet := s.node(r.member(held.Holder.Replica).Node).Quiet; quiet >= redirectQuiet {
				g.since = g.since.Add(-min(quiet, 2*health.Silence))
			}
		}
		if !g.listed {
			g.listed, s.gaps.next = true, append(s.gaps.next, r)
		}
	}
}

// closeGap notes that the range has a lease. Only its holder times the gap.
func (r *localReplica) closeGap() {
	s, g := r.store, &r.gap
	if g.since != 0 && g.timed && r.tenure != nil {
		histograms := &s.timings.Recoveries
		if r.handedOver(g.since) {
			histograms = &s.timings.Handovers
		}
		histograms[r.state.Desc.Space].Add(s.now.Mono.Sub(g.since), 1)
	}
	g.since, g.timed = 0, true
}

// handedOver reports whether the lease was acquired after the given time, from a
// holder that had released it.
func (r *localReplica) handedOver(after clock.Mono) bool {
	n, now := len(r.history), r.store.now
	return n >= 2 && r.history[n-2].Released && now.Wall.Sub(r.history[n-1].At) <= now.Mono.Sub(after)+health.Beat
}

// gapsPerBeat bounds the cost of counting. It is highest when no range has a lease,
// and the loop has least to spare.
const gapsPerBeat = 1024

// gapCount goes round the replicas that have gaps.
type gapCount struct {
	// left has yet to be visited in this round, and next waits for the one after.
	left, next []*localReplica
	// sums is of this round so far, and whole of the last that ended.
	sums, whole [2]Gaps
}

// sumGaps also closes those that ended without a word to the keeper.
func (s *Store) sumGaps() [2]Gaps {
	c := &s.gaps
	if len(c.left) == 0 {
		c.left, c.next, c.sums = c.next, nil, [2]Gaps{}
	}
	turn := c.left[:min(len(c.left), gapsPerBeat)]
	for _, r := range turn {
		g := &r.gap
		if !r.closed {
			r.watchGap()
		}
		if g.listed = !r.closed && g.since != 0; g.listed {
			sum := &c.sums[r.state.Desc.Space]
			sum.Ranges, sum.Oldest = sum.Ranges+1, max(sum.Oldest, s.now.Mono.Sub(g.since))
			c.next = append(c.next, r)
		}
	}
	if c.left = c.left[len(turn):]; len(c.left) == 0 {
		c.whole = c.sums
	}
	s.logGaps(c.whole)
	return c.whole
}

// logGaps speaks once for all ranges, when a gap has lasted and when none has.
func (s *Store) logGaps(now [2]Gaps) {
	lasting := func(sums [2]Gaps) bool { return max(sums[0].Oldest, sums[1].Oldest) >= lastingGap }
	switch before := s.board.status.Load(); {
	case before == nil || s.self.stopped || lasting(before.Gaps) == lasting(now):
	case lasting(now):
		s.cfg.Logger.Warn("this node has known of no lease for some ranges for too long", "for", lastingGap,
			"user", now[api.Space_SPACE_USER].Ranges, "system", now[api.Space_SPACE_SYSTEM].Ranges)
	default:
		s.cfg.Logger.Info("those ranges have leases again")
	}
}
