package monitor

import (
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// PublishStatus runs on each tick.
func (s *Service) PublishStatus() {
	me, now := &s.peers.Self, s.loop.Now.Mono
	cluster := s.peers.PublishTime()

	status := &stats.Status{
		Vetted: me.Vetted, CaughtUp: me.Vetted && s.applier.Backlog() < admission.BusyBacklog,
		WriteFailure: s.loop.Engine.WriteFailure(),
		Draining:     me.Draining, DiskFull: me.DiskFull, Degraded: me.Slow(), Tail: me.Probe.Tail(),
		Clogged: me.Clogging.Degraded(now), ClockAstray: me.Time.Astray, ClockOffset: s.loop.Now.Wall.Sub(cluster),
		Replicas: s.replicas.Count(), Leases: me.Leases, Load: me.Load.Rate, Capacity: s.peers.Planner.Capacity(), Parked: s.replicas.Parking.Parked,
		ApplyBacklog: s.applier.Backlog(),
		Peers:        make([]stats.PeerStatus, 0, len(s.peers.Links)), Counters: s.loop.Counters, Driver: s.loop.Driver.Counts(), Gaps: s.replicas.SumGaps(),
	}
	status.Reads, status.Overloads = s.server.Counts.ReadsFinished.Load(), s.loop.Admission.Refusals()
	status.Delays, status.Refusals = s.loop.Admission.Delays(), s.loop.Admission.RefusalsByReason()
	status.DiskSlow, status.Overloaded = me.Slow() && me.Disk.Slow(), me.Slow() && s.loop.ShortOfCPU()
	s.loop.Admission.LogSlowRequests(s.loop.Logger, now)
	s.lifecycle.Describe(status)
	s.repairer.Describe(status)
	status.Version = s.loop.Version.Active()
	status.Waiting = s.replicas.AwaitingProof()
	status.HeldReads = s.server.ClockPeers.Total.Load()
	status.LogBytes, _ = s.loop.Log.Size()
	heard := false
	for _, l := range s.peers.Links {
		remote := stats.PeerStatus{
			Node: l.Node, Healthy: l.Condition() != health.Silent, Fit: l.Condition() == health.Fit,
			RoundTrip: l.RoundTrip, Edition: l.Latest.Edition,
		}
		if wall, ok := l.Wall(now); ok {
			remote.ClockOffset = wall.Sub(s.loop.Now.Wall)
		}
		status.Peers = append(status.Peers, remote)
		status.CaughtUp = status.CaughtUp && (!remote.Healthy || l.Latest.Flags&health.Behind == 0)
		heard = heard || remote.Healthy
	}

	status.MissingWitnesses = s.peers.MissingWitnesses()
	switch {
	case me.Stopped:
		status.NotReady = loop.ErrStopped.Error()
	case me.AmongCopies:
		status.NotReady, status.AmongCopies = peer.OnlyCopies(s.loop.Node), true
	case !me.Vetted && s.loop.Copied:
		status.NotReady = "the data directory is a copy, and not every peer has confirmed that it is current"
	case !me.Vetted:
		status.NotReady = "asking peers whether the data directory is current"
	case me.Condition == health.Silent:
		status.NotReady = "the disk makes no progress"
	case !heard && s.replicas.Count() > 0:
		status.NotReady = "no peer is heard"
	case !s.replicas.HearsSomeMajority():
		status.NotReady = stats.NoMajority
	}
	if status.Unable = status.NotReady != ""; !status.Unable && me.Draining {
		status.NotReady = "the node is draining"
	} else if !status.Unable && me.Clogging.Retired.Load() {
		status.NotReady = stats.CloggedLinks
	}
	status.CaughtUp = status.CaughtUp && me.Condition != health.Silent && (heard || s.replicas.Count() == 0)
	s.peers.Published.Unable.Store(status.Unable)
	s.status.Store(status)
}

// Status returns the latest. It must not be changed.
func (s *Service) Status() stats.Status { return *s.status.Load() }

// Timings returns figures that keep changing.
func (s *Service) Timings() *stats.Timings { return &s.loop.Timings }

// Traffic estimates what this node has lately been asked of a range.
func (s *Service) Traffic(id ranges.ID) measure.Traffic {
	return s.loop.Timings.Requests.Traffic(id, s.loop.Clock.Now().Mono)
}
