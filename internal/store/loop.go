package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// beatSyncWait is how long a beat's frames wait for its sync, so that they can
// carry the acknowledgements that it releases.
const beatSyncWait = 20 * time.Millisecond

// pulse times what a node does whether or not anybody asks: one sync, and then
// one frame to each peer, on every beat.
type pulse struct {
	next  clock.Mono
	round time.Duration
	// syncOwed means that this beat's sync has not started.
	syncOwed bool
	// framesAt is when this beat's frames go out, or zero once they have.
	framesAt clock.Mono
	// syncedAt is when the latest sync started, and syncTook how long the last one took.
	syncedAt clock.Mono
	syncTook time.Duration
}

// Run turns the loop until ctx ends or the store fails, and then stops it. The
// error may wrap ErrOldDisk. It returns once no read or worker is in the engine.
func (s *Store) Run(ctx context.Context) error {
	defer s.awaitReads()
	if s.cfg.Workers == nil {
		workers := startGoroutines()
		s.cfg.Workers = workers
		defer workers.stop()
	}
	beating, stopBeating := context.WithCancel(ctx)
	defer stopBeating()
	go s.runHeartbeats(beating)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for roundEnds := time.Now(); ; {
		idle, err := s.Turn()
		if err != nil && s.cfg.Failed != nil {
			s.cfg.Failed(err)
		}
		if err != nil || ctx.Err() != nil {
			return errors.Join(err, s.Stop())
		}
		turned := time.Now()
		// A saturated loop always has a prompt waiting, so a round that is over ends first.
		if turned.Before(roundEnds) {
			timer.Reset(roundEnds.Sub(turned))
			select {
			case <-s.inbox.prompt:
				continue
			case <-timer.C:
			}
		}
		idle = max(idle-time.Since(turned), 0)
		if s.Woken() {
			idle = 0
		}
		s.endRound(time.Since(roundEnds), idle)
		timer.Reset(idle)
		select {
		case <-s.inbox.wake:
		case <-timer.C:
		}
		roundEnds = time.Now().Add(s.pulse.round)
	}
}

// awaitReads follows Stop, after which no more reach the engine.
func (s *Store) awaitReads() {
	for s.board.readsFinished.Load() != s.board.readsStarted.Load() || s.board.evaluationsFinished.Load() != s.board.evaluationsStarted.Load() {
		time.Sleep(time.Millisecond)
	}
}

// Woken reports whether Turn should be called before the time that it asked for.
func (s *Store) Woken() bool { return len(s.inbox.wake) > 0 }

// Turn does all that is due, and returns how long the loop may then be idle. It
// is for callers that do not use Run. After an error they must call Stop.
func (s *Store) Turn() (idle time.Duration, err error) {
	mail := s.inbox.take()
	// Each turn gets a time of its own, so that an echo of one shows which it was.
	last := s.now.Mono
	s.now = s.cfg.Clock.Now()
	s.now.Mono = max(s.now.Mono, last+1)
	s.host.SetTime(s.now.Mono)

	s.enforceEpochs()
	for _, a := range mail.frames {
		s.receive(a)
	}
	for _, c := range mail.calls {
		c.run()
	}
	// The requests below may need a lease that this applies.
	s.host.Process()
	s.proposeWrites(mail.evaluated)
	for _, q := range mail.requests {
		s.route(q)
	}
	if s.failure != nil {
		return 0, s.failure // An old disk must not send even this turn's messages.
	}
	if s.now.Mono >= s.pulse.next {
		s.beat()
	}
	wake := min(s.judge(), s.tendCuts())
	s.review()

	s.reportBacklog()
	s.startReads()
	s.startCatchUps()
	s.startSnapshots()
	s.startApply()
	wake = min(wake, s.startSync())
	// What a quick sync is about to release should share the frames that are due.
	if s.pulse.syncedAt == s.now.Mono && s.pulse.syncTook < s.pulse.round {
		wake = min(wake, s.now.Mono.Add(s.pulse.round))
	} else {
		wake = min(wake, s.sendFrames())
	}
	s.index.publish()

	wake = min(wake, s.pulse.next, s.schedule.agenda.Next(), s.elections.due(s.now.Mono))
	if s.pulse.framesAt != 0 {
		wake = min(wake, s.pulse.framesAt)
	}
	return wake.Sub(s.now.Mono), s.failure
}

func (s *Store) beat() {
	const beat = clock.Mono(health.Beat)
	s.pulse.next = (s.now.Mono/beat + 1) * beat
	s.pulse.framesAt = s.now.Mono.Add(beatSyncWait)

	s.examineSelf()
	s.watchVersion()
	s.watchLosses()
	s.pruneLinks()
	s.publishStatus()
	if !s.self.vetted {
		// No write may move the log's position until peers have judged it.
		s.pulse.syncOwed = s.self.claiming
		return
	}
	s.pulse.syncOwed = true
	s.startHeartbeats()
	s.schedule.budget.Refill(s.self.leases)
	s.elections.refill(s.electionLag(), s.outOfTouch())
	s.refillCatchUps()
	s.retryParked()
	s.pollWitnesses()
	s.tendRepairs()
	s.applier.shelves.beat()
	s.startCheckpoint()
}

// startSync returns when to try again, if it is too soon after the last one.
func (s *Store) startSync() clock.Mono {
	forBeat := s.pulse.syncOwed
	if s.host.Writing() || !s.self.vetted && !s.self.claiming || !forBeat && !s.host.SyncUrgent() {
		return clock.Never
	}
	if next := s.pulse.syncedAt.Add(s.pulse.round - minRound/8); s.now.Mono < next {
		return next
	}
	s.pulse.syncOwed, s.pulse.syncedAt = false, s.now.Mono
	write, started := s.host.StartSync(), s.now.Mono
	s.board.syncingSince.Store(int64(s.cfg.Clock.Now().Mono))
	s.work(LogLane, func() error {
		defer s.board.syncingSince.Store(0)
		err := write.Run()
		if err == nil && s.cfg.Synced != nil {
			s.cfg.Synced(write.Position())
		}
		return err
	}, func() {
		s.host.FinishSync(write)
		if sweep := s.log.StartSweep(s.self.diskFull); sweep != nil {
			s.work(ChoreLane, sweep.Run, func() {})
		}
		s.self.disk.Synced(started, s.now.Mono)
		s.timings.Syncs.Add(s.now.Mono.Sub(started), 1)
		s.pulse.syncTook = s.now.Mono.Sub(started)
		if forBeat {
			s.pulse.framesAt = s.now.Mono
		}
	})
	return clock.Never
}

// Stop gives up every lease, answers every request and closes the log. It is for
// callers that do not use Run.
func (s *Store) Stop() error {
	defer s.admission.Close()
	left := s.inbox.close()
	for _, e := range s.index.all() {
		s.close(e.replica)
	}
	s.index.publish()
	s.witnesses.stop()
	s.self.stopped = true
	s.publishStatus()

	for _, r := range s.parking.waiting {
		left.requests = append(left.requests, r.parked...)
	}
	for _, e := range slices.Concat(left.evaluated, s.cuts.writes, s.stalledWrites) {
		left.requests = append(left.requests, e.request)
	}
	for _, q := range append(left.requests, s.parking.reads...) {
		q.done(refusal(api.Code_CODE_UNAVAILABLE, nil, ErrStopped.Error()))
	}
	for _, c := range left.calls {
		if c.stopped != nil {
			c.stopped()
		}
	}
	s.applier.abandon()
	s.repairs.abandon()
	s.snapshots.abandon()
	return s.log.Close()
}
