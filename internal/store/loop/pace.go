package loop

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// A round is how long a busy node lets work gather. Waking up, syncing and sending a
// frame each cost more than the work of a request, so it does each once a round.
const (
	// A write waits for up to three rounds, out of a budget of 15 ms.
	MinRound = 3 * time.Millisecond
	// A node that is short of CPU gives up that budget before it gives up requests.
	MaxRound = 15 * time.Millisecond

	// A timer that fires later than this shows that the loop waited for a core.
	lateWake = 1500 * time.Microsecond
	// The round settles where one wake in five is late, which a garbage collection
	// alone does not reach.
	RoundGrowth, roundDecay = 200 * time.Microsecond, 50 * time.Microsecond
)

// NextRound returns the length of the round after one that ended late by so much.
func NextRound(round, late time.Duration) time.Duration {
	if late > lateWake {
		return min(round+RoundGrowth, MaxRound)
	}
	return max(round-roundDecay, MinRound)
}

// Pulse times what a node does whether or not anybody asks: one sync, and then
// one frame to each peer, on every tick.
type Pulse struct {
	Next  clock.Mono
	Round time.Duration
	// SyncOwed means that this tick's sync has not started.
	SyncOwed bool
	// FramesAt is when this tick's frames go out, or zero once they have.
	FramesAt clock.Mono
	// SyncedAt is when the latest sync started, and SyncTook how long the last one took.
	SyncedAt clock.Mono
	SyncTook time.Duration
}

// ShortOfCPU reports whether the rounds have had to grow.
func (l *Loop) ShortOfCPU() bool { return l.Pulse.Round > 2*MinRound }
