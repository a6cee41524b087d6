//go:build !linux

package driver

import "time"

// Alarm is one of Go's timers here. Its methods are described in alarm_linux.go.
type Alarm struct {
	timer   *time.Timer
	stopped chan struct{}
}

func NewAlarm() (*Alarm, error) {
	a := &Alarm{time.NewTimer(time.Hour), make(chan struct{})}
	a.Set(0)
	return a, nil
}

func (a *Alarm) Set(after time.Duration) {
	if after == 0 {
		a.timer.Stop()
	} else {
		a.timer.Reset(after)
	}
}

func (a *Alarm) Await() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.stopped:
		return false
	}
}

func (a *Alarm) Stop()  { close(a.stopped) }
func (a *Alarm) Close() { a.timer.Stop() }
