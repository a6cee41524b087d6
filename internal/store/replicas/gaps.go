package replicas

import (
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/rows"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// lastingGap is longer than any failover that goes well.
const lastingGap = 3 * time.Second

// gap is one replica's record of a time without a lease. No decision depends on it.
type gap struct {
	// Takeover is zero while the range has a lease.
	measure.Takeover
	// timed means that the replica has seen a lease, and so sees each gap's start.
	timed bool
}

// leased reports whether the range is served, as far as the replica can tell.
func (r *Replica) leased() bool {
	if r.LeaderState != nil {
		return r.Serving()
	}
	held := r.State.Lease
	return r.Keeping.Reason == keeper.Learning || r.Keeping.Reason == keeper.CatchingUp && r.Set.Peers.ConditionOf(r.Leader().Node) >= health.Healthy ||
		r.Keeping.Reason == keeper.Following && held.Held() && held.Term == r.Group.Standing().Term
}

// watchGap opens or closes the replica's gap.
func (r *Replica) watchGap() {
	s, g := r.Set, &r.gap
	switch leased := r.leased(); {
	case leased:
		r.closeGap()
	case g.Began == 0:
		g.Began = s.Loop.Now.Mono
		// Clients have been waiting since the holder fell quiet, not since we noticed.
		if held := r.State.Lease; g.timed && held.Held() && held.Holder.Replica != r.Self {
			if l := s.Peers.Link(r.Member(held.Holder.Replica).Node); l != nil && l.Quiet(g.Began) >= peer.RedirectQuiet {
				g.Began = max(l.Heard(), g.Began.Add(-2*health.Silence), s.Peers.Self.StartedAt)
			}
		}
		g.Finish(measure.Detection, s.Loop.Now.Mono)
		s.rows.SetGap(r.Keeping.row, g.Began)
	}
}

// closeGap notes that the range has a lease. Only its holder times the gap.
func (r *Replica) closeGap() {
	s, g := r.Set, &r.gap
	if g.Began != 0 && g.timed && r.LeaderState != nil {
		histograms := &s.Loop.Timings.Recoveries
		if r.handedOver(g.Began) {
			histograms = &s.Loop.Timings.Handovers
		} else if g.Campaigns > 0 {
			g.Finish(measure.CatchUp, s.Loop.Now.Mono)
			g.AddTo(&s.Loop.Timings.TakeoverSteps)
			s.gaps.takeovers.Add(g.Takeover, r.State.Desc.ID, r.load(), r.longestParked())
		}
		histograms[r.State.Desc.Space].Add(s.Loop.Now.Mono.Sub(g.Began), 1)
	}
	if g.Began != 0 {
		g.Takeover = measure.Takeover{}
		s.rows.SetGap(r.Keeping.row, 0)
	}
	g.timed = true
}

// handedOver reports whether the lease was acquired after the given time, from a
// holder that had released it.
func (r *Replica) handedOver(after clock.Mono) bool {
	h, now := &r.history, r.Set.Loop.Now
	return h.count >= 2 && h.before(1).Released && now.Wall.Sub(h.before(0).At) <= now.Mono.Sub(after)+health.Tick
}

// GapsPerTick bounds the replicas that are asked whether their gaps have ended without a word to the keeper.
// Most are there to ask when no range has a lease, and the loop has least to spare.
const GapsPerTick = 256

// gapCount goes round the replicas that have gaps.
type gapCount struct {
	// asked is the last row to have been asked, or zero at the end of a round.
	asked rows.Row
	sums  [2]stats.Gaps
	// takeovers have yet to be logged.
	takeovers measure.Takeovers
}

// SumGaps runs on each tick.
func (s *Set) SumGaps() (sums [2]stats.Gaps) {
	c, now := &s.gaps, s.Loop.Now.Mono
	c.takeovers.Log(s.Loop.Logger, now)
	left := GapsPerTick
	for row, began := range s.rows.Gaps() {
		if left > 0 && row > c.asked && s.rows.Stance(row) != rows.Stranded {
			r := s.rows.Owner(row)
			left, c.asked = left-1, row
			if r.watchGap(); r.gap.Began == 0 {
				continue
			}
		}
		sum := &sums[s.rows.Cohort(row).Desc.Space]
		sum.Ranges, sum.Oldest = sum.Ranges+1, max(sum.Oldest, now.Sub(began))
	}
	if left > 0 {
		c.asked = 0
	}
	s.logGaps(c.sums, sums)
	c.sums = sums
	return sums
}

// logGaps speaks once for all ranges, when a gap has lasted and when none has.
func (s *Set) logGaps(before, now [2]stats.Gaps) {
	lasting := func(sums [2]stats.Gaps) bool { return max(sums[0].Oldest, sums[1].Oldest) >= lastingGap }
	switch {
	case s.Peers.Self.Stopped || lasting(before) == lasting(now):
	case lasting(now):
		s.Loop.Logger.Warn("this node has known of no lease for some ranges for too long", "for", lastingGap,
			"user", now[api.Space_SPACE_USER].Ranges, "system", now[api.Space_SPACE_SYSTEM].Ranges)
	default:
		s.Loop.Logger.Info("those ranges have leases again")
	}
}
