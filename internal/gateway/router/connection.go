package router

import (
	"context"
	"errors"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// A client redials a node that has owed it a frame for between half of redialAfter and all
	// of it. Something on the way may be taking the connection's bytes and delivering none.
	redialAfter = 1800 * time.Millisecond
	// A long frame on a slow link is just as silent, and would never arrive if it were always
	// cut short. So the wait doubles with each redial of a connection that had worked, up to
	// maxDoublings times, until there has been none for redialsForgotten. If the calls that a redial
	// interrupted end with no further silence, the connection was at fault, and the wait is short again.
	maxDoublings     = 5
	redialsForgotten = time.Minute
	// A client closes a connection that it has not used for between idleAfter and twice that.
	idleAfter = time.Minute
)

var (
	errSilent = errors.New("the connection is silent")
	errIdle   = errors.New("the connection is idle")
)

// connection decides when a client hangs up on a node. A node's own connections are its transport's.
type connection struct {
	hangUp context.CancelCauseFunc
	// active is when the present stream was begun, or last brought a frame.
	active      clock.Mono
	established bool
	// closing means that the stream has been found idle, and must carry no more requests.
	closing bool
	timeout time.Duration

	redials    int
	lastRedial clock.Mono
	// interrupted has the calls that the last redial cut short, while redialled says that its outcome is open.
	interrupted []*call
	redialled   bool
}

func (c *connection) begin(hangUp context.CancelCauseFunc, timeout time.Duration, now clock.Mono) {
	c.hangUp, c.active, c.established, c.closing, c.timeout = hangUp, now, false, false, timeout
}

// hear takes any frame, and reports whether it is the stream's first.
func (c *connection) hear(now clock.Mono) (first bool) {
	first = !c.established
	c.active, c.established = now, true
	return first
}

// reviewRedial forgets the doubling once the calls that the last redial interrupted have ended.
func (c *connection) reviewRedial() {
	for len(c.interrupted) > 0 && c.interrupted[0].finished {
		c.interrupted = c.interrupted[1:]
	}
	if c.redialled && len(c.interrupted) == 0 {
		c.redials, c.interrupted, c.redialled = 0, nil, false
	}
}

// checkSilence is told since when the node has owed a frame, and the attempts that it has yet to answer.
func (c *connection) checkSilence(owed, now clock.Mono, pending map[uint64]*attempt) {
	silent := now.Sub(max(owed, c.active))
	if c.established && silent > redialAfter/2 {
		// If any of those calls is still waiting, the new connection has done no better.
		c.reviewRedial()
		c.interrupted, c.redialled = nil, false
	}
	if silent <= c.timeout {
		return
	}
	if c.established {
		if now.Sub(c.lastRedial) > redialsForgotten+silent {
			c.redials = 0
		}
		if silent <= c.timeout<<c.redials {
			return
		}
		c.redials, c.lastRedial = min(c.redials+1, maxDoublings), now
		c.redialled = true
		for _, a := range pending {
			c.interrupted = append(c.interrupted, a.call)
		}
	}
	c.active = now
	c.hangUp(errSilent)
}

// closeWhenIdle watches the stream whose context is ctx, until the timer is stopped.
func (r *Router) closeWhenIdle(ctx context.Context, dest *destination) (timer *time.Timer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	timer = time.AfterFunc(idleAfter, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		switch c := &dest.connection; {
		case ctx.Err() != nil:
		case len(dest.pending) == 0 && r.monotonic().Sub(c.active) >= idleAfter:
			c.closing, dest.owed = true, 0
			c.hangUp(errIdle)
		default:
			timer.Reset(idleAfter)
		}
	})
	return timer
}
