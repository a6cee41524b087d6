package driver

import (
	"context"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// Loop is the store's loop. Turn, Brief and EndRound are called by one goroutine at a time, though not always the same one.
type Loop interface {
	// Turn does all that is due, and returns how long the loop may then be idle.
	Turn() (idle time.Duration, err error)
	// Woken reports whether it should be turned before that. It must be safe from any goroutine,
	// and whoever makes it true must call Driver.Wake.
	Woken() bool
	// Brief reports whether the next turn is likely to take well under a millisecond. It must be quick.
	Brief() bool
	// EndRound follows a round that ended late by so much, after which the next will begin
	// within idle. It returns the length of that next round, and must be quick.
	EndRound(late, idle time.Duration) time.Duration
}

const (
	// turners is how many goroutines take turns at the loop. One can be waiting for the log's sync.
	turners = 2
	// Long turns come in runs, as in a failover. After one the driver takes none for so many times its length.
	longTurnPause = 4
	// roundSlack is how early a round may end, to save a pass.
	roundSlack = 200 * time.Microsecond
)

// rounds decides when the loop is turned. A round begins with a turn, and the next does not begin
// until it has ended, so that a busy loop lets work gather. Only a sync's end adds a turn within a round.
//
// The driver keeps the time. While it has time to spare it takes brief turns itself, since their frames
// and writes are in its core's cache. Turners take the other turns, and run every sync of the log.
// A turner gives the loop up while it syncs.
type rounds struct {
	ctx  context.Context
	loop Loop
	// turns passes a sync to a turner, or with nil passes it the loop, which has been taken.
	turns chan func()
	// commits passes a turn's commit to the driver.
	commits chan func()

	// wantedByDriver means that the driver would take the turn that follows a sync, and costs little to wake.
	wantedByDriver atomic.Bool

	// taken means that some goroutine has the loop. Only that one may change the fields below.
	taken atomic.Bool
	// prompted asks for a turn at once, and is the exception: anybody may set it.
	prompted atomic.Bool
	// ends is when this round does, and is zero between two rounds. wanted is when the last turn
	// asked for the next. Anybody may read them.
	ends, wanted instant
	// length is that of the next round, and turned is when the last turn ended.
	length time.Duration
	turned clock.Mono
	// briefFrom is the earliest that the driver may take a turn again.
	briefFrom clock.Mono
	// sync is what the present turn has passed to Sync.
	sync func()
}

// instant is a clock.Mono that goroutines share.
type instant struct{ nanos atomic.Int64 }

func (i *instant) load() clock.Mono    { return clock.Mono(i.nanos.Load()) }
func (i *instant) store(at clock.Mono) { i.nanos.Store(int64(at)) }

// Wake says that the loop's Woken has become true. It costs one load unless the driver is waiting for an event.
func (d *Driver) Wake() {
	// Whoever has the loop comes here when it lets go.
	if until := d.restsUntil.load(); until != 0 && !d.rounds.taken.Load() && d.rounds.due() < until {
		d.rouse()
	}
}

// Sync has job run once the present turn has ended, and the loop turned again as soon as it has
// finished. Only the loop may call it, and not while its last job is unfinished. The job may wait on the disk.
func (d *Driver) Sync(job func()) { d.rounds.sync = job }

// Commit has job run in the driver's next pass, before that sends its answers. Only the loop may call it,
// and not while its last job is unfinished. The job should be brief, though it may wait on the disk.
func (d *Driver) Commit(job func()) {
	d.rounds.commits <- job
	d.rouse()
}

// prompt has the loop turned without waiting for its round to end.
func (d *Driver) prompt() {
	d.rounds.prompted.Store(true)
	d.Wake()
}

// due returns when the loop next needs advance.
func (r *rounds) due() clock.Mono {
	switch ends := r.ends.load(); {
	case r.prompted.Load():
		return 0
	case ends != 0:
		return ends
	case r.loop.Woken():
		return 0
	default:
		return r.wanted.load()
	}
}

// advance ends the round if it is over, or will be within slack, and reports whether a turn is due.
//
// The loop takes a late round to mean that the node is short of CPU. So a round is late only by the
// loop's own overrun, or by how long the caller overslept, and not because the caller was busy.
func (r *rounds) advance(now clock.Mono, slack, overslept time.Duration) (turnIsDue bool) {
	now, ends, wanted := max(now, r.turned), r.ends.load(), r.wanted.load()
	if r.loop.Woken() {
		wanted = now
	}
	if ends != 0 && now.Add(slack) >= ends {
		late := max(r.turned.Sub(ends), min(now.Sub(ends), overslept), 0)
		r.length, ends = r.loop.EndRound(late, max(wanted.Sub(now), 0)), 0
	}
	begins := ends == 0 && now >= wanted
	if begins {
		ends = now.Add(r.length)
	}
	r.ends.store(ends)
	return r.prompted.Swap(false) || begins
}

// startTurn is the step of a pass that keeps the loop's time.
func (d *Driver) startTurn() (drives bool) {
	r, slack := &d.rounds, time.Duration(0)
	if d.rhythm.gathers {
		slack = roundSlack
	}
	switch {
	case r.due() > d.began.Add(slack) || r.taken.Swap(true):
	case !r.advance(d.began, slack, d.overslept):
		r.taken.Store(false)
	case d.usage.takesTurns() && d.began >= r.briefFrom && r.loop.Brief():
		return d.risk(d.turnOnce)
	default:
		r.turns <- nil
	}
	return true
}

// turnOnce is the driver's own turn. It leaves the sync, and any turn that is due at once, to the turners.
func (d *Driver) turnOnce() {
	sync, err := d.rounds.turn()
	if sync != nil {
		d.rounds.turns <- sync
	}
	if d.keepsLoop(err) {
		d.rounds.turns <- nil
	}
}

// turner runs until the loop has ended.
func (d *Driver) turner() {
	for sync := range d.rounds.turns {
		if sync == nil {
			sync = d.turnUntilSync()
		}
		for ; sync != nil; sync = d.turnUntilSync() {
			if sync(); !d.takesLoopAfterSync() {
				break
			}
		}
	}
}

// takesLoopAfterSync sees to it that a turn follows, and reports whether the caller is to take it.
func (d *Driver) takesLoopAfterSync() bool {
	r := &d.rounds
	if r.wantedByDriver.Load() {
		d.prompt()
		d.nap.end()
		return false
	}
	// If another goroutine has the loop, it sees this when it lets go.
	if r.prompted.Store(true); r.taken.Swap(true) {
		return false
	}
	r.advance(clock.Monotonic(), 0, 0)
	return true
}

// turnUntilSync turns the loop, which the caller has taken, for as long as turns are due and none has
// asked for a sync. It then gives the loop up, and returns that sync or nil.
func (d *Driver) turnUntilSync() func() {
	for {
		sync, err := d.rounds.turn()
		if !d.keepsLoop(err) {
			return sync
		}
		if sync != nil {
			d.rounds.turns <- nil
			return sync
		}
	}
}

// turn turns the loop, which the caller has taken, and returns the sync that it has asked for or nil.
func (r *rounds) turn() (sync func(), err error) {
	began := clock.Monotonic()
	idle, err := r.loop.Turn()
	r.turned = clock.Monotonic()
	r.wanted.store(r.turned.Add(idle))
	if took := r.turned.Sub(began); took > stepBudget {
		r.briefFrom = max(r.briefFrom, r.turned.Add(min(longTurnPause*took, time.Second)))
	}
	sync, r.sync = r.sync, nil
	return sync, err
}

// keepsLoop follows a turn that returned err. It reports whether another is due at once, and otherwise gives the loop up.
func (d *Driver) keepsLoop(err error) bool {
	switch r := &d.rounds; {
	case err != nil || r.ctx.Err() != nil:
		d.ended <- err // The loop stays taken, so nobody turns it again.
	case r.advance(r.turned, 0, 0):
		return true
	default:
		r.taken.Store(false)
		d.Wake()
	}
	return false
}
