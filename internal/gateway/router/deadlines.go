package router

import (
	"cmp"
	"context"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// deadlines is a hashed timing wheel of the calls whose time the router itself must end. Every slice of a
// sweep turns it, since a whole pass over a backlog can take seconds.
type deadlines struct {
	// slots has each call under the tick of its deadline. None of those is before next.
	slots [256][]deadline
	next  tick
}

// deadline repeats its call's, so that passing over one that is not due reads no call.
type deadline struct {
	call *call
	at   clock.Mono
}

// watch is a call's place among the deadlines, if it has one.
type watch struct {
	slot  *[]deadline
	index int
}

func (w *deadlines) slot(t tick) *[]deadline { return &w.slots[uint64(t)%uint64(len(w.slots))] }

// add passes over a call whose own goroutine is waiting for its context's deadline.
func (w *deadlines) add(c *call) {
	if _, set := c.ctx.Deadline(); !set || c.waiter == nil {
		slot := w.slot(max(tickOf(c.deadline), w.next))
		c.watch, *slot = watch{slot, len(*slot)}, append(*slot, deadline{c, c.deadline})
	}
}

// remove puts the last call of c's slot in its place.
func (w *deadlines) remove(c *call) {
	if c.watch.slot == nil {
		return
	}
	slot, last := *c.watch.slot, len(*c.watch.slot)-1
	slot[c.watch.index] = slot[last]
	slot[last].call.watch.index = c.watch.index
	slot[last], *c.watch.slot, c.watch = deadline{}, slot[:last], watch{}
}

// expire fails every call whose time is up.
func (r *Router) expire(now clock.Mono) {
	w, present := &r.deadlines, tickOf(now)
	for t := max(w.next, present-tick(len(w.slots))+1); t <= present; t++ {
		// Failing a call ends no other, and moves the slot's last into its place.
		slot := w.slot(t)
		for i := len(*slot) - 1; i >= 0; i-- {
			if due := (*slot)[i]; due.at <= now {
				r.fail(due.call, cmp.Or(due.call.ctx.Err(), context.DeadlineExceeded))
			}
		}
		if len(*slot) == 0 {
			*slot = nil
		}
	}
	w.next = present
}
