package driver

import (
	"context"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// Loop is the store's loop. Its methods are called by one goroutine at a time, though not always the same one.
type Loop interface {
	// Turn does all that is due, and returns how long the loop may then be idle.
	Turn() (idle time.Duration, err error)
	// Woken reports whether it should be turned before that. Whoever makes it so must call Driver.Wake.
	Woken() bool
	// EndRound follows a round that ended late by so much, after which the next will begin
	// within idle. It returns the length of that next round.
	EndRound(late, idle time.Duration) time.Duration
}

// rounds decides when the loop is turned. A round begins with a turn, and the next does not begin
// until it has ended, so that a busy loop lets work gather. Only Prompt adds a turn within a round.
type rounds struct {
	// prompted may be set by any goroutine.
	prompted atomic.Bool

	ctx  context.Context
	loop Loop
	// length is that of the next round. ends is zero between two rounds.
	length time.Duration
	ends   clock.Mono
	// turned is when the last turn ended, and wanted when it asked for the next.
	turned, wanted clock.Mono
	// commit is what the last turn has passed to AfterTurn.
	commit func()
}

// Wake says that the loop's Woken has become true. It costs one load unless the driver is idle.
func (d *Driver) Wake() {
	if restState(d.resting.Load()) == betweenRounds {
		d.rouse()
	}
}

// Prompt has the loop turned in the next pass, without waiting for its round to end.
func (d *Driver) Prompt() {
	d.rounds.prompted.Store(true)
	d.rouse()
}

// AfterTurn has job run once the present turn has ended, on the driver's goroutine if that has time
// for it. The job may wait on the disk. Only the loop may call it, and only once in a turn.
func (d *Driver) AfterTurn(job func()) { d.rounds.commit = job }

// due returns when advance next has something to do.
func (r *rounds) due() clock.Mono {
	switch {
	case r.prompted.Load():
		return 0
	case r.ends != 0:
		return r.ends
	case r.loop.Woken():
		return 0
	default:
		return r.wanted
	}
}

// advance ends the round if it is over, or will be within slack, and turns the loop if that is due.
// now is when the caller woke, so that its own work does not pass for a wait for a core.
func (r *rounds) advance(now clock.Mono, slack time.Duration) (goesOn bool, err error) {
	now = max(now, r.turned)
	if r.ends != 0 && now.Add(slack) >= r.ends {
		idle := max(r.wanted.Sub(now), 0)
		if r.loop.Woken() {
			idle = 0
		}
		r.length, r.ends = r.loop.EndRound(max(now.Sub(r.ends), 0), idle), 0
	}
	begins := r.ends == 0 && (now >= r.wanted || r.loop.Woken())
	if begins {
		r.ends = now.Add(r.length)
	}
	if prompted := r.prompted.Swap(false); !begins && !prompted {
		return true, nil
	}
	idle, err := r.loop.Turn()
	r.turned = clock.Monotonic()
	r.wanted = r.turned.Add(idle)
	return err == nil && r.ctx.Err() == nil, err
}

// turn is the step of a pass that turns the loop.
func (d *Driver) turn() (drives bool) {
	r, now, slack := &d.rounds, d.began, time.Duration(0)
	if d.rhythm.gathers {
		slack = tick / 2 // A round ends in the pass that is nearest to its end.
	}
	if d.inLoop.Load() || r.due() > now.Add(slack) {
		return true
	}
	d.inLoop.Store(true)
	var goesOn bool
	var err error
	drives = d.risk(func() { goesOn, err = r.advance(now, slack) })
	if drives {
		d.commit, r.commit = r.commit, nil
	}
	// A loop with this much to do keeps the goroutine until it has caught up.
	for behind := !drives; behind; {
		if r.commit != nil {
			d.running.Go(r.commit)
			r.commit = nil
		}
		now = clock.Monotonic()
		if behind = goesOn && r.due() <= now; behind {
			goesOn, err = r.advance(now, 0)
		}
	}
	if !goesOn {
		d.ended <- err // inLoop stays set, so nobody turns the loop again.
		return drives
	}
	d.inLoop.Store(false)
	d.rouse()
	return drives
}
