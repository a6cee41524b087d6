package repair

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/store/loop"
)

// The usual length of a sync follows the latest by one part in quietMemory on each tick. While snapshots
// move it follows far more slowly, or the delay that they cause would soon count as usual.
const quietMemory, movingMemory = 16, 600

// delayGauge measures what the node's queues add to a request.
type delayGauge struct {
	// longestSync is the longest sync of the log in this tick, and usualSync what that is with no snapshots.
	longestSync, usualSync time.Duration
	latest                 atomic.Int64
}

// endTick returns how much longer than usual the tick's longest sync took.
func (g *delayGauge) endTick(moving bool) (excess time.Duration) {
	excess, g.longestSync = g.longestSync-g.usualSync, 0
	if moving && excess > 0 {
		g.usualSync += excess / movingMemory
	} else {
		g.usualSync += excess / quietMemory
	}
	return excess
}

// gaugeDelay runs on each tick.
func (s *Service) gaugeDelay() {
	disk := s.delay.endTick(len(s.snapshots.sending) > 0 || s.lifecycle.ReceivingSnapshots())
	cpu := 2 * (s.loop.Pulse.Round - loop.MinRound) // A write waits for about two rounds.
	s.delay.latest.Store(int64(max(disk, cpu, s.peers.Self.Lag.Latest)))
}

// Delay returns the most that queues for the disk, the CPU or the network have lately added to a request.
// Snapshots are paced by it. Any goroutine may call it.
func (s *Service) Delay() time.Duration { return time.Duration(s.delay.latest.Load()) }
