package router

import (
	"container/list"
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

// sleep is a call's place among the long sleepers of a destination. The call leaves that list
// when it is sent again or ends, so the list keeps no finished call or its response in memory.
type sleep struct {
	at    *destination
	place *list.Element
	since clock.Mono
}

func (c *call) stopSleeping() {
	if c.sleep.at != nil {
		c.sleep.at.sleepers.Remove(c.sleep.place)
		c.sleep = sleep{}
	}
}

// owe replaces c's debt. A call sleeps at a destination only while its debt is to that one.
func (c *call) owe(d debt) {
	c.stopSleeping()
	c.debt = d
}

// backOff pauses c after an overload, for at least as long as the node asked. That is
// bounded, since the range may meanwhile pass to a node that has room.
func (r *Router) backOff(c *call, at *destination, now clock.Mono) {
	if c.overloads == 0 {
		r.overloaded[c.req.Caller]++
	}
	c.overloads++
	c.owe(debt{owed: true, refuser: at})
	asked := min(time.Duration(c.fault.retryAfterMillis)*time.Millisecond, longestBackOff)
	c.wake = now.Add(jitter(max(min(doubled(sweepEvery, c.overloads), longestBackOff), 2*asked)))
	if c.overloads >= longBackOffs && at.sleepers.Len() < maxSleepers {
		c.sleep = sleep{at, at.sleepers.PushBack(c), now}
	}
}

// forgetOverloads follows the end of c.
func (r *Router) forgetOverloads(c *call) {
	if c.overloads == 0 {
		return
	}
	c.stopSleeping()
	if r.overloaded[c.req.Caller]--; r.overloaded[c.req.Caller] == 0 {
		delete(r.overloaded, c.req.Caller)
	}
}

// recall follows a result from dest.
func (r *Router) recall(dest *destination, now clock.Mono) {
	first := dest.sleepers.Front()
	if first == nil {
		return
	}
	if c := first.Value.(*call); now.Sub(c.sleep.since) >= leastSleep && c.ctx.Err() == nil && r.pay(c, now) {
		r.dispatch(c, now)
	}
}
