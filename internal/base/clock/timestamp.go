package clock

import "time"

// Timestamp is a reading of a range's logical clock, in microseconds since the Unix epoch.
// It follows the cluster's time while that rises, and goes on by single steps while it does
// not. So a wrong wall clock can make a timestamp inexact, but cannot put two out of order.
// Readings are above zero.
type Timestamp int64

// Next returns the timestamp of an event that follows t, at the cluster's time now.
func (t Timestamp) Next(now Wall) Timestamp { return max(t+1, TimestampOf(now)) }

// TimestampOf returns the timestamp that stands for a wall time.
func TimestampOf(w Wall) Timestamp { return Timestamp(int64(w) / int64(time.Microsecond)) }

// Add returns the timestamp that is d after t.
func (t Timestamp) Add(d time.Duration) Timestamp { return t + Timestamp(d.Microseconds()) }

// UnixMilli returns t in milliseconds since the Unix epoch.
func (t Timestamp) UnixMilli() int64 { return int64(t) / 1000 }
