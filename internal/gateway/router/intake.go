package router

import "sync"

// intake gathers callers' business, so that only one of them at a time waits for
// Router.mu. The goroutines that read responses need that lock too. If they queued
// for it behind every caller, a backlog would stop the reading that clears it.
type intake struct {
	mu sync.Mutex
	// calls has each call once when it starts, and again if its context ends first.
	calls []*call
	// serving means that some goroutine is taking the calls in, and owns spare.
	serving bool
	spare   []*call
}

func (r *Router) submit(c *call) {
	in := &r.intake
	in.mu.Lock()
	in.calls = append(in.calls, c)
	first := !in.serving
	in.serving = true
	in.mu.Unlock()
	// A caller serves one batch, and leaves any more to a goroutine.
	if first && r.takeIn() {
		go func() {
			for r.takeIn() {
			}
		}()
	}
}

// takeIn serves the calls that are waiting, and reports whether more have come.
func (r *Router) takeIn() (more bool) {
	in := &r.intake
	r.mu.Lock()
	in.mu.Lock()
	calls := in.calls
	in.calls = in.spare[:0]
	in.mu.Unlock()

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
	in.spare = calls
	r.unlock()

	in.mu.Lock()
	defer in.mu.Unlock()
	in.serving = len(in.calls) > 0
	return in.serving
}
