// Package clock reads the wall clock and the monotonic clock as two separate
// numbers. A time.Time would compare on the monotonic one alone, and lease
// rules need both: a paused virtual machine can stop the one, and skew can step
// the other.
package clock

import (
	"math"
	"time"
)

// Mono is an instant on one process's monotonic clock. It means nothing to any
// other process. Readings are above zero, so the zero value is "not yet".
type Mono int64

// Never is later than every reading.
const Never Mono = math.MaxInt64

// Add returns the instant d after m.
func (m Mono) Add(d time.Duration) Mono { return m + Mono(d) }

// Sub returns the time from earlier to m.
func (m Mono) Sub(earlier Mono) time.Duration { return time.Duration(m - earlier) }

// Wall is a wall clock reading, in nanoseconds since the Unix epoch.
type Wall int64

// Add returns the instant d after w.
func (w Wall) Add(d time.Duration) Wall { return w + Wall(d) }

// Sub returns the time from earlier to w.
func (w Wall) Sub(earlier Wall) time.Duration { return time.Duration(w - earlier) }

// Time returns w for display.
func (w Wall) Time() time.Time { return time.Unix(0, int64(w)) }

// UnixMilli returns w in milliseconds since the Unix epoch.
func (w Wall) UnixMilli() int64 { return int64(w) / int64(time.Millisecond) }

// Time is one instant on both clocks.
type Time struct {
	Wall Wall
	Mono Mono
}

// Add returns the instant d after t.
func (t Time) Add(d time.Duration) Time { return Time{t.Wall.Add(d), t.Mono.Add(d)} }

// Before reports whether t is before deadline on both clocks.
func (t Time) Before(deadline Time) bool { return t.Wall < deadline.Wall && t.Mono < deadline.Mono }

// Clock is safe for concurrent use.
type Clock interface {
	Now() Time
}

// System is the machine's clock.
type System struct{}

var origin = time.Now().Add(-time.Nanosecond)

// Now reads both clocks.
func (System) Now() Time {
	now := time.Now()
	return Time{Wall: Wall(now.UnixNano()), Mono: Mono(now.Sub(origin))}
}

// Monotonic reads the machine's monotonic clock alone, which takes half as long as System.Now.
func Monotonic() Mono { return Mono(time.Since(origin)) }
