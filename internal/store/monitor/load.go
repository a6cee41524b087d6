package monitor

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/repair"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/serve"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// Service measures a store's queues for the admission controller, which decides what follows, and
// publishes the node's status. The loop owns it, apart from Status, Timings and Traffic.
type Service struct {
	loop      *loop.Loop
	peers     *peer.Set
	server    *serve.Server
	applier   *apply.Applier
	replicas  *replicas.Set
	lifecycle *lifecycle.Service
	repairer  *repair.Service

	// userAttempts is how many of users' requests had come by the last tick.
	userAttempts uint64
	status       atomic.Pointer[stats.Status]
}

// New takes the parts of the store that it is built on.
func New(l *loop.Loop, peers *peer.Set, server *serve.Server, applier *apply.Applier, set *replicas.Set, life *lifecycle.Service, repairer *repair.Service) *Service {
	return &Service{loop: l, peers: peers, server: server, applier: applier, replicas: set, lifecycle: life, repairer: repairer}
}

// With more threads than cores the loop can be on time while its applier waits for starvedApplier.
const starvedApplier = 300 * time.Millisecond

// EndRound follows a round that ended late by so much. The next begins within idle.
func (s *Service) EndRound(late, idle time.Duration) {
	now := s.loop.Clock.Now().Mono
	s.loop.Pulse.Round = loop.NextRound(s.loop.Pulse.Round, late)
	// Rounds that have grown tell a queue for the CPU from a slow network or disk,
	// which holding reads back would not help.
	short := s.loop.ShortOfCPU()
	queued := short && s.applier.Wait(now) > starvedApplier
	s.loop.Admission.EndRound(admission.Round{Ended: now, Next: idle + s.loop.Pulse.Round, KeptUp: late <= admission.LateRound && !queued, ShortOfCPU: short})
}

// Backlog has the bytes that wait to be synced or applied. A full disk has no room for arrears.
func (s *Service) Backlog() admission.Backlog {
	b := admission.Backlog{Bytes: s.loop.Log.Buffered() + s.applier.Backlog()}
	if !s.peers.Self.DiskFull {
		b.Arrears = s.applier.Arrears()
	}
	return b
}

// A node that is short of CPU still logs promptly enough until its links have strainedLag.
const strainedLag = 5 * peer.StormLag

// Strain is the greater of what the node's backlog and its want of CPU show.
func (s *Service) Strain() health.Strain {
	starvation := s.loop.Admission.Starvation(s.loop.Now.Mono)
	if s.peers.Self.Lag.Latest < strainedLag {
		starvation = min(starvation, health.Lagging)
	}
	return max(s.Backlog().Strain(), starvation)
}

// ReportBacklog runs in each turn.
func (s *Service) ReportBacklog() {
	live, busy := 0, 0
	for _, l := range s.peers.Links {
		if l.Condition() != health.Silent {
			if live++; l.Latest.Strain >= health.Busy {
				busy++
			}
		}
	}
	b := s.Backlog()
	b.Age, b.PeersBusy = s.applier.Wait(s.loop.Now.Mono), busy > 0 && 2*busy >= live
	s.loop.Admission.SetBacklog(b)
}

// Measure runs on each tick, before the node judges its own health.
func (s *Service) Measure() {
	me, now := &s.peers.Self, s.loop.Now.Mono
	// In this order, no read counts as finished that does not count as started.
	finished := s.server.Counts.ReadsFinished.Load() + s.server.Counts.EvaluationsFinished.Load()
	// Each slice of a long request shows that the disk answers, as a finished request does.
	slices := s.loop.Admission.Slices()
	me.Disk.Reading(s.server.Counts.ReadsStarted.Load()+s.server.Counts.EvaluationsStarted.Load()+slices, finished+slices, now)
	me.Load.Read(finished, now)
	me.Work.Read(s.server.Counts.Attempts.Load()+s.applier.Latest(api.Space_SPACE_USER).Number, now)
	s.loop.Timings.Requests.SetLoad(me.Load.Rate)
	s.applier.Mark(now)
}

// StartHeartbeats runs on each tick.
func (s *Service) StartHeartbeats() {
	if attempts := s.server.Counts.UserAttempts.Load(); attempts != s.userAttempts {
		s.userAttempts = attempts
		s.peers.NoteRequests(s.peers.Self.Load.Rate)
	}
	if s.peers.Heartbeats.Wanted(s.loop.Now.Mono) {
		loop.Signal(s.peers.Published.HeartbeatsWanted)
	}
}
