package store

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/health"
)

// A node that is short of CPU must refuse requests before its peers take it for failed.
// Its loop may by then be unable to say so, so the loop says the opposite: each round
// in which it keeps up lets requests in for a little longer.
const (
	// A round that ends starvedRound late had more work than longer rounds can save.
	starvedRound = 20 * time.Millisecond
	// With more threads than cores the loop can be on time while its frames or its
	// applier wait this long.
	starvedFrames, starvedApplier = 150 * time.Millisecond, 300 * time.Millisecond

	// Requests are let in for firstGrace after the next round is due, which outlasts a
	// garbage collection. Within graceMemory of a refusal they get only laterGrace.
	firstGrace, laterGrace = 100 * time.Millisecond, 30 * time.Millisecond
	graceMemory            = time.Second
	// A starved node still takes trickle requests a round. So few are not what its CPU goes on.
	trickle = 64

	// Other leaders' writes are held back only when refusing has not helped for
	// strainedAfter, or one hot range would stop all that share a node with it.
	strainedAfter = 500 * time.Millisecond
)

// starvation decides whether a node has the CPU for a user's request.
type starvation struct {
	// from is when the node is starved unless its loop keeps up. It is zero until
	// Run has ended a round.
	from atomic.Int64
	// asked counts this round's requests since then.
	asked atomic.Int64
	// refusedAt is the end of the last round that refused one. It is the loop's.
	refusedAt clock.Mono
}

// sheds reports whether to refuse a request. It is safe from any goroutine.
func (v *starvation) sheds(now clock.Mono) bool {
	return v.lasted(now) > 0 && v.asked.Add(1) > trickle
}

func (v *starvation) lasted(now clock.Mono) time.Duration {
	if from := clock.Mono(v.from.Load()); from != 0 {
		return max(now.Sub(from), 0)
	}
	return 0
}

// endRound follows each round, whether or not the node kept up in it.
func (v *starvation) endRound(now clock.Mono) {
	if v.asked.Swap(0) > trickle {
		v.refusedAt = now
	}
}

// putOff follows a round in which the node kept up. The next is due to end within next.
func (v *starvation) putOff(now clock.Mono, next time.Duration) {
	grace := firstGrace
	if v.refusedWithin(graceMemory, now) {
		grace = laterGrace
	}
	v.from.Store(int64(now.Add(next + grace)))
}

func (v *starvation) refusedWithin(d time.Duration, now clock.Mono) bool {
	return v.refusedAt != 0 && now.Sub(v.refusedAt) < d
}

func (v *starvation) strain(now clock.Mono) health.Strain {
	switch {
	case !v.refusedWithin(2*health.Beat, now):
		return health.AtEase
	case v.lasted(now) > strainedAfter:
		return health.Strained
	default:
		return health.Busy
	}
}

// endRound follows a round that ended late by so much. The next begins within idle.
func (s *Store) endRound(late, idle time.Duration) {
	now := s.cfg.Clock.Now().Mono
	s.pulse.round = nextRound(s.pulse.round, late)
	s.starvation.endRound(now)
	// Rounds that have grown tell a queue for the CPU from a slow network or disk,
	// which refusing reads would not help.
	queued := s.pulse.round > 2*minRound && (s.self.lag.latest > starvedFrames || s.applier.wait(now) > starvedApplier)
	if late <= starvedRound && !queued {
		s.starvation.putOff(now, idle+s.pulse.round)
	}
}
