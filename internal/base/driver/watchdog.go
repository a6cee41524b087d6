package driver

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// passTimeout is how long a pass may take before a new driver goes on with it. Passes keep putting the
// alarm off, so that no thread wakes for it. They add alarmSlack, so that most of them need not.
const passTimeout, alarmSlack = 2 * time.Millisecond, time.Millisecond

// watchdog replaces a driver that is held up. It goes by time alone, so it needs to know
// nothing of where a step can wait: a table's read, a lock and a write stall all look the same.
type watchdog struct {
	alarm *Alarm
	// risked is not zero while the driver is inside risk. Whoever swaps it for zero decides who drives next.
	risked atomic.Uint64
	// rang means that the alarm has rung since it was last set.
	rang atomic.Bool
	// wakes ends the sleep of a driver whose own timer is held up.
	wakes chan struct{}
	// warnings carries the calls to ExpectWait.
	warnings chan struct{}

	// The rest belongs to the present driver.

	// risks numbers the calls to risk, so that a former driver cannot end a later one's.
	risks uint64
	// ringsAt is zero while the alarm is not set.
	ringsAt clock.Mono
	// sleep times the driver's sleeps.
	sleep *time.Timer
}

// risk runs a job that may take long, and reports whether the caller still drives. If not, it must
// touch nothing that belongs to the present driver.
func (d *Driver) risk(job func()) (drives bool) {
	w := &d.watchdog
	w.risks++
	mine := w.risks
	d.setAlarm()
	w.risked.Store(mine)
	if w.rang.Swap(false) {
		// It may have rung before the job was published, and found nobody to relieve.
		w.alarm.Set(passTimeout)
	}
	job()
	return w.risked.CompareAndSwap(mine, 0)
}

// setAlarm sees to it that the alarm rings, though not before this pass has used up passTimeout.
func (d *Driver) setAlarm() {
	if w := &d.watchdog; w.ringsAt < d.began.Add(passTimeout) {
		w.ringsAt = d.began.Add(passTimeout + alarmSlack)
		w.alarm.Set(passTimeout + alarmSlack)
	}
}

func (d *Driver) cancelAlarm() {
	if w := &d.watchdog; w.ringsAt != 0 {
		w.ringsAt = 0
		w.alarm.Set(0)
	}
}

// sleepWatched sleeps by one of Go's timers, which ends a sleep sooner than an Alarm does while all threads are busy.
// The alarm ends it if a garbage collection holds that timer up. A ring from before only brings the next pass forward.
func (w *watchdog) sleepWatched(length time.Duration) {
	w.sleep.Reset(length)
	select {
	case <-w.sleep.C:
	case <-w.wakes:
	}
}

// watch runs until the driver stops.
func (d *Driver) watch() {
	for w := &d.watchdog; w.alarm.Await(); {
		w.rang.Store(true)
		select {
		case w.wakes <- struct{}{}:
		default:
		}
		d.relieve()
	}
}

// relieve starts a new driver, if the present one is inside risk.
func (d *Driver) relieve() {
	if d.watchdog.risked.Swap(0) != 0 {
		d.counts.reliefs.Add(1)
		// The old driver may have been about to run these.
		d.requests.Start()
		d.running.Go(d.drive)
	}
}

// ExpectWait says that the caller is about to wait for the disk. If the driver is running requests, it may
// be that caller, and so is relieved without waiting for the alarm. A false warning costs one wake-up.
func (d *Driver) ExpectWait() {
	if d.inRequests.Load() && d.watchdog.risked.Load() != 0 {
		select {
		case d.watchdog.warnings <- struct{}{}:
		default:
		}
	}
}

// heedWarnings runs until stopped is closed.
func (d *Driver) heedWarnings(stopped <-chan struct{}) {
	for {
		select {
		case <-d.watchdog.warnings:
			d.relieve()
		case <-stopped:
			return
		}
	}
}
