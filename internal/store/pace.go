package store

import (
	"math/rand/v2"
	"time"
)

// A round is how long a busy node lets work gather. Waking up, syncing and sending a
// frame each cost more than the work of a request, so it does each once a round.
const (
	// A write waits for up to three rounds, out of a budget of 15 ms.
	minRound = 3 * time.Millisecond
	// A node that is short of CPU gives up that budget before it gives up requests.
	maxRound = 15 * time.Millisecond

	// A timer that fires later than this shows that the loop waited for a core.
	lateWake = 1500 * time.Microsecond
	// The round settles where one wake in five is late, which a garbage collection
	// alone does not reach.
	roundGrowth, roundDecay = 200 * time.Microsecond, 50 * time.Microsecond
)

// nextRound returns the length of the round after one that ended late by so much.
func nextRound(round, late time.Duration) time.Duration {
	if late > lateWake {
		return min(round+roundGrowth, maxRound)
	}
	return max(round-roundDecay, minRound)
}

// A node whose loop waits for a core longer than starvedWake has more runnable work
// than longer rounds can save. Its frames wait as long at each goroutine that they
// pass, so it must refuse requests before its peers take it for failed.
const (
	starvedWake = 20 * time.Millisecond
	// Starvation builds up by the time waited, and wears off as the rounds go by.
	// Between these marks the share of requests refused rises from none to nearly all.
	// One pause, however long, does not reach the first.
	starvedStep             = 100 * time.Millisecond
	starvedFrom, starvedMax = 2 * starvedStep, 10 * starvedStep
	// Below starvedLoad requests a second it is not requests that the CPU goes on.
	starvedLoad = 1000
)

// nextStarvation follows a round of the given length that ended late by so much.
func nextStarvation(starved, round, late time.Duration) time.Duration {
	if late > starvedWake {
		return min(starved+min(late, starvedStep), starvedMax)
	}
	return max(starved-round, 0)
}

func (s *Store) starvation() time.Duration { return time.Duration(s.board.starved.Load()) }

// sheds reports whether to refuse a user's request for want of CPU. It is safe from
// any goroutine.
func (s *Store) sheds() bool {
	excess := s.starvation() - starvedFrom
	return excess > 0 && rand.N(starvedMax-starvedFrom+starvedStep/2) < excess
}

// keepPace follows a round that ended late by so much.
func (s *Store) keepPace(late time.Duration) {
	if s.pulse.round = nextRound(s.pulse.round, late); s.self.work.rate < starvedLoad {
		late = 0
	}
	s.board.starved.Store(int64(nextStarvation(s.starvation(), s.pulse.round, late)))
}
