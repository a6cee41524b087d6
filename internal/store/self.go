package store

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

const (
	// restFor is how long a node takes no leases after it was busy or crowded. It
	// spans the gap between two snapshots, or two spells of catching up.
	restFor = 2 * time.Second
)

// self is what a node knows of its own health.
type self struct {
	startedAt     clock.Mono
	startPosition ranges.LogPosition
	// synced is the log's position at the last beat, for other goroutines.
	synced atomic.Uint64
	// vetted means that no peer in reach has found the disk old. Until then the
	// node does not vote, acknowledge or write its log.
	vetted, stopped bool
	// claiming means that a copy syncs its log, so that its peers witness this process.
	claiming bool
	// confirmed means that a copy has been witnessed by every peer that is not an unproved copy itself.
	confirmed bool
	// amongCopies means that a copy has heard all its peers, and that unproved copies are some range's majority.
	amongCopies bool

	disk        health.Disk
	degradation health.Degradation
	clogging    clogging
	time        health.Agreement
	// everKnewTime means that time has been Known since the process started.
	everKnewTime bool
	condition    health.Condition
	// wallLead is the wall clock less the monotonic one at the last beat, and
	// steppedAt is when it last jumped.
	wallLead  time.Duration
	steppedAt clock.Mono

	draining, diskFull bool
	// slowDisks means that this node's disk is slow, or that of a peer which it hears.
	slowDisks bool
	// leaving means that the node should give its leases away, and willing that it
	// would take more.
	leaving, willing bool
	// ailing means that its slow disk is its only reason to be leaving.
	ailing    bool
	restUntil clock.Mono

	lag lag

	leases int
	// userAttempts and refusals are how many of users' requests had come, and been refused for
	// load, by the last beat.
	userAttempts, refusals uint64
	// load counts the requests that the node serves, and work those that it is sent and
	// the writes that it applies.
	load, work meter
}

// meter turns a count into a rate.
type meter struct {
	count uint64
	at    clock.Mono
	// rate is for each second, over the last whole interval.
	rate int
}

func (m *meter) read(count uint64, now clock.Mono) {
	if elapsed := now.Sub(m.at); elapsed >= time.Second {
		*m = meter{count, now, int(float64(count-m.count) / elapsed.Seconds())}
	}
}

// examineSelf runs on each beat.
func (s *Store) examineSelf() {
	me, now := &s.self, s.now.Mono
	me.synced.Store(uint64(s.log.Position()))
	if !me.vetted {
		s.vet()
	}
	// In this order, no read counts as finished that does not count as started.
	finished := s.board.readsFinished.Load() + s.board.evaluationsFinished.Load()
	// Each slice of a long request shows that the disk answers, as a finished request does.
	slices := s.admission.Slices()
	me.disk.Reading(s.board.readsStarted.Load()+s.board.evaluationsStarted.Load()+slices, finished+slices, now)
	me.load.read(finished, now)
	me.work.read(s.board.attempts.Load()+s.applier.queues[api.Space_SPACE_USER].added, now)
	s.timings.Requests.SetLoad(me.load.rate)

	// A step forward ends leases early, as far as their holder can tell.
	lead := time.Duration(s.now.Wall) - time.Duration(now)
	if me.wallLead != 0 && (lead-me.wallLead).Abs() > lease.Stasis {
		me.steppedAt = now
		s.pokeAll()
	}
	me.wallLead = lead

	var walls []clock.Wall
	for _, l := range s.links {
		if wall, ok := l.Wall(now); ok {
			walls = append(walls, wall)
		}
	}
	was := me.time
	if me.time = health.Agree(s.now.Wall, walls); me.time.Astray && !was.Astray {
		s.cfg.Logger.Error("this node's wall clock disagrees with most of its peers: giving its leases away", "ahead", s.now.Wall.Sub(me.time.Median))
	}

	s.compareLateness()
	s.judgeDelivery()
	unfit := me.draining || me.diskFull || me.time.Astray || me.degradation.Degraded(now) || me.clogging.Degraded(now)
	leaving, ailing := unfit || me.disk.Ailing(), !unfit && me.disk.Ailing()
	if leaving != me.leaving || ailing != me.ailing {
		me.leaving, me.ailing = leaving, ailing
		s.pokeAll()
	}
	s.gaugeLag()
	s.applier.mark(now)
	if s.crowded() || s.strain() >= health.Busy {
		me.restUntil = now.Add(restFor)
	}
	me.willing = me.vetted && !leaving && !me.disk.Slow(now) && now >= me.restUntil
}

// judge brings every node's condition up to date, and returns when the next could
// change for lack of news.
func (s *Store) judge() (next clock.Mono) {
	me, now := &s.self, s.now.Mono
	me.disk.Advance(now)
	s.heartbeats.NotePace(me.disk.Pace())
	condition := health.Healthy
	if me.disk.Quiet(now)-me.lag.patience() >= health.Silence {
		condition = health.Silent
	}
	if condition != me.condition {
		me.condition = condition
		if condition == health.Silent {
			s.cfg.Logger.Error("the disk makes no progress: this node's heartbeats no longer count")
		} else {
			s.cfg.Logger.Info("the disk makes progress")
		}
		s.pokeAll()
	}

	next = clock.Never
	var heard clock.Mono
	me.slowDisks = me.disk.Latest() > 0
	for _, l := range s.links {
		timesOut := s.hearQuickly(l)
		if was := l.Judge(now); was != l.Condition() {
			s.peerChanged(l, was)
		}
		if l.Condition() != health.Silent {
			next, heard = min(next, l.SilentAt(timesOut)), max(heard, now.Add(-l.Quiet(now)))
			me.slowDisks = me.slowDisks || l.Latest.Pace > 0
		}
	}
	next = min(next, s.spreadNews())
	s.board.progress.Store(int64(me.disk.Progress()))
	s.board.patience.Store(int64(me.lag.patience()))
	s.board.heard.Store(int64(heard))
	return next
}

// node implements keeper.Nodes.
func (s *Store) node(id ranges.NodeID) keeper.Node {
	me, now := &s.self, s.now.Mono
	if id == s.cfg.Node {
		return keeper.Node{
			Condition: me.condition, Quiet: me.disk.Quiet(now) - me.lag.patience(), Stalled: s.syncOverdue(now) >= stalledSync,
			Leaving: me.leaving, Ailing: me.ailing, Work: health.Work{Leases: me.leases, Load: me.load.rate - s.schedule.givenLoad},
		}
	}
	l := s.links.find(id)
	if l == nil {
		return keeper.Node{Condition: health.Silent, Quiet: time.Duration(clock.Never)}
	}
	work := l.Latest.Work
	return keeper.Node{
		Condition: l.Condition(), Quiet: l.Quiet(now), Patience: l.Excused(now),
		Work: health.Work{Leases: work.Leases + l.given.Leases, Load: work.Load + l.given.Load},
	}
}

// SetDraining makes the node give its leases away and take no more, unless a range
// has nobody else.
func (s *Store) SetDraining(draining bool) { s.inbox.post(func() { s.self.draining = draining }, nil) }

// SetDiskFull makes the node give its leases away, and refuse users' writes that add
// data to any that it keeps.
func (s *Store) SetDiskFull(full bool) {
	s.board.diskFull.Store(full)
	s.inbox.post(func() { s.self.diskFull = full }, nil)
}
