package router

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// A call that no node has been sent rests: sweeps leave it alone until it is to wake, or until something
// happens to its node, its flow's lease or the call that it has joined. A backlog then costs the router next to nothing.

const (
	// A pause under shortestRest, as in a failover, is not worth leaving the sweeps for.
	shortestRest = 5 * sweepEvery
	// longestRest bounds how late a resting call is found to have been cancelled.
	longestRest = time.Second
)

// roster has calls in no order.
type roster []*call

func (l *roster) add(c *call) { c.roster, c.index, *l = l, len(*l), append(*l, c) }

// remove puts the last call in c's place.
func (l *roster) remove(c *call) {
	calls, last := *l, len(*l)-1
	calls[c.index] = calls[last]
	calls[c.index].index = c.index
	calls[last], *l, c.roster = nil, calls[:last], nil
}

// resting is a timing wheel of calls.
type resting struct {
	// slots has each call under the tick in which its rest ends. None of those is before next.
	slots [longestRest/sweepEvery + 1]roster
	next  tick
	count int
}

// tick counts sweeps' intervals.
type tick int64

func tickOf(t clock.Mono) tick { return tick(t / clock.Mono(sweepEvery)) }

func (w *resting) slot(t tick) *roster { return &w.slots[uint64(t)%uint64(len(w.slots))] }

// delist takes c from the calls that are swept, or from those that rest.
func (r *Router) delist(c *call) {
	if c.roster != &r.calls {
		r.resting.count--
	}
	c.roster.remove(c)
}

// restByAge returns how long c may go without a look. So a call gets only a few, however long it waits.
func (c *call) restByAge(now clock.Mono) time.Duration { return min(now.Sub(c.started)/2, longestRest) }

// rest takes c out of the sweeps until it is to wake, if it only waits.
func (r *Router) rest(c *call, now clock.Mono) {
	a, until := c.current, c.wake
	switch {
	case c.finished || c.relayed || until < now.Add(shortestRest):
		return
	case a == nil:
		until = min(until, now.Add(c.restByAge(now)))
	case a.stage != held || a.dest.suspect:
		return
	}
	w := &r.resting
	end := min(tickOf(until), w.next+tick(len(w.slots))-1)
	if end < w.next || end <= tickOf(now) {
		return
	}
	if a != nil {
		a.flow.resting, a.dest.windows.resting = true, true
	}
	r.delist(c)
	w.slot(end).add(c)
	w.count++
}

// stir ends c's rest, if it has one.
func (r *Router) stir(c *call) {
	if c.roster != &r.calls {
		r.delist(c)
		r.calls.add(c)
	}
}

// stirDue ends the rests that are over within the tick that now is in.
func (r *Router) stirDue(now clock.Mono) {
	w := &r.resting
	for ; w.count > 0 && w.next <= tickOf(now); w.next++ {
		slot := w.slot(w.next)
		for _, c := range *slot {
			r.calls.add(c)
		}
		w.count, *slot = w.count-len(*slot), nil
	}
	w.next = tickOf(now) + 1
}

// stirFlow follows the finding that a's range has another holder, to which all of its flow must go.
func (r *Router) stirFlow(a *attempt) {
	if f := a.flow; f != nil && f.resting {
		f.resting = false
		for _, other := range f.attempts {
			other.call.wake = 0
			r.stir(other.call)
		}
	}
}

// stirAll ends the rests of all that wait for a suspect.
func (r *Router) stirAll(dest *destination) {
	if dest.windows.resting {
		dest.windows.resting = false
		for a := range valuesOf(r, dest.pending) {
			r.stir(a.call)
		}
	}
}
