package apply

import "tallybrook.example/leasekeeper/internal/base/prefetch"

// Prefetch fetches what it takes to add a write to the queue, which may be nil.
func (q *DeferredQueue) Prefetch(depth prefetch.Depth) {
	switch {
	case depth == 0:
		prefetch.Value(q)
	case depth == 1 && q != nil:
		prefetch.End(q.Tasks[len(q.Tasks):])
	}
}

// prefetchSweep fetches the queues that will be emptied after the first one.
func (all *DeferredQueues) prefetchSweep() {
	if len(all.Sweep) > 2 {
		prefetch.Value(all.Sweep[2])
		prefetch.Value(all.Sweep[1].owner)
		prefetch.Slice(all.Sweep[1].Tasks)
	}
}

// tasksAhead is how far the fetching of tasks' effects runs ahead of storing them.
const tasksAhead = 3

// prefetch fetches what storing t will read. A deferred write was last touched seconds ago.
func (t *Task) prefetch() {
	prefetch.Value(t.State.Desc)
	prefetch.Slice(t.Effects)
	prefetch.Value(t.Proposed)
}
