package sim

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/cpu"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/gateway/transact"
	"tallybrook.example/leasekeeper/internal/storage/history"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// pace is the least time between turns, as in Store.Run.
const pace = time.Millisecond

// process is one start of a node. It is its store's clock, workers and network.
type process struct {
	*machine
	store   *store.Store
	engine  *state.Engine
	history *history.Log
	driver  *transact.Driver
	router  *router.Router
	// dead means that nothing it does is seen any more, and stopped that it takes no input.
	dead, stopped bool

	// origin is the true time at which the monotonic clock read zero.
	origin time.Duration
	// turnedAt is the time of the last turn, and turnAt of the next.
	turnedAt, turnAt time.Duration
	// lag is added to pace on a machine that is short of CPU.
	lag time.Duration
	// userAttempts is the store's count at the last heartbeat.
	userAttempts uint64

	// pauses counts the faults that hold it, and deferred is what has come meanwhile.
	pauses   int
	deferred []func()
	// frozenAt is what the monotonic clock reads while a pause has stopped it, or zero.
	frozenAt clock.Mono
	freezing

	workers
	admitting
	transfers []*transfer

	held    []stats.Held
	serving groupSet
	// reports are the latest that the store has given.
	reports    []stats.Report
	reportedAt time.Duration
}

// readCPU has the process keep one core busy, with seven more to spare unless its machine is crowded.
func (p *process) readCPU() cpu.Reading {
	if p.crowded {
		return cpu.Reading{Used: time.Duration(p.Now().Mono), Threads: 1}
	}
	return cpu.Reading{Used: time.Duration(p.Now().Mono), Threads: 8}
}

// start does nothing if the machine is up.
func (m *machine) start() {
	if m.process != nil {
		return
	}
	m.disk.process = max(m.disk.process+1, ranges.ProcessID(m.wall()))
	p := &process{machine: m, engine: m.disk.openEngine(), origin: m.now - m.between(time.Millisecond, time.Second)}
	p.history = history.Open(m.disk.engine, historyDir, p.Now().Mono, slog.New(slog.DiscardHandler))
	var err error
	p.store, err = store.New(store.Config{
		Node: m.node, Process: m.disk.process, FS: disk.Observe(m.disk.log, p.beforeSync), LogDir: logDir, Engine: p.engine,
		History: p.history,
		Clock:   p, Machine: clock.Machine(m.index + 1), Network: p, Workers: p, Scheduler: p, Logger: slog.New(logHandler{m}), Retention: m.layout.retention(), Copied: m.disk.copied,
		Version: m.gate, Incarnation: m.marker.incarnation, CPU: p.readCPU, Audit: true,
	})
	if err != nil {
		violated(0, "%v cannot start: %v", m, errors.Join(err, p.engine.Close()))
	}
	m.process = p
	m.note(0, "%v starts", m)
	p.checkHistory()
	p.store.Replicas.SetPlacement(m.table)
	p.store.Peers.SetDraining(m.draining)
	if m.marker.confirmed {
		p.store.Peers.Confirm()
	}
	p.startDriver()
	p.turn()
	p.sampleClock()
	p.heartbeat()
}

// heartbeat stands for the goroutine that sends quick heartbeats.
func (p *process) heartbeat() {
	if attempts := p.store.Server.Counts.UserAttempts.Load(); p.layout.busy && attempts != p.userAttempts {
		p.userAttempts = attempts
		p.store.Peers.NoteRequests(math.MaxInt)
	}
	p.after(p.store.Peers.Heartbeat()+p.between(0, p.lag), func() { p.do(p.heartbeat) })
}

// stop shuts the process down. Unless it is dead, its last answers get out.
func (p *process) stop() {
	p.stopped, p.process = true, nil
	p.tally.add(p.store.Monitor.Status().Counters)
	must(p.store.Stop())
	p.dead = true
	for _, t := range p.transfers {
		t.abort(p)
	}
	must(p.engine.Close())
	p.store.Changes.Close()
	p.disk.recorded = p.recordedWrites()
	p.leases.observe(p)
}

// Now implements clock.Clock.
func (p *process) Now() clock.Time {
	if p.frozenAt != 0 {
		return clock.Time{Wall: cmp.Or(p.frozenWall, p.wall()), Mono: p.frozenAt}
	}
	return clock.Time{Wall: p.wall(), Mono: clock.Mono(p.now - p.origin)}
}

// do runs input on one of the process's goroutines, when it can.
func (p *process) do(input func()) {
	switch {
	case p.stopped:
	case p.pauses > 0:
		p.deferred = append(p.deferred, input)
	default:
		input()
		if !p.stopped && p.store.Woken() {
			p.wakeIn(0)
		}
	}
}

// wakeIn brings the next turn forward.
func (p *process) wakeIn(d time.Duration) {
	at := max(p.now+d, p.turnedAt+pace+p.lag)
	if p.turnAt != 0 && p.turnAt <= at {
		return
	}
	p.turnAt = at
	p.after(at-p.now, func() {
		if p.turnAt == at {
			p.do(p.turn)
		}
	})
}

func (p *process) turn() {
	p.turnedAt, p.turnAt = p.now, 0
	if p.now-p.reportedAt >= reportEvery {
		// Asked only now, so that it never wakes a loop that would have slept.
		p.reportedAt = p.now
		p.store.Replicas.Reports(p.takeReports)
	}
	idle, err := p.store.Turn()
	p.tally.Turns++
	switch {
	case err == nil:
		p.store.Monitor.EndRound(p.lag, idle)
		p.leases.observe(p)
		p.wakeIn(idle)
		if p.store.Woken() {
			p.wakeIn(0)
		}
	case errors.Is(err, loop.ErrOldDisk) && p.disk.old:
		p.note(0, "%v stops: %v", p, err)
		p.tally.OldDisks++
		p.stop()
		p.replace()
	default:
		violated(0, "%v stopped: %v", p, err)
	}
}

func (p *process) takeReports(reports []stats.Report) {
	if p.stopped {
		return
	}
	p.reports = reports
	p.disk.copied = p.disk.copied && !p.store.Monitor.Status().Vetted
	for i := range reports {
		p.operator.learn(reports[i].Desc)
		p.replicas.checkLease(p, &reports[i])
	}
}

// pause holds every goroutine. With freeze the monotonic clock stops too, as in a
// virtual machine whose wall clock is put right when it resumes.
func (p *process) pause(freeze bool) {
	p.pauses++
	if freeze {
		p.frozenAt = p.Now().Mono
	}
}

func (p *process) resume() {
	if p.pauses--; p.pauses > 0 {
		return
	}
	p.thawWall()
	if p.frozenAt != 0 {
		p.origin, p.frozenAt = p.now-time.Duration(p.frozenAt), 0
	}
	deferred := p.deferred
	p.deferred = nil
	for _, input := range deferred {
		p.do(input)
	}
}
