package router

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// An overloaded node takes requests in spells. New ones follow each result, and so find
// those spells, while one that sleeps for a second can miss every one. So each result
// also recalls a long sleeper.
const (
	longestBackOff = time.Second
	// longBackOffs is how many refusals in a row make a call a long sleeper.
	longBackOffs = 4
	// A node may serve some requests and refuse all of another kind, so each sleeps this long.
	leastSleep = 100 * time.Millisecond
	// With more than maxSleepers, a flood's credit would go to calls about to time out.
	maxSleepers = 4096
)

// sleeper is one backing off of a call.
type sleeper struct {
	call      *call
	overloads int
	since     clock.Mono
}

// asleep reports whether the call is still in that backoff, at dest.
func (s sleeper) asleep(dest *destination) bool {
	return !s.call.finished && s.call.overloads == s.overloads && s.call.debt.refuser == dest
}

// backOff pauses c after an overload, for at least as long as the node asked. That is
// bounded, since the range may meanwhile pass to a node that has room.
func (r *Router) backOff(c *call, at *destination, now clock.Mono) {
	if c.overloads == 0 {
		r.overloaded[c.req.Caller]++
	}
	c.overloads, c.debt = c.overloads+1, debt{owed: true, refuser: at}
	asked := min(time.Duration(c.fault.retryAfterMillis)*time.Millisecond, longestBackOff)
	c.wake = now.Add(jitter(max(min(doubled(sweepEvery, c.overloads), longestBackOff), 2*asked)))
	if c.overloads >= longBackOffs && len(at.sleepers) < maxSleepers {
		at.sleepers = append(at.sleepers, sleeper{c, c.overloads, now})
	}
}

// forgetOverloads follows the end of c.
func (r *Router) forgetOverloads(c *call) {
	if c.overloads == 0 {
		return
	}
	if r.overloaded[c.req.Caller]--; r.overloaded[c.req.Caller] == 0 {
		delete(r.overloaded, c.req.Caller)
	}
}

// recall follows a result from dest.
func (r *Router) recall(dest *destination, now clock.Mono) {
	dest.dropAwake()
	if len(dest.sleepers) == 0 || now.Sub(dest.sleepers[0].since) < leastSleep {
		return
	}
	if c := dest.sleepers[0].call; c.ctx.Err() == nil && r.pay(c, now) {
		r.dispatch(c, now)
	}
}

// dropAwake leaves the first of the sleepers one that is asleep.
func (dest *destination) dropAwake() {
	for len(dest.sleepers) > 0 && !dest.sleepers[0].asleep(dest) {
		dest.sleepers[0], dest.sleepers = sleeper{}, dest.sleepers[1:]
	}
}
