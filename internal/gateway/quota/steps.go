package quota

import (
	"sync"
	"time"
)

// A receiver whose buffer is full reopens its window only once a sixteenth or more is free. Between
// those steps a slow reader looks just like a paused one, so it is judged by the steps that it has taken.
const (
	// firstStep is allowed beside StallTime. A paused reader still goes before a waiter's Patience ends.
	firstStep = 2 * StallTime
	// A step is what moves within stepPause after a pause as long. It earns time for up to maxStep bytes.
	stepPause = time.Second
	maxStep   = 1 << 20
)

// socket returns how many bytes its peer has acknowledged, or 0 if the kernel does not say, and
// whether others are waiting for it, as they do while its receive buffer is full.
type socket func() (acked int64, full bool)

// outgoing prefers the kernel's count to written. A blocked write returns only once a third of the
// socket's buffer is free, so by that a slow reader would seem to stall for seconds at a time.
func outgoing(s socket, written func() int64, cut func()) Link {
	r := &receiver{socket: s, written: written}
	return Link{Moved: r.moved, Cut: cut, Unseen: r.unseen}
}

// receiver is the far end of a socket.
type receiver struct {
	socket  socket
	written func() int64

	mu    sync.Mutex
	acked int64
	// fullSince is when its buffer was first seen to be full at acked, or zero if it is not.
	fullSince time.Time
	// step is the size of its latest step, which began at stepAt.
	step   int64
	stepAt time.Time
}

func (r *receiver) moved() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	acked, full := r.socket()
	if acked == 0 {
		return r.written()
	}
	if acked > r.acked && !r.fullSince.IsZero() && time.Since(r.fullSince) >= stepPause {
		r.step, r.stepAt = 0, time.Now()
	}
	if time.Since(r.stepAt) < stepPause {
		r.step = min(r.step+acked-r.acked, maxStep)
	}
	if acked > r.acked || !full {
		r.acked, r.fullSince = acked, time.Time{}
	}
	if full && r.fullSince.IsZero() {
		r.fullSince = time.Now()
	}
	return acked
}

// unseen is what the slowest reader that is not cut off would need for its next step.
func (r *receiver) unseen() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.fullSince.IsZero() {
		return 0
	}
	return max(firstStep, StallTime*time.Duration(r.step)/progressBytes)
}
