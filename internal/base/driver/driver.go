// Package driver does a node's ordinary work with as few wake-ups as it can, since waking a thread
// costs more than serving a request. The driver is one goroutine. In each pass it reads the sockets
// that it has been lent, runs the requests that have come, and answers. If a turn of the store's loop
// is due it then takes that, stores what the turn has committed, and answers those writes.
//
// Three rules keep that from costing more than a tick's wait:
//
//   - No step holds up the others for long. Requests and commits can wait on the disk. A watchdog
//     then starts a new driver, which goes on with the pass. The old one finishes its step as any
//     worker would, and ends.
//   - Each step has a budget, and what is left waits for the next pass or goes to workers.
//   - A driver that needs most of a core hands its busiest clients back to their own goroutines.
//     While the node has a standing queue of requests it hands back all, since no thread then sleeps.
//     If the node goes on to use several cores, it hands back its peers too.
//
// Sockets can be lent only on Linux. Elsewhere the driver only keeps the loop's time and runs its commits.
package driver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// tick is the time from one pass to the next while the driver lets work gather.
	// Twice as long saves a few percent of the CPU, and lengthens the p99 of reads: see journal/driver-ticks.md.
	tick = 500 * time.Microsecond
	// shortTick replaces it while that wait would count several times over: see pace.
	shortTick = 250 * time.Microsecond
	// stepBudget is how long a pass may read peers, read clients, run requests, or answer.
	stepBudget = time.Millisecond
)

// Requests is the queue in which sources leave the requests that they have read.
type Requests interface {
	// RunQueued runs at most so many on the caller's goroutine, for about budget, and sets
	// workers to the rest. It reports whether any were left, and may wait on the disk.
	RunQueued(most int, budget time.Duration) (left bool)
	// Start sets workers to all of them. It must not block.
	Start()
}

// Driver is safe for concurrent use. Its zero value is ready to Run.
type Driver struct {
	// These are set before the first pass.
	poller   *poller
	requests Requests
	// ended gets the reason why the loop will not be turned again.
	ended chan error

	// running has the watchdog, the turners, the driver, and the former drivers that are finishing a step.
	running sync.WaitGroup
	stopped atomic.Bool
	// restsUntil is zero unless the driver is waiting for an event. Only the end of a sync hurries one that sleeps until its next tick.
	restsUntil instant
	nap        nap
	rounds     rounds
	watchdog   watchdog
	sources    sources
	counts     struct{ passes, reliefs, handedBack atomic.Uint64 }

	// hurried counts the calls to Hurry since the last review.
	hurried atomic.Int64
	// inRequests means that some driver, present or former, is running requests.
	inRequests atomic.Bool

	// The rest belongs to the present driver, and passes to the one that relieves it.

	// step is the next step of the pass that began at began.
	step  step
	began clock.Mono
	// overslept is how much later than it meant to the driver woke for this pass.
	overslept time.Duration
	// queued counts the requests that this pass has read.
	queued int
	// peers and clients have the sources that are to be read, and answers those that are to be flushed.
	peers, clients, answers agenda
	load                    load
	usage                   usage
	rhythm                  rhythm
	pace                    pace
	threads                 threads
}

// Run makes passes until the loop fails, or until a turn has followed the end of ctx. It then hands
// back every socket, and the loop is the caller's again. Close must follow.
func (d *Driver) Run(ctx context.Context, loop Loop, requests Requests) error {
	poller, err := newPoller()
	if err != nil {
		return fmt.Errorf("set up the polling of sockets: %w", err)
	}
	alarm, err := NewAlarm()
	if err != nil {
		poller.close()
		return fmt.Errorf("set up the driver's alarm: %w", err)
	}
	d.watchdog.alarm, d.watchdog.sleep = alarm, time.NewTimer(0)
	d.poller, d.requests, d.ended = poller, requests, make(chan error, 1)
	d.rounds.ctx, d.rounds.loop = ctx, loop
	d.rounds.turns, d.rounds.commits = make(chan func(), turners), make(chan func(), 1)
	d.sources.open(poller)
	defer context.AfterFunc(ctx, d.prompt)()
	for range turners {
		d.running.Go(d.turner)
	}
	stopped := make(chan struct{})
	defer close(stopped)
	d.watchdog.warnings, d.watchdog.wakes = make(chan struct{}, 1), make(chan struct{}, 1)
	d.running.Go(func() { d.heedWarnings(stopped) })
	d.running.Go(d.watch)
	d.running.Go(d.drive)
	err = <-d.ended
	close(d.rounds.turns)
	if commit := d.takeCommit(); commit != nil {
		d.running.Go(commit)
	}
	d.sources.close()
	d.stopped.Store(true)
	d.rouse()
	alarm.Stop()
	return err
}

// Close waits for the requests, the commit and the sync that Run has left on their way, which a stalled
// disk can put off for ever.
func (d *Driver) Close() {
	if d.running.Wait(); d.poller != nil {
		d.poller.close()
		d.watchdog.alarm.Close()
	}
}

// Counts only rise.
type Counts struct {
	Passes uint64
	// Reliefs counts the drivers that were replaced because one step took too long.
	Reliefs uint64
	// HandedBack counts the clients that went back to goroutines because the driver was too busy.
	HandedBack uint64
}

// Counts returns what the driver has done so far.
func (d *Driver) Counts() Counts {
	return Counts{d.counts.passes.Load(), d.counts.reliefs.Load(), d.counts.handedBack.Load()}
}

// step is one part of a pass.
type step uint8

const (
	readStep step = iota
	// Requests run before commits, since a write that is answered while any are queued wakes a worker for them.
	requestsStep
	answerReadsStep
	turnStep
	commitStep
	answerWritesStep
	restStep
	steps
)

// drive makes passes until its goroutine is relieved. A new driver first finishes the pass of the
// old one. If it began another, requests that keep missing the cache could starve the loop.
func (d *Driver) drive() {
	for drives := true; drives; {
		present := d.step
		d.step = (present + 1) % steps
		switch present {
		case readStep:
			d.read()
		case requestsStep:
			drives = d.runRequests()
		case turnStep:
			drives = d.startTurn()
		case commitStep:
			drives = d.runCommit()
		case answerReadsStep, answerWritesStep:
			d.answer()
		case restStep:
			d.rest()
			drives = !d.stopped.Load()
		}
	}
}

// read begins a pass. Peers have a budget of their own, so that no crowd of clients delays them.
func (d *Driver) read() {
	d.counts.passes.Add(1)
	d.began = clock.Monotonic()
	d.sources.eachEvent(d.poller.events(), func(s *Source) {
		s.arrived = true
		d.readsOf(s).add(&s.reading)
	})
	for _, reads := range [...]*agenda{&d.peers, &d.clients} {
		reads.serve(func(s *Source, now clock.Mono) clock.Mono {
			got := s.read(now)
			d.queued += got.Requests
			d.load.add(s, got)
			return got.Again
		})
	}
}

func (d *Driver) readsOf(s *Source) *agenda {
	if s.kind == Peer {
		return &d.peers
	}
	return &d.clients
}

// runRequests runs no more than the pass has read. The queue also has the requests of clients that
// are on goroutines, and taking those on would make one core the limit again.
func (d *Driver) runRequests() (drives bool) {
	count := d.queued
	if d.queued = 0; count == 0 {
		return true
	}
	if !d.inRequests.CompareAndSwap(false, true) {
		// A former driver still waits on the disk, so this one probably would too.
		d.requests.Start()
		return true
	}
	defer d.inRequests.Store(false)
	left := false
	if drives = d.risk(func() { left = d.requests.RunQueued(count, stepBudget) }); drives && left {
		d.load.backlogged += count
	}
	return drives
}

func (d *Driver) runCommit() (drives bool) {
	switch commit := d.takeCommit(); {
	case commit == nil:
	case d.sources.refusesClients.Load():
		d.running.Go(commit)
	default:
		return d.risk(commit)
	}
	return true
}

// takeCommit returns nil if none is waiting.
func (d *Driver) takeCommit() func() {
	select {
	case commit := <-d.rounds.commits:
		return commit
	default:
		return nil
	}
}

func (d *Driver) answer() {
	d.sources.eachWoken(func(s *Source) {
		if !s.begun {
			// Its last reader may have left frames in its buffer, of which the socket says nothing.
			s.begun, s.arrived = true, true
			d.readsOf(s).add(&s.reading)
		}
		d.answers.add(&s.flushing)
	})
	d.answers.serve(func(s *Source, now clock.Mono) clock.Mono {
		d.load.add(s, Outcome{})
		return s.flush(now)
	})
}
