package store

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/health"
	"tallybrook.example/leasekeeper/internal/keeper"
	"tallybrook.example/leasekeeper/internal/placement"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// Clients leave a node that is not Working, well before its peers give up on it.
const (
	workingDisk = 2*health.Beat + health.Beat/2
	workingPeer = workingDisk + health.Beat
)

// board is where the loop and other goroutines leave figures for each other.
type board struct {
	status    atomic.Pointer[Status]
	placement atomic.Pointer[placement.Table]
	// progress and heard are when the disk last worked, and any peer was last heard.
	progress, heard atomic.Int64
	// clusterAhead is the cluster's time less this process's monotonic clock.
	clusterAhead                atomic.Int64
	readsStarted, readsFinished atomic.Uint64
	attempts, overloads         atomic.Uint64
	changed                     chan struct{}
}

// Status is a node's view of itself, at most a beat old.
type Status struct {
	// NotReady says why the node cannot serve, and is empty if it can.
	NotReady string
	// Vetted means that its peers have not found its disk old. With
	// Config.Copied, it means that all of them have found it current.
	Vetted bool
	// CaughtUp means that no leader finds it behind, and its engine keeps up.
	CaughtUp           bool
	Draining, DiskFull bool
	// DiskSlow and ClockAstray each make the node give its leases away.
	DiskSlow, ClockAstray bool
	// ClockOffset is its wall clock less the cluster's time.
	ClockOffset time.Duration

	Replicas, Leases int
	// Load is in requests a second.
	Load int
	// Parked counts the requests that wait for a range to have a holder.
	Parked          int
	SnapshotsQueued int
	ApplyBacklog    int
	LogBytes        int64

	// Gaps is by key space. It is a beat older for each gapsPerBeat that it counts.
	Gaps [2]Gaps

	Peers []PeerStatus
	Counters
}

// PeerStatus is what a node knows of one with which it shares ranges.
type PeerStatus struct {
	Node ranges.NodeID
	// Healthy means that its heartbeats are heard, and Fit that it may be given leases.
	Healthy, Fit bool
	RoundTrip    time.Duration
	// ClockOffset is its wall clock less ours.
	ClockOffset time.Duration
}

// Counters only rise, from when the process started.
type Counters struct {
	// RenewalEntries counts entries proposed only to renew a lease.
	RenewalEntries                                     uint64
	Acquisitions, Moves, FailedMoves                   uint64
	Campaigns, StepDowns                               uint64
	Reads, Writes, Overloads                           uint64
	Splits, Checkpoints                                uint64
	SnapshotsSent, FailedSnapshots, SnapshotsInstalled uint64
	Frames, FrameBytes, BadFrames                      uint64
	// Waits counts the requests that have been parked.
	Waits uint64
	// These count the times that a lease was due to move and stayed, for its target's sake.
	RefusedLagging, RefusedUnfit uint64
}

func (c *Counters) countRefusal(why keeper.Reason) {
	switch why {
	case keeper.TargetLagging:
		c.RefusedLagging++
	case keeper.NoFitTarget, keeper.LastResort:
		c.RefusedUnfit++
	}
}

func (s *Store) publishStatus() {
	me, now := &s.self, s.now.Mono
	cluster := s.now.Wall
	if me.time.Known {
		cluster = me.time.Median
	}
	s.board.clusterAhead.Store(int64(cluster) - int64(now))

	status := &Status{
		Vetted: me.vetted, CaughtUp: me.vetted && s.applier.bytes < busyBacklog,
		Draining: me.draining, DiskFull: me.diskFull, DiskSlow: me.disk.Ailing(),
		ClockAstray: me.time.Astray, ClockOffset: s.now.Wall.Sub(cluster),
		Replicas: len(s.replicas), Leases: me.leases, Load: me.load.rate, Parked: s.admission.parked,
		SnapshotsQueued: len(s.snapshots.wanted), ApplyBacklog: s.applier.bytes,
		Peers: make([]PeerStatus, 0, len(s.links)), Counters: s.counters, Gaps: s.sumGaps(),
	}
	status.Reads, status.Overloads = s.board.readsFinished.Load(), s.board.overloads.Load()
	status.LogBytes, _ = s.log.Size()
	heard := false
	for _, l := range s.links {
		peer := PeerStatus{
			Node: l.node, Healthy: l.Condition() != health.Silent, Fit: l.Condition() == health.Fit,
			RoundTrip: l.RoundTrip,
		}
		if wall, ok := l.Wall(now); ok {
			peer.ClockOffset = wall.Sub(s.now.Wall)
		}
		status.Peers = append(status.Peers, peer)
		status.CaughtUp = status.CaughtUp && (!peer.Healthy || l.Latest.Flags&health.Behind == 0)
		heard = heard || peer.Healthy
	}

	switch {
	case me.stopped:
		status.NotReady = ErrStopped.Error()
	case !me.vetted && s.cfg.Copied:
		status.NotReady = "the data directory is a copy, and not every peer has confirmed that it is current"
	case !me.vetted:
		status.NotReady = "asking peers whether the data directory is current"
	case me.condition == health.Silent:
		status.NotReady = "the disk makes no progress"
	case !heard && len(s.replicas) > 0:
		status.NotReady = "no peer is heard"
	case me.draining:
		status.NotReady = "the node is draining"
	}
	status.CaughtUp = status.CaughtUp && me.condition != health.Silent && (heard || len(s.replicas) == 0)
	s.board.status.Store(status)
}

// Status returns the latest. It must not be changed.
func (s *Store) Status() Status { return *s.board.status.Load() }

// Working reports whether a request that waits here is likely to be answered: the
// loop turns, the disk makes progress and some peer is heard.
func (s *Store) Working() bool {
	now := s.cfg.Clock.Now().Mono
	return now.Sub(clock.Mono(s.board.progress.Load())) < workingDisk && now.Sub(clock.Mono(s.board.heard.Load())) < workingPeer
}

// Now returns the cluster's time: the median of this node's and its peers' wall clocks.
func (s *Store) Now() clock.Wall {
	return clock.Wall(int64(s.cfg.Clock.Now().Mono) + s.board.clusterAhead.Load())
}
