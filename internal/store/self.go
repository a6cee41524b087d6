package store

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/health"
	"tallybrook.example/leasekeeper/internal/keeper"
	"tallybrook.example/leasekeeper/internal/lease"
	"tallybrook.example/leasekeeper/internal/raftlog"
	"tallybrook.example/leasekeeper/internal/ranges"
)

const (
	// witnessWait is how long a starting node gives its peers to say that its disk
	// is old. Those that answer later are still heeded.
	witnessWait = time.Second
	// restFor is how long a node takes no leases after it was busy or crowded. It
	// spans the gap between two snapshots, or two spells of catching up.
	restFor = 2 * time.Second
)

// self is what a node knows of its own health.
type self struct {
	startedAt     clock.Mono
	startPosition raftlog.Position
	// vetted means that no peer in reach has found the disk old. Until then the
	// node does not vote, acknowledge or write its log.
	vetted, stopped bool

	disk      health.Disk
	time      health.Agreement
	condition health.Condition
	// wallLead is the wall clock less the monotonic one at the last beat, and
	// steppedAt is when it last jumped.
	wallLead  time.Duration
	steppedAt clock.Mono

	draining, diskFull bool
	// leaving means that the node should give its leases away, and willing that it
	// would take more.
	leaving, willing bool
	restUntil        clock.Mono

	lag lag

	leases int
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
	if !me.vetted {
		s.vet()
	}
	// In this order, no read counts as finished that does not count as started.
	finished := s.board.readsFinished.Load()
	me.disk.Reading(s.board.readsStarted.Load(), finished, now)
	me.load.read(finished+s.counters.Writes, now)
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

	leaving := me.draining || me.diskFull || me.time.Astray || me.disk.Ailing()
	if leaving != me.leaving {
		me.leaving = leaving
		s.pokeAll()
	}
	s.gaugeLag()
	s.applier.mark(now)
	if s.crowded() || s.strain() >= health.Busy {
		me.restUntil = now.Add(restFor)
	}
	me.willing = me.vetted && !leaving && !me.disk.Slow(now) && now >= me.restUntil
}

// vet lets the node take part once its peers have had their chance to find its disk old.
func (s *Store) vet() {
	unheard := slices.ContainsFunc(s.links, func(l *link) bool { return l.shared > 0 && l.LatestAt == 0 })
	if unheard && (s.cfg.Copied || s.now.Mono.Sub(s.self.startedAt) < witnessWait) {
		return
	}
	s.self.vetted = true
	for _, e := range s.index.current {
		// Most ranges have a leader, which pings us as soon as it hears a heartbeat.
		e.replica.holdBack()
	}
}

// judge brings every node's condition up to date, and returns when the next could
// change for lack of news.
func (s *Store) judge() (next clock.Mono) {
	me, now := &s.self, s.now.Mono
	condition := health.Healthy
	if me.disk.Quiet(now)-me.lag.patience() >= health.Silence {
		condition = health.Silent
	}
	if condition != me.condition {
		me.condition = condition
		if condition == health.Silent {
			s.cfg.Logger.Error("the disk makes no progress: this node's heartbeats no longer count")
		}
		s.pokeAll()
	}

	next = clock.Never
	var heard clock.Mono
	for _, l := range s.links {
		if was := l.Judge(now); was != l.Condition() {
			s.peerChanged(l, was)
		}
		if l.Condition() != health.Silent {
			next, heard = min(next, l.SilentAt()), max(heard, l.Heard())
		}
	}
	next = min(next, s.spreadNews())
	s.board.progress.Store(int64(me.disk.Progress()))
	s.board.heard.Store(int64(heard))
	return next
}

// node implements keeper.Nodes.
func (s *Store) node(id ranges.NodeID) keeper.Node {
	me, now := &s.self, s.now.Mono
	if id == s.cfg.Node {
		return keeper.Node{
			Condition: me.condition, Quiet: me.disk.Quiet(now) - me.lag.patience(), Leaving: me.leaving,
			Work: health.Work{Leases: me.leases, Load: me.load.rate - s.schedule.givenLoad},
		}
	}
	l := s.links.find(id)
	if l == nil {
		return keeper.Node{Condition: health.Silent, Quiet: time.Duration(clock.Never)}
	}
	work := l.Latest.Work
	return keeper.Node{
		Condition: l.Condition(), Quiet: l.Quiet(now), Patience: l.Patience,
		Work: health.Work{Leases: work.Leases + l.given.Leases, Load: work.Load + l.given.Load},
	}
}

// SetDraining makes the node give its leases away and take no more, unless a range
// has nobody else.
func (s *Store) SetDraining(draining bool) { s.inbox.post(func() { s.self.draining = draining }, nil) }

// SetDiskFull makes the node give its leases away, and refuse users' writes that add
// data to any that it keeps.
func (s *Store) SetDiskFull(full bool) { s.inbox.post(func() { s.self.diskFull = full }, nil) }
