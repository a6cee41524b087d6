package driver

import (
	"runtime/metrics"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// rouse ends the driver's wait for an event.
func (d *Driver) rouse() {
	if d.restsUntil.load() != 0 && d.restsUntil.nanos.Swap(0) != 0 {
		d.poller.interrupt()
	}
}

// rest ends a pass, and returns when the next should begin.
func (d *Driver) rest() {
	now := clock.Monotonic()
	d.review(now)
	d.rounds.wantedByDriver.Store(d.rhythm.gathers && d.usage.takesTurns() && d.threads.spare(d.began))
	next := now
	switch {
	case d.peers.behind() || d.clients.behind() || d.answers.behind():
	case d.rhythm.gathers:
		d.setAlarm()
		next = max(now, nextPass(d.began, d.rounds.ends.load(), d.pace.tick()))
		d.sleep(next.Sub(now))
	default:
		if next = max(now, d.due(now)); next > now {
			d.awaitEvent(now, next)
		}
	}
	d.overslept = max(clock.Monotonic().Sub(next), 0)
}

// nextPass returns when to follow a pass that began at the given time, while work gathers. The pass that is nearest
// to the end of the loop's round moves there, since writes wait for that. roundEnds is zero between two rounds.
func nextPass(began, roundEnds clock.Mono, every time.Duration) clock.Mono {
	if began.Add(roundSlack) < roundEnds && roundEnds < began.Add(every+every/2) {
		return roundEnds
	}
	return began.Add(every)
}

// sleep lets no socket wake a thread meanwhile.
func (d *Driver) sleep(length time.Duration) {
	switch d.poller.listen(false); {
	case length <= 0:
	case d.threads.spare(d.began):
		d.nap.take(length)
	default:
		d.watchdog.sleepWatched(length)
	}
}

// awaitEvent returns by until, or sooner if a socket has something or another goroutine rouses the driver.
func (d *Driver) awaitEvent(now, until clock.Mono) {
	d.cancelAlarm()
	d.poller.listen(true)
	d.poller.setDeadline(min(until.Sub(now), time.Hour))
	d.restsUntil.store(until)
	// Whoever brought news before that found the driver awake, and did not rouse it.
	if d.due(now) >= until {
		d.poller.wait()
	}
	d.restsUntil.store(0)
}

// due returns when the next pass must begin, if no socket has anything before.
func (d *Driver) due(now clock.Mono) clock.Mono {
	if d.stopped.Load() || d.sources.anyWoken.Load() || len(d.rounds.commits) > 0 {
		return 0
	}
	loop := d.rounds.due()
	if loop <= now && d.rounds.taken.Load() {
		loop = clock.Never // Its turner calls Wake when it lets go.
	}
	return min(loop, d.peers.due(), d.clients.due(), d.answers.due())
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
