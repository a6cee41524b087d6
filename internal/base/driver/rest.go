package driver

import (
	"runtime/metrics"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// restState says what must rouse the driver.
type restState uint32

const (
	// awake includes a driver that sleeps until its next tick, which nothing hurries.
	awake restState = iota
	// inRound means that it waits for an event, and that the loop's mail can wait for the round to end.
	inRound
	betweenRounds
)

// rouse ends the driver's wait for an event.
func (d *Driver) rouse() {
	if restState(d.resting.Load()) != awake && restState(d.resting.Swap(uint32(awake))) != awake {
		d.poller.interrupt()
	}
}

// rest ends a pass, and returns when the next should begin.
func (d *Driver) rest() {
	now := clock.Monotonic()
	d.review(now)
	switch {
	case d.peers.behind() || d.clients.behind() || d.answers.behind():
	case d.rhythm.gathers:
		d.setAlarm()
		d.sleep(d.began.Add(tick).Sub(now))
	default:
		d.awaitEvent(now)
	}
}

// sleep lets no socket wake a thread meanwhile.
func (d *Driver) sleep(length time.Duration) {
	switch d.poller.listen(false); {
	case length <= 0:
	case d.threads.spare(d.began):
		sleepOnThread(length)
	default:
		time.Sleep(length)
	}
}

// awaitEvent returns once a socket has something, another goroutine rouses the driver, or anything is due.
func (d *Driver) awaitEvent(now clock.Mono) {
	until, state := d.due()
	if until <= now {
		return
	}
	d.cancelAlarm()
	d.poller.listen(true)
	d.poller.setDeadline(min(until.Sub(now), time.Hour))
	d.resting.Store(uint32(state))
	// Whoever brought news before that found the driver awake, and did not rouse it.
	if still, same := d.due(); still >= until && same == state {
		d.poller.wait()
	}
	d.resting.Store(uint32(awake))
}

// due returns when the next pass must begin, if no socket has anything before.
func (d *Driver) due() (clock.Mono, restState) {
	if d.stopped.Load() || d.sources.anyWoken.Load() {
		return 0, awake
	}
	due, state := min(d.peers.due(), d.clients.due(), d.answers.due()), inRound
	if !d.inLoop.Load() {
		if due = min(due, d.rounds.due()); d.rounds.ends == 0 {
			state = betweenRounds
		}
	}
	return due, state
}

// countThreadsEvery spaces the questions to Go's scheduler, each of which takes its lock.
const countThreadsEvery = 5 * time.Millisecond

// threads knows whether the process has threads to spare.
//
// An ordinary sleep costs several context switches, as Go passes the thread's work on and back.
// Sleeping without telling it costs one, but keeps one of GOMAXPROCS from all other goroutines.
type threads struct {
	countedAt clock.Mono
	idle      bool
	samples   [3]metrics.Sample
}

// spare reports whether there was lately a thread that no goroutine wanted.
func (t *threads) spare(now clock.Mono) bool {
	if now.Sub(t.countedAt) >= countThreadsEvery {
		s := &t.samples
		s[0].Name, s[1].Name, s[2].Name = "/sched/goroutines/running:goroutines", "/sched/goroutines/runnable:goroutines", "/sched/gomaxprocs:threads"
		metrics.Read(s[:])
		t.countedAt, t.idle = now, s[0].Value.Uint64()+s[1].Value.Uint64() < s[2].Value.Uint64()
	}
	return t.idle
}
