package store

import (
	"cmp"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// Clients leave a node that is not Working, well before its peers give up on it.
const (
	workingDisk = 2*health.Beat + health.Beat/2
	// workingPeer is on the scale of health.Peer.Quiet, where the timeout is health.Silence.
	workingPeer = 2 * health.Silence / 3
)

// board is where the loop and other goroutines leave figures for each other.
type board struct {
	status    atomic.Pointer[Status]
	placement atomic.Pointer[placement.Table]
	// progress and heard are when the disk last worked, and any peer was last heard.
	progress, heard atomic.Int64
	// syncingSince is when the present sync of the log was asked for, or zero.
	syncingSince, patience atomic.Int64
	userAttempts           atomic.Uint64
	heartbeatsWanted       chan struct{}
	// clusterAhead is the cluster's time less this process's monotonic clock.
	clusterAhead                atomic.Int64
	readsStarted, readsFinished atomic.Uint64
	// evaluationsStarted and evaluationsFinished count writes as those two count reads.
	evaluationsStarted, evaluationsFinished atomic.Uint64
	// proposedBytes counts the writes that have been evaluated and have not applied.
	proposedBytes atomic.Int64
	// diskFull means that the loop must admit each write that adds data.
	diskFull atomic.Bool
	attempts atomic.Uint64
	changed  chan struct{}
}

// NoMajority is the NotReady of a node that is sound itself, and hears too few of its peers.
const NoMajority = "too few peers are heard: none of its ranges has a majority"

// CloggedLinks is the NotReady of a node that has given its leases away, because its peers' work does not get through.
const CloggedLinks = "its links to other nodes are too slow, or lose large packets"

// Status is a node's view of itself, at most a beat old.
type Status struct {
	// NotReady says why the node cannot serve, and is empty if it can.
	NotReady string
	// Unable means that it cannot even pass requests on, as a node that is draining can.
	Unable bool
	// Vetted means that its peers have not found its disk old. With
	// Config.Copied, it means that all of them have found it current.
	Vetted bool
	// AmongCopies means that its directory is a copy which its peers cannot prove current.
	AmongCopies bool
	// CaughtUp means that no leader finds it behind, and its engine keeps up.
	CaughtUp           bool
	Draining, DiskFull bool
	// Version is the cluster's, as far as the node knows.
	Version version.Cluster
	// WriteFailure is why the engine cannot write tables, or nil.
	WriteFailure error
	// DiskSlow, ClockAstray, Degraded and Clogged each make the node give its leases away.
	DiskSlow, ClockAstray, Degraded, Clogged bool
	// ClockOffset is its wall clock less the cluster's time.
	ClockOffset time.Duration

	Replicas, Leases int
	// Damaged counts the replicas that wait to be refilled, and Stranded those of them
	// for which no good copy has been found.
	Damaged, Stranded int
	// Diverged counts the ranges whose replicas the scrub has found to differ. The node fills it in.
	Diverged int
	// Conflicts counts the copies that have been saved here because they may have writes that the
	// cluster lacks, until an operator deletes their files.
	Conflicts int
	// Forked counts the replicas that have stopped because they met another history.
	Forked int
	// Leftovers counts the spans and logs that it keeps for ranges of which it has no replica.
	Leftovers int
	// Load is in requests a second.
	Load int
	// Parked counts the requests that wait for a range to have a holder.
	Parked          int
	SnapshotsQueued int
	ApplyBacklog    int
	LogBytes        int64

	// Waiting lists the ranges that wait for proof, as of the last half second.
	Waiting []Waiting

	// Gaps is by key space. It is a beat older for each gapsPerBeat that it counts.
	Gaps [2]Gaps

	Sizes Sizes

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
	Acquisitions, Moves, BalancingMoves, FailedMoves   uint64
	Campaigns, StepDowns                               uint64
	Reads, Writes, Overloads                           uint64
	Splits, Checkpoints                                uint64
	SnapshotsSent, FailedSnapshots, SnapshotsInstalled uint64
	Frames, FrameBytes, BadFrames                      uint64
	// DamageFound counts the replicas that were found damaged, and Refills those repaired.
	// Mismatches counts the comparisons in which replicas differed.
	DamageFound, Refills, Mismatches uint64
	// HeldReads counts the reads that have waited for a peer's clock.
	HeldReads uint64
	// Overrides counts the elections that the node has won only because an operator had confirmed a disk.
	Overrides uint64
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
	// A node that hears too few peers to check its clock carries their last time forward.
	if me.time.Known || !me.everKnewTime {
		s.board.clusterAhead.Store(int64(cmp.Or(me.time.Median, s.now.Wall)) - int64(now))
		me.everKnewTime = me.time.Known
	}
	cluster := clock.Wall(int64(now) + s.board.clusterAhead.Load())

	status := &Status{
		Vetted: me.vetted, CaughtUp: me.vetted && s.applier.bytes < admission.BusyBacklog,
		WriteFailure: s.cfg.Engine.WriteFailure(),
		Draining:     me.draining, DiskFull: me.diskFull, DiskSlow: me.disk.Ailing(), Degraded: me.degradation.Degraded(now),
		Clogged: me.clogging.Degraded(now), ClockAstray: me.time.Astray, ClockOffset: s.now.Wall.Sub(cluster),
		Replicas: len(s.replicas), Leases: me.leases, Load: me.load.rate, Parked: s.parking.parked,
		SnapshotsQueued: len(s.snapshots.wanted), ApplyBacklog: s.applier.bytes,
		Peers: make([]PeerStatus, 0, len(s.links)), Counters: s.counters, Gaps: s.sumGaps(),
	}
	status.Reads, status.Overloads = s.board.readsFinished.Load(), s.admission.Refusals()
	status.Conflicts = int(s.kept.files.Load())
	for i := range s.leftovers.remnants {
		if stopped(&s.leftovers.remnants[i]) {
			status.Forked++
		}
	}
	status.Version = s.cfg.Version.Active()
	status.Damaged, status.Stranded = s.countDamage()
	status.Waiting = s.waitList.refresh(s.index.current, now)
	status.Leftovers = s.leftovers.count()
	status.HeldReads = s.witnesses.total.Load()
	status.Sizes = s.repairs.sizes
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
	case me.amongCopies:
		status.NotReady, status.AmongCopies = onlyCopies(s.cfg.Node), true
	case !me.vetted && s.cfg.Copied:
		status.NotReady = "the data directory is a copy, and not every peer has confirmed that it is current"
	case !me.vetted:
		status.NotReady = "asking peers whether the data directory is current"
	case me.condition == health.Silent:
		status.NotReady = "the disk makes no progress"
	case !heard && len(s.replicas) > 0:
		status.NotReady = "no peer is heard"
	case !s.hearsSomeMajority():
		status.NotReady = NoMajority
	}
	if status.Unable = status.NotReady != ""; !status.Unable && me.draining {
		status.NotReady = "the node is draining"
	} else if !status.Unable && me.clogging.retired.Load() {
		status.NotReady = CloggedLinks
	}
	status.CaughtUp = status.CaughtUp && me.condition != health.Silent && (heard || len(s.replicas) == 0)
	s.board.status.Store(status)
}

// hearsSomeMajority is false in a region that is cut off, whose nodes still hear each other.
// It is true of a node with no replicas.
func (s *Store) hearsSomeMajority() bool {
	heard := func(member ranges.Replica) bool {
		l := s.links.find(member.Node)
		return l == nil || l.Condition() != health.Silent
	}
	for _, e := range s.index.current {
		if e.replica.state.Desc.Majority(heard) {
			return true
		}
	}
	return len(s.index.current) == 0
}

// Status returns the latest. It must not be changed.
func (s *Store) Status() Status { return *s.board.status.Load() }

// Working reports whether a request that waits here is likely to be answered: the
// loop turns, the disk makes progress, some peer is heard, and the links to them are not clogged.
func (s *Store) Working() bool {
	now := s.cfg.Clock.Now().Mono
	return now.Sub(clock.Mono(s.board.progress.Load())) < workingDisk && s.syncOverdue(now) < stalledSync &&
		now.Sub(clock.Mono(s.board.heard.Load())) < workingPeer && !s.self.clogging.retired.Load()
}

// Stalled reports whether a sync of the log has been waiting for as long as peers would.
func (s *Store) Stalled() bool { return s.syncWait(s.cfg.Clock.Now().Mono) >= health.Silence }

// Now returns the cluster's time: the median of this node's and its peers' wall clocks.
func (s *Store) Now() clock.Wall {
	return clock.Wall(int64(s.cfg.Clock.Now().Mono) + s.board.clusterAhead.Load())
}
