package router

import (
	"container/heap"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// A call that waits for room at a working node rests: sweeps leave it alone until its time is up, its
// node falls silent or its flow's lease moves. A backlog then costs the router next to nothing.

// longestRest bounds how late a resting call is found to have been cancelled.
const longestRest = time.Second

// resting is a heap of calls, with the first that a sweep must look at on top.
type resting []*call

// enlist has sweeps look at c.
func (r *Router) enlist(c *call) { c.index, r.calls = len(r.calls), append(r.calls, c) }

// delist takes c from the calls that are swept or from those that rest. The last of the former takes its place.
func (r *Router) delist(c *call) {
	if c.restsUntil != 0 {
		heap.Remove(&r.resting, c.index)
		c.restsUntil = 0
		return
	}
	last := len(r.calls) - 1
	r.calls[c.index] = r.calls[last]
	r.calls[c.index].index = c.index
	r.calls[last] = nil
	r.calls = r.calls[:last]
}

// rest takes the call of a held attempt out of the sweeps. Its rests grow with its age.
func (r *Router) rest(a *attempt, now clock.Mono) {
	c := a.call
	r.delist(c)
	c.restsUntil = min(max(c.wake, now.Add(min(now.Sub(c.started)/2, longestRest))), now.Add(min(c.timeLeft(now), longestRest)))
	a.flow.resting, a.dest.windows.resting = true, true
	heap.Push(&r.resting, c)
}

// stir ends c's rest, if it has one.
func (r *Router) stir(c *call) {
	if c.restsUntil != 0 {
		r.delist(c)
		r.enlist(c)
	}
}

// stirDue ends the rests that are over.
func (r *Router) stirDue(now clock.Mono) {
	for len(r.resting) > 0 && r.resting[0].restsUntil <= now {
		r.stir(r.resting[0])
	}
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

func (h resting) Len() int { return len(h) }

func (h resting) Less(i, j int) bool { return h[i].restsUntil < h[j].restsUntil }

func (h resting) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *resting) Push(x any) {
	c := x.(*call)
	c.index, *h = len(*h), append(*h, c)
}

func (h *resting) Pop() any {
	last := len(*h) - 1
	c := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return c
}
