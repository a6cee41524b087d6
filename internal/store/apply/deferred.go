package apply

import (
	"bytes"
	"math"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// Nobody reads a follower's keys, so its committed writes wait in a deferred queue, and go to
// the applier a range at a time and in key order. A write that is applied by itself
// spends most of its time waiting for memory. Together they find their way through the
// memtable cached, and a key that several of them change is written once.
//
// To the rest of the store this is only a slow applier: whatever else is asked of the
// engine for a range first empties its deferred queue.
//
// Queues that are due only fill the room that other tasks leave in a commit. So on a node that cannot keep
// up, the backlog stays here, and the node's own writes never wait behind more than two commits of it.
const (
	// A write stays for up to twice maxDeferredBytes of the log, of which a node keeps 32 MiB.
	maxDeferredBytes = 8 << 20
	// MaxDeferredPerRange is what one range's new holder may have to apply first, and what a
	// holder's write may wait behind. It takes a few milliseconds.
	MaxDeferredPerRange = 1 << 20
	// maxTurnBytes is the most that one queue gives in its turn. Only a node that is behind has longer ones.
	maxTurnBytes = 2 * MaxDeferredPerRange
	// drainStep is the least that is taken off the queues when they are full.
	drainStep = 256 << 10
	// SweepTicks is the longest that one pass over the queues takes.
	SweepTicks = 32
	// Emptied queues are used again, since under even traffic most hold only a few writes.
	// The spare ones take at most 2 MB.
	maxSpareQueues, maxSpareTasks = 1024, 8
)

// DeferredQueue holds writes of one range, in log order.
type DeferredQueue struct {
	// owner is nil once the queue has been emptied.
	owner *Cursor
	start []byte
	// before is the range as it was ahead of the first write.
	before replica.State
	Tasks  []Task
	bytes  int
}

// DeferredQueues lists every queue that is in use, and some that have been emptied.
type DeferredQueues struct {
	// Bytes counts their writes, and spilled those of them that are only in the log.
	Bytes, spilled int
	// Sweep is the rest of the present pass, in key order. later waits for the next.
	Sweep, later []*DeferredQueue
	// spare has empty queues that are in neither list.
	spare []*DeferredQueue
	// perTick is the pace that finishes this pass in SweepTicks.
	perTick int
	// owed is how many queues the pass is behind that pace.
	owed int
	// oversize lists the owners of the queues that have passed MaxDeferredPerRange. They take turns with the pass.
	oversize     []*Cursor
	oversizeNext bool
}

// Overdue returns the bytes that are deferred only because the applier has had no room for them.
func (all *DeferredQueues) Overdue() int { return max(all.Bytes-maxDeferredBytes, 0) }

// take returns an empty queue.
func (all *DeferredQueues) take() *DeferredQueue {
	last := len(all.spare) - 1
	if last < 0 {
		return new(DeferredQueue)
	}
	queue := all.spare[last]
	all.spare[last], all.spare = nil, all.spare[:last]
	return queue
}

// Defer puts off the write that has just moved the replica on from before to t.state.
func (c *Cursor) Defer(t Task, before *replica.State) {
	all := &c.applier.DeferredQueues
	if c.DeferredQueue == nil {
		c.DeferredQueue = all.take()
		c.DeferredQueue.owner, c.DeferredQueue.start, c.DeferredQueue.before = c, before.Desc.Span.Start, *before
		all.later = append(all.later, c.DeferredQueue)
	}
	if c.applier.spills() {
		c.DeferredQueue.spill(&t)
		all.spilled += t.size()
	} else {
		c.DeferredQueue.Tasks = append(c.DeferredQueue.Tasks, t)
	}
	c.DeferredQueue.bytes += t.size()
	all.Bytes += t.size()
	if size := c.DeferredQueue.bytes; size > MaxDeferredPerRange && size-t.size() <= MaxDeferredPerRange {
		all.oversize = append(all.oversize, c)
	}
}

// emptyDue gives the applier the queues that are due, for as long as its next commit has room.
func (a *Applier) emptyDue() {
	all := &a.DeferredQueues
	full := all.Overdue() > 0
	for len(a.queues[api.Space_SPACE_USER].tasks) < maxCommitTasks && a.Bytes < MaxCommitBytes {
		due := all.owed > 0 || full && all.Bytes > maxDeferredBytes-drainStep
		switch all.oversizeNext = !all.oversizeNext; {
		case len(all.oversize) > 0 && (all.oversizeNext || !due):
			c := all.oversize[0]
			all.oversize = slices.Delete(all.oversize, 0, 1)
			if c.applySome(maxTurnBytes); c.DeferredQueue != nil && c.DeferredQueue.bytes > MaxDeferredPerRange {
				all.oversize = append(all.oversize, c)
			}
		case due:
			all.owed = max(all.owed-1, 0)
			all.emptyNext()
		default:
			return
		}
	}
}

// ApplyDeferred gives the applier whatever the replica has put off.
func (c *Cursor) ApplyDeferred() { c.applySome(math.MaxInt) }

// applySome gives the applier the first of those writes, until it has about so many bytes.
func (c *Cursor) applySome(limit int) {
	a, queue := c.applier, c.DeferredQueue
	if queue == nil {
		return
	}
	n, size := 0, 0
	for ; n < len(queue.Tasks) && size < limit; n++ {
		t := &queue.Tasks[n]
		if size += t.size(); t.spilled != nil {
			a.planLoad(t)
		}
		if c.Submit(t); t.spilled != nil {
			a.lastLoad = c.Ticket
		}
	}
	a.DeferredQueues.Bytes -= size
	if n < len(queue.Tasks) {
		queue.before, queue.bytes = queue.Tasks[n-1].State, queue.bytes-size
		clear(queue.Tasks[:n])
		queue.Tasks = queue.Tasks[n:]
		return
	}
	clear(queue.Tasks)
	*queue, c.DeferredQueue = DeferredQueue{start: queue.start, Tasks: queue.Tasks[:0]}, nil
	if cap(queue.Tasks) > maxSpareTasks {
		queue.Tasks = nil
	}
}

// SaveProgress has the applier save that the replica has come to at, or to the start of its deferred queue.
// A checkpoint that emptied every queue at once would hold up the holders' writes.
func (c *Cursor) SaveProgress(at *replica.State) {
	if c.DeferredQueue != nil {
		at = &c.DeferredQueue.before
	}
	if c.Saved < at.Applied.Index {
		c.Submit(&Task{State: *at})
	}
}

// startPass starts a new pass if the last has ended.
func (all *DeferredQueues) startPass() {
	if len(all.Sweep) == 0 {
		all.Sweep, all.later = all.later, nil
		slices.SortStableFunc(all.Sweep, func(a, b *DeferredQueue) int { return bytes.Compare(a.start, b.start) })
		all.perTick = len(all.Sweep) / SweepTicks
	}
}

func (all *DeferredQueues) emptyNext() {
	if all.startPass(); len(all.Sweep) == 0 {
		return
	}
	all.prefetchSweep()
	queue := all.Sweep[0]
	if queue.owner != nil {
		queue.owner.applySome(maxTurnBytes)
	}
	if queue.owner != nil {
		all.later = append(all.later, queue)
	} else if len(all.spare) < maxSpareQueues {
		all.spare = append(all.spare, queue)
	}
	all.Sweep[0], all.Sweep = nil, all.Sweep[1:]
}

// Tick moves the pass on, so that no write waits for the queues to fill.
func (all *DeferredQueues) Tick() {
	all.startPass()
	all.owed = min(all.owed+1+all.perTick, len(all.Sweep))
}
