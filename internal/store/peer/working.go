package peer

import (
	"cmp"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// Clients leave a node that is not Working, well before its peers give up on it.
const (
	workingDisk = 2*health.Beat + health.Beat/2
	// workingPeer is on the scale of health.Peer.Quiet, where the timeout is health.Silence.
	workingPeer = 2 * health.Silence / 3
)

// StalledSync is how long a sync of the log may take before the node acts as if its disk had
// stalled. Clients then leave it, shortly before its peers can time it out.
const StalledSync = 200 * time.Millisecond

// Working reports whether a request that waits here is likely to be answered: the
// loop turns, the disk makes progress, some peer is heard, and the links to them are not clogged.
func (s *Set) Working() bool {
	now := s.loop.Clock.Now().Mono
	return now.Sub(clock.Mono(s.Published.progress.Load())) < workingDisk && s.SyncOverdue(now) < StalledSync &&
		now.Sub(clock.Mono(s.Published.heard.Load())) < workingPeer && !s.Self.Clogging.Retired.Load()
}

// Stalled reports whether a sync of the log has been waiting for as long as peers would.
func (s *Set) Stalled() bool { return s.syncWait(s.loop.Clock.Now().Mono) >= health.Silence }

// Now returns the cluster's time: the median of this node's and its peers' wall clocks.
func (s *Set) Now() clock.Wall {
	return clock.Wall(int64(s.loop.Clock.Now().Mono) + s.Published.clusterAhead.Load())
}

// PublishTime runs on each beat, and returns the cluster's time.
func (s *Set) PublishTime() clock.Wall {
	me, now := &s.Self, s.loop.Now.Mono
	// A node that hears too few peers to check its clock carries their last time forward.
	if me.Time.Known || !me.everKnewTime {
		s.Published.clusterAhead.Store(int64(cmp.Or(me.Time.Median, s.loop.Now.Wall)) - int64(now))
		me.everKnewTime = me.Time.Known
	}
	return clock.Wall(int64(now) + s.Published.clusterAhead.Load())
}
