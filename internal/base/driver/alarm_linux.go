package driver

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is a timer of the kernel's, for one goroutine that must not oversleep.
//
// One of Go's belongs to the thread that set it. If that thread then marks for the garbage collector, and no other is
// idle, it fires only when the marking is over. That took up to 130 ms on loaded nodes: see journal/slow-machines.md.
// It would also wake a thread at each time that it had been set for, however often it was put off.
type Alarm struct{ timer watchedFile }

// NewAlarm returns one that is not set. Close must follow.
func NewAlarm() (*Alarm, error) {
	timer, err := watch(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC))
	return &Alarm{timer}, err
}

// Set replaces the alarm's time. Zero cancels it.
func (a *Alarm) Set(after time.Duration) {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.timer.fd), 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0); errno != 0 {
		panic(os.NewSyscallError("timerfd_settime", errno)) // Only a bad argument makes it fail.
	}
}

// Await returns when the alarm rings. It reports false once Stop has been called.
func (a *Alarm) Await() bool {
	var rings [8]byte
	_, err := a.timer.Read(rings[:])
	return err == nil
}

// Stop may be called once, by any goroutine.
func (a *Alarm) Stop() {
	_ = a.timer.SetReadDeadline(time.Unix(1, 0)) // It fails only once the alarm is closed.
}

// Close must not overlap Set.
func (a *Alarm) Close() {
	_ = a.timer.Close() // Nothing was written to it, so an error loses nothing.
}
