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
	// risked is not zero while the driver is inside risk. Whoever swaps it for zero decides who drives next.
	risked atomic.Uint64
	// rang means that the alarm has rung since it was last set.
	rang atomic.Bool
	// warnings carries the calls to ExpectWait.
	warnings chan struct{}

	// The rest belongs to the present driver.

	// risks numbers the calls to risk, so that a former driver cannot end a later one's.
	risks uint64
	// ringsAt is zero while the alarm is not set.
	ringsAt clock.Mono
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
		d.poller.setAlarm(passTimeout)
	}
	job()
	return w.risked.CompareAndSwap(mine, 0)
}

// setAlarm sees to it that the alarm rings, though not before this pass has used up passTimeout.
func (d *Driver) setAlarm() {
	if w := &d.watchdog; w.ringsAt < d.began.Add(passTimeout) {
		w.ringsAt = d.began.Add(passTimeout + alarmSlack)
		d.poller.setAlarm(passTimeout + alarmSlack)
	}
}

func (d *Driver) cancelAlarm() {
	if w := &d.watchdog; w.ringsAt != 0 {
		w.ringsAt = 0
		d.poller.setAlarm(0)
	}
}

// watch runs until the driver stops.
func (d *Driver) watch() {
	for w := &d.watchdog; d.poller.awaitAlarm(); {
		w.rang.Store(true)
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
