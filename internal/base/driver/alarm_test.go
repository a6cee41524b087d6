package driver

import (
	"testing"
	"time"
)

// An hour's timer stands for one that a garbage collection holds up.
func TestTheAlarmEndsASleepWhoseTimerDoesNotFire(t *testing.T) {
	alarm, err := NewAlarm()
	if err != nil {
		t.Fatal(err)
	}
	defer alarm.Close()
	d := &Driver{watchdog: watchdog{alarm: alarm, sleep: time.NewTimer(0), wakes: make(chan struct{}, 1)}}
	watched, woke := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(watched)
		d.watch()
	}()
	d.setAlarm()
	go func() {
		defer close(woke)
		d.watchdog.sleepWatched(time.Hour)
	}()
	receive(t, woke, "the end of the sleep")
	alarm.Stop()
	receive(t, watched, "the end of the watchdog")
}
