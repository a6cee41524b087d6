package clock

import (
	"sync/atomic"
	"time"
)

const (
	// MaxLead is how far ahead of a node's logical clock a caller's timestamp may be. Nothing shows that the
	// cluster gave it out, and it spreads to every range, so it gets only the benefit of two healthy clocks' skew.
	MaxLead = 500 * time.Millisecond
	// leadMargin is more than two nodes' views of the cluster's time can differ.
	leadMargin = time.Second
	// publishStep keeps a busy node from writing the shared reading for every entry.
	publishStep = 10 * time.Millisecond
)

// Logical is a node's logical clock, which gives log entries their timestamps. It usually
// reads the cluster's time. After wall clocks have been stepped back, committed timestamps
// are ahead of that time, and a feed's marks would stand still until it had caught up.
// So the clock goes on from the highest committed timestamp, at half speed, until the two meet.
//
// No safety rule depends on it. One goroutine calls Observe, and any may call the other methods.
type Logical struct {
	// origin is what the half-speed clock would have read when the monotonic clock read zero.
	origin Timestamp
	// floor is a recent reading of the half-speed clock.
	floor atomic.Int64
}

// Observe takes note of a committed timestamp, and of the time that has passed.
func (c *Logical) Observe(committed Timestamp, now Mono) {
	ticks := Timestamp(0).Add(time.Duration(now) / 2)
	c.origin = max(c.origin, committed-ticks)
	if reading := c.origin + ticks; reading > Timestamp(c.floor.Load()).Add(publishStep) {
		c.floor.Store(int64(reading))
	}
}

// Read returns the clock's reading at the cluster's time now.
func (c *Logical) Read(now Wall) Timestamp { return max(Timestamp(c.floor.Load()), TimestampOf(now)) }

// Admits reports whether a write may be stamped above a timestamp that its caller gives.
// The limit moves with the clock only when that is further ahead than callers can have put it.
// Otherwise a caller could raise it by MaxLead with every write.
func (c *Logical) Admits(given Timestamp, now Wall) bool {
	limit, reading := TimestampOf(now).Add(MaxLead), c.Read(now)
	if reading > limit.Add(leadMargin) {
		limit = reading.Add(leadMargin)
	}
	return given <= max(limit, reading)
}
