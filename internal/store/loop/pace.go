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

	// A node with few writes saves up the rounds that it has not needed, up to savedRounds of them. It spends
	// them on rounds as short as shortestRound, since a write's steps come in bursts with little to gather between.
	savedRounds, shortestRound = 6, time.Millisecond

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
	// Cut is how much shorter than Round the next round is. The time since spentUntil has been saved up.
	Cut        time.Duration
	spentUntil clock.Mono
	// SyncOwed means that this tick's sync has not started, and OwedFrom is when the first tick that waits for it was due.
	SyncOwed bool
	OwedFrom clock.Mono
	// FramesAt is when this tick's frames go out, or zero once they have.
	FramesAt clock.Mono
	// SyncedAt is when the latest sync started, and SyncTook how long the last one took.
	SyncedAt clock.Mono
	SyncTook time.Duration
}

// PlanRound follows the end of a round, and returns the length of the next. On average there is never more than one in each Round.
func (p *Pulse) PlanRound(now clock.Mono) time.Duration {
	p.spentUntil = min(max(p.spentUntil, now.Add(-savedRounds*MinRound)), now)
	// Time that a node has lost in waiting for a core is no saving.
	if p.Cut = 0; p.Round == MinRound && now.Sub(p.spentUntil) >= MinRound {
		p.Cut = MinRound - shortestRound
	}
	// Every round of a busy node ends a little late. The extra charge keeps that from adding up.
	p.spentUntil = p.spentUntil.Add(p.Round + shortestRound)
	return p.Round - p.Cut
}

// ShortOfCPU reports whether the rounds have had to grow.
func (l *Loop) ShortOfCPU() bool { return l.Pulse.Round > 2*MinRound }
