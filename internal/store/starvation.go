package store

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/health"
)

const (
	starvedRound, starvedFrames, starvedApplier = 20 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond
	starvedGrace, hopeless                      = 100 * time.Millisecond, 500 * time.Millisecond
	trickle                                     = 8
	starvedLoad                                 = 1000
)

// starvation is a gate that the loop shuts after a round in which it was behind.
type starvation struct {
	shut             atomic.Bool
	asked            atomic.Int64
	since, refusedAt clock.Mono
}

func (v *starvation) sheds() bool { return v.shut.Load() && v.asked.Add(1) > trickle }

func (v *starvation) note(behind bool, now clock.Mono) {
	if v.asked.Swap(0) > trickle {
		v.refusedAt = now
	}
	if !behind {
		v.since = 0
	} else if v.since == 0 {
		v.since = now
	}
	v.shut.Store(behind && (now.Sub(v.since) >= starvedGrace || v.refusedWithin(time.Second, now)))
}

func (v *starvation) refusedWithin(d time.Duration, now clock.Mono) bool {
	return v.refusedAt != 0 && now.Sub(v.refusedAt) < d
}

func (v *starvation) strain(now clock.Mono) health.Strain {
	switch {
	case !v.refusedWithin(2*health.Beat, now):
		return health.AtEase
	case v.since != 0 && now.Sub(v.since) > hopeless:
		return health.Strained
	}
	return health.Busy
}

func (s *Store) endRound(late time.Duration) {
	now := s.cfg.Clock.Now().Mono
	s.pulse.round = nextRound(s.pulse.round, late)
	queued := s.pulse.round > 2*minRound && (s.self.lag.latest > starvedFrames || s.applier.wait(now) > starvedApplier)
	s.starvation.note(late > starvedRound || queued, now)
}

func (s *Store) loaded() bool { return s.self.work.rate >= starvedLoad }
