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
	*Replica
	// Takeover is zero while the range has a lease.
	measure.Takeover
	// timed means that the replica has seen a lease, and so sees each gap's start.
	timed bool
}

// leased reports whether the range is served, as far as the replica can tell.
func (r *gap) leased() bool {
	if r.leadership != nil {
		return r.Serving()
	}
	held := r.State.Lease
	return r.keeping.reason == keeper.Learning || r.keeping.reason == keeper.CatchingUp && r.set.Peers.ConditionOf(r.Leader().Node) >= health.Healthy ||
		r.keeping.reason == keeper.Following && held.Held() && held.Term == r.Group.Standing().Term
}

// watchGap opens or closes the replica's gap.
func (r *gap) watchGap() {
	s := r.set
	switch leased := r.leased(); {
	case leased:
		r.closeGap()
	case r.Began == 0:
		r.Began = s.Loop.Now.Mono
		// Clients have been waiting since the holder fell quiet, not since we noticed.
		if held := r.State.Lease; r.timed && held.Held() && held.Holder.Replica != r.Self {
			if l := s.Peers.Link(r.Member(held.Holder.Replica).Node); l != nil && l.Quiet(r.Began) >= peer.RedirectQuiet {
				r.Began = max(l.Heard(), r.Began.Add(-2*health.Silence), s.Peers.Self.StartedAt)
			}
		}
		r.Finish(measure.Detection, s.Loop.Now.Mono)
		s.rows.SetGap(r.keeping.row, r.Began)
	}
}

// closeGap notes that the range has a lease. Only its holder times the gap.
func (r *gap) closeGap() {
	s := r.set
	if r.Began != 0 && r.timed && r.leadership != nil {
		histograms := &s.Loop.Timings.Recoveries
		if r.handedOver(r.Began) {
			histograms = &s.Loop.Timings.Handovers
		} else if r.Campaigns > 0 {
			r.Finish(measure.CatchUp, s.Loop.Now.Mono)
			r.AddTo(&s.Loop.Timings.TakeoverSteps)
			s.gaps.takeovers.Add(r.Takeover, r.State.Desc.ID, r.keeping.load(), r.parking.longestParked())
		}
		histograms[r.State.Desc.Space].Add(s.Loop.Now.Mono.Sub(r.Began), 1)
	}
	if r.Began != 0 {
		r.Takeover = measure.Takeover{}
		s.rows.SetGap(r.keeping.row, 0)
	}
	r.timed = true
}

// handedOver reports whether the lease was acquired after the given time, from a
// holder that had released it.
func (r *gap) handedOver(after clock.Mono) bool {
	h, now := &r.history, r.set.Loop.Now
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
		if left > 0 && row > c.asked && s.rows.Stance(row) != rows.Stranded && s.rows.Stance(row) != rows.Queued {
			r := s.rows.Owner(row)
			left, c.asked = left-1, row
			if r.gap.watchGap(); r.gap.Began == 0 {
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
