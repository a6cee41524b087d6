package router

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// A frame is slow once the node has owed one for slowFrame, which leaves several sweeps before silence.
	slowFrame = 100 * time.Millisecond
	// longFrame takes that long at 5 Mbit/s. The sending of shorter frames is not followed.
	longFrame = 64 << 10
	// leastReceived in one sweep is less than a packet, and more than a proxy's pings.
	leastReceived = 256
	// A frame that is sent once the node has owed one for queuedFor is not why it is silent.
	queuedFor = 50 * time.Millisecond
)

// Meter is a Stream that counts its connection's bytes, as package meter does.
type Meter interface {
	Received() int64
	Sent() (written, left int64)
}

// transit tells a slow frame from silence. Nothing can pass a frame on its connection, so
// the node cannot be heard meanwhile, and a copy of a request would only share the same link.
type transit struct {
	// meter is nil unless a stream that has one is open.
	meter Meter
	// moved is when a slow frame was last seen to move.
	moved clock.Mono
	// received and left are the meter's counts when it was last read.
	received, left int64
	// long are the long frames that may not have left, oldest first.
	long []outgoing
}

// outgoing is a frame that was sent at some time, and has left once the meter's count reaches end.
type outgoing struct {
	at  clock.Mono
	end int64
}

// sending is told of each long frame.
func (t *transit) sending(size int, now clock.Mono) {
	if t.meter == nil {
		return
	}
	start, _ := t.meter.Sent()
	if n := len(t.long); n > 0 {
		start = max(start, t.long[n-1].end)
	}
	t.long = append(t.long, outgoing{now, start + int64(size)})
}

// hear forgets the long frames that have left. Nothing else does, since a paused node's kernel
// takes frames too, and only the first can excuse its silence.
func (t *transit) hear() {
	if len(t.long) > 0 {
		_, left := t.meter.Sent()
		t.long = slices.DeleteFunc(t.long, func(f outgoing) bool { return f.end <= left })
	}
}

// check is a sweep's work, for a node that has owed a frame since the given time, and may do so for patience.
func (t *transit) check(owed, now clock.Mono, patience time.Duration) {
	if t.meter == nil {
		return
	}
	received := t.meter.Received()
	moving := received-t.received >= leastReceived
	t.received = received
	if len(t.long) > 0 && t.long[0].at.Sub(owed) < queuedFor {
		_, left := t.meter.Sent()
		moving = moving || t.left < left && left < t.long[0].end
		t.left = left
	}
	if moving && now.Sub(owed) >= min(slowFrame, patience/2) {
		t.moved = now
	}
}
