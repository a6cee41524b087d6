package router

import "sync"

// intake gathers callers' business, so that only one of them at a time waits for
// Router.mu. The goroutines that read responses need that lock too. If they queued
// for it behind every caller, a backlog would stop the reading that clears it.
type intake struct {
	mu sync.Mutex
	// calls has each call once when it starts, and again if its context ends first.
	calls []*call
	// serving means that some goroutine is taking the calls in, and owns the rest. It has yet to come to batch[next:].
	serving bool
	batch   []*call
	next    int
}

// intakeSlice is how many calls are taken in under the lock at once, which takes about a millisecond. If
// all that had gathered were, each turn would gather more for the next, and a stream would get one frame in between.
const intakeSlice = 256

func (r *Router) submit(c *call) {
	in := &r.intake
	in.mu.Lock()
	in.calls = append(in.calls, c)
	first := !in.serving
	in.serving = true
	in.mu.Unlock()
	// A caller serves one slice, and leaves any more to a goroutine.
	if first && r.takeIn() {
		go func() {
			for r.takeIn() {
			}
		}()
	}
}

// takeIn serves some of the calls that are waiting, and reports whether there are more.
func (r *Router) takeIn() (more bool) {
	in := &r.intake
	r.mu.Lock()
	if in.next == len(in.batch) {
		in.mu.Lock()
		in.batch, in.calls, in.next = in.calls, in.batch[:0], 0
		in.mu.Unlock()
	}
	calls := in.batch[in.next:min(in.next+intakeSlice, len(in.batch))]
	in.next += len(calls)

	now := r.monotonic()
	for _, c := range calls {
		switch {
		case !c.begun:
			c.begun = true
			r.begin(c, now)
		case !c.finished:
			r.fail(c, c.ctx.Err())
		}
	}
	clear(calls)
	r.unlock()

	in.mu.Lock()
	defer in.mu.Unlock()
	in.serving = len(in.calls) > 0 || in.next < len(in.batch)
	return in.serving
}
