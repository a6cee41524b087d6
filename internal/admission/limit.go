package admission

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
)

// Limit is what keeps a queued request from starting.
type Limit uint8

const (
	// noLimit means that the request only waits behind others.
	noLimit Limit = iota
	unreadLimit
	writesLimit
	backlogLimit
	gateLimit
	longLimit
)

// String returns the limit's name in logs and metrics.
func (l Limit) String() string { return waitedTooLong[l].label }

// limitOn returns what holds back the first request of a client's flow, which must have one.
func (c *Controller) limitOn(cl *Client, k class, now clock.Mono) Limit {
	switch {
	case !cl.reading():
		return unreadLimit
	case k.writes() && !c.backlog.takesWrite(0):
		return backlogLimit
	case k.long():
		return longLimit
	case cl.flows[k].window >= clientWindow || c.queues.window[k] >= writeWindow:
		return writesLimit
	case !c.gate.open(now):
		return gateLimit
	}
	return noLimit
}

// noteLimits records what holds each flow back. By the time that a request starts, that has passed.
func (c *Controller) noteLimits(now clock.Mono) {
	for _, cl := range c.queues.clients {
		for k := read; k < classes && cl.waiting > 0; k++ {
			if f := &cl.flows[k]; f.first() != nil {
				if limit := c.limitOn(cl, k, now); limit != noLimit {
					f.limit, f.limitedAt = limit, now
				}
			}
		}
	}
}

// endWait follows the ticket's leaving the queue f.
func (t *Ticket) endWait(f *flow, now clock.Mono) {
	t.times.queued += max(now.Sub(t.since), 0)
	if t.times.changed = now; f.limitedAt >= t.since {
		t.times.limit = f.limit
	}
}

// expiry returns the refusal of a request that has waited too long.
func (t *Ticket) expiry() *Refusal {
	if t.class.long() {
		return waitedTooLong[longLimit]
	}
	return waitedTooLong[t.times.limit]
}
