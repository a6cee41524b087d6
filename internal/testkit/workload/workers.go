package workload

import (
	"runtime"
	"sync"
)

// workers runs calls that wait for their answers, on goroutines that it reuses. That saves growing a new stack for each.
type workers struct {
	all sync.WaitGroup

	mu sync.Mutex
	// The last to become idle is the next to work, since its stack is still in the CPU's
	// cache, and the garbage collector shrinks the stacks of those that wait long.
	idle   []chan func()
	closed bool
}

func (w *workers) run(call func()) {
	calls := w.take()
	if calls == nil {
		// If it is this process that is behind, more goroutines would only slow it further. Giving
		// way lets those that can run finish first, and costs nothing when they await the cluster.
		runtime.Gosched()
		calls = w.take()
	}
	if calls == nil {
		calls = make(chan func(), 1)
		w.all.Go(func() { w.serve(calls) })
	}
	calls <- call
}

func (w *workers) take() (calls chan func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.idle) - 1; last >= 0 {
		calls, w.idle = w.idle[last], w.idle[:last]
	}
	return calls
}

func (w *workers) serve(calls chan func()) {
	for call := range calls {
		call()
		w.mu.Lock()
		if w.closed {
			close(calls)
		} else {
			w.idle = append(w.idle, calls)
		}
		w.mu.Unlock()
	}
}

// close follows the last run, and returns when every goroutine has ended.
func (w *workers) close() {
	w.mu.Lock()
	for _, calls := range w.idle {
		close(calls)
	}
	w.idle, w.closed = nil, true
	w.mu.Unlock()
	w.all.Wait()
}
