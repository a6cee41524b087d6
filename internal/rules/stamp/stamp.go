// Package stamp tells a process what time it is by another machine's clock.
//
// A machine that is frozen with both clocks stopped cannot know how long it slept, but
// any machine that kept running can. That machine notes its own time, and the process
// then reads its clock: the pair is a sample. A stamp is a sample's reading plus the time
// that has since passed on the other machine. The other machine's time was noted first,
// so a stamp is never behind what the process's clock would say had it never stopped.
//
// A stamp therefore bounds the true age of anything that the process did after the
// reading, and says nothing about what it did before. The two clocks need not agree.
package stamp

import (
	"iter"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

const (
	// Life is how long a sample may be used. It bounds what drift can add up to.
	Life = 5 * time.Second
	// drift is the one part by which a stamp is put ahead, in case the other machine's
	// clock runs slow. That is 10 ms over a sample's life.
	drift = 500

	// Every is how often a sample is worth taking. It is a little under a tick, so that
	// each tick's frame gives one.
	Every = 80 * time.Millisecond
	// ripe is the age from which a sample is older than every promise that still counts.
	// A younger one may be newer than them all, and its stamp would then be wasted.
	ripe = 500 * time.Millisecond
	// kept samples span nearly twice that.
	kept = 12

	// lag is how far a wall clock may be behind a caller's with no suspicion. A freeze that is
	// shorter leaves no time for a successor to be elected, and then to acknowledge a write.
	lag = health.ShortTimeout
)

// SuggestsFreeze reports whether a caller's wall clock is so far ahead of this machine's that this one
// may have been frozen. Its neighbours may have been too, so none of their clocks may stand in for the
// caller's. This can only make a read wait, and so no answer rests on the two clocks agreeing.
func SuggestsFreeze(callers, own clock.Wall) bool { return callers > own.Add(lag) }

// Stamp places an instant on a process's monotonic clock. The zero Stamp is no stamp.
type Stamp struct {
	// Sampled is what the clock read when it was sampled.
	Sampled clock.Mono
	// Elapsed is at least the time from that reading to the instant.
	Elapsed time.Duration
	// Local means that it may have been made on the process's own machine, and so would not show
	// that the whole machine has been frozen.
	Local bool
}

// Valid reports whether s is a stamp whose sample has not expired.
func (s Stamp) Valid() bool {
	return s.Sampled > 0 && s.Sampled < clock.Never.Add(-Life) && s.Elapsed >= 0 && s.Elapsed <= Life
}

// Estimate returns the latest that the clock could read at the instant, had it never stopped.
func (s Stamp) Estimate() clock.Mono { return s.Sampled.Add(s.Elapsed) }

// Later returns the later of the stamp and the process's own reading, now.
func (s Stamp) Later(now clock.Time) clock.Time {
	now.Mono = max(now.Mono, s.Estimate())
	return now
}

type sample struct {
	reading clock.Mono
	// before is the other machine's time at some moment before the reading.
	before clock.Time
}

// stamp believes whichever of the other machine's clocks has run further, so that it
// stays right if one of them has stopped or been stepped back.
func (s sample) stamp(now clock.Time) Stamp {
	elapsed := min(max(now.Mono.Sub(s.before.Mono), now.Wall.Sub(s.before.Wall)), 2*Life)
	return Stamp{Sampled: s.reading, Elapsed: elapsed + elapsed/drift}
}

// Samples holds the latest samples of one process's clock against one other process's.
// When either restarts, the caller must begin again with the zero Samples.
type Samples struct {
	ring [kept]sample
	// next is the place of the oldest.
	next int
}

// Due reports whether another sample is wanted, at the other machine's time now.
func (s *Samples) Due(now clock.Mono) bool {
	latest := s.ring[(s.next+kept-1)%kept]
	return latest.reading == 0 || now.Sub(latest.before.Mono) >= Every
}

// Add takes a reading that was made after the other machine's clocks showed before.
func (s *Samples) Add(before clock.Time, reading clock.Mono) {
	s.ring[s.next], s.next = sample{reading, before}, (s.next+1)%kept
}

// All yields a stamp of the other machine's time now from each sample that has not
// expired, oldest first. Each is right by itself.
func (s *Samples) All(now clock.Time) iter.Seq[Stamp] {
	return func(yield func(Stamp) bool) {
		for i := range kept {
			if st := s.ring[(s.next+i)%kept].stamp(now); st.Valid() && !yield(st) {
				return
			}
		}
	}
}

// Best returns the stamp that is the likeliest to count, or the zero Stamp. Among ripe
// samples that is the one which is least ahead, since a sample that waited in a queue
// is ahead by that wait.
func (s *Samples) Best(now clock.Time) (best Stamp) {
	for st := range s.All(now) {
		if !best.Valid() || st.Elapsed >= ripe && st.Estimate() <= best.Estimate() {
			best = st
		}
	}
	return best
}
