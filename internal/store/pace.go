package store

import "time"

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
