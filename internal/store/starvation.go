package store

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A loop that waits for a core longer than starvedWake has more runnable work than
// longer rounds can save. Its frames wait as long at each goroutine that they pass,
// so it must refuse requests before its peers take it for failed.
const (
	starvedWake = 20 * time.Millisecond
	// One pause, however long, adds only starvedStep.
	starvedStep = 100 * time.Millisecond
	// From busyStarvation the node refuses a share of its requests, which rises to
	// nearly all at maxStarvation. Other leaders' writes are held back only when that
	// has not helped, or one hot range would stop all that share a node with it.
	busyStarvation, strainedStarvation, maxStarvation = 2 * starvedStep, 9 * starvedStep, 10 * starvedStep
	// Below starvedLoad requests a second it is not requests that the CPU goes on.
	starvedLoad = 1000
)

// starvation is how short of CPU a node is. It builds up by the time that work has
// waited, and wears off as the rounds go by. Only the loop changes it.
type starvation struct{ waited atomic.Int64 }

func (v *starvation) level() time.Duration { return time.Duration(v.waited.Load()) }

func (v *starvation) add(d time.Duration) {
	v.waited.Store(int64(min(max(v.level()+d, 0), maxStarvation)))
}

// sheds reports whether to refuse a user's request.
func (v *starvation) sheds() bool {
	excess := v.level() - busyStarvation
	return excess > 0 && rand.N(maxStarvation-busyStarvation+starvedStep/2) < excess
}

// endRound follows a round that ended late by so much.
func (s *Store) endRound(late time.Duration) {
	s.pulse.round = nextRound(s.pulse.round, late)
	if late > starvedWake && s.loaded() {
		s.starvation.add(min(late, starvedStep))
	} else {
		s.starvation.add(-s.pulse.round)
	}
}

// noteLag runs on each beat. With more threads than cores the loop can wake on time
// while its frames or its applier wait. Starvation settles where they do so for
// about 70 and 140 ms. Rounds that have grown tell that from a slow network or disk,
// which refusing reads would not help.
func (s *Store) noteLag() {
	if s.pulse.round > 2*minRound && s.loaded() {
		lag := max(s.self.lag.latest, s.applier.wait(s.now.Mono)/2)
		s.starvation.add(min(3*lag/2, 3*starvedStep))
	}
}

func (s *Store) loaded() bool { return s.self.work.rate >= starvedLoad }
