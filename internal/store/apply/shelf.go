package apply

import (
	"bytes"
	"slices"

	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// Nobody reads a follower's keys, so its committed writes wait on a shelf, and go to
// the applier a range at a time and in key order. A write that is applied by itself
// spends most of its time waiting for memory. Together they find their way through the
// memtable cached, and a key that several of them change is written once.
//
// To the rest of the store this is only a slow applier: whatever else is asked of the
// engine for a range first empties its shelf.
const (
	// A write stays for up to twice maxShelvedBytes of the log, of which a node keeps 32 MiB.
	maxShelvedBytes = 8 << 20
	// MaxShelfBytes is what one range's new holder may have to apply first, and what a
	// holder's write may wait behind. It takes a few milliseconds.
	MaxShelfBytes = 1 << 20
	// shelfStep is the least that is taken off the shelves when they are full.
	shelfStep = 256 << 10
	// SweepTicks is the longest that one pass over the shelves takes.
	SweepTicks = 32
	// Emptied shelves are used again, since under even traffic most hold only a few writes.
	// The spare ones take at most 2 MB.
	maxSpareShelves, maxSpareTasks = 1024, 8
)

// Shelf holds writes of one range, in log order.
type Shelf struct {
	// owner is nil once the shelf has been emptied.
	owner *Cursor
	start []byte
	// before is the range as it was ahead of the first write.
	before replica.State
	Tasks  []Task
	bytes  int
}

// Shelves lists every shelf that is in use, and some that have been emptied.
type Shelves struct {
	Bytes int
	// Sweep is the rest of the present pass, in key order. later waits for the next.
	Sweep, later []*Shelf
	// spare has empty shelves that are in neither list.
	spare []*Shelf
	// perTick is the pace that finishes this pass in SweepTicks.
	perTick int
}

// take returns an empty shelf.
func (all *Shelves) take() *Shelf {
	last := len(all.spare) - 1
	if last < 0 {
		return new(Shelf)
	}
	sh := all.spare[last]
	all.spare[last], all.spare = nil, all.spare[:last]
	return sh
}

// Shelve puts off the write that has just moved the replica on from before to t.state.
func (c *Cursor) Shelve(t Task, before *replica.State) {
	all := &c.applier.Shelves
	if c.Shelf == nil {
		c.Shelf = all.take()
		c.Shelf.owner, c.Shelf.start, c.Shelf.before = c, before.Desc.Span.Start, *before
		all.later = append(all.later, c.Shelf)
	}
	c.Shelf.Tasks = append(c.Shelf.Tasks, t)
	c.Shelf.bytes += t.size()
	all.Bytes += t.size()
	if c.Shelf.bytes > MaxShelfBytes {
		c.Unshelve()
	}
	if all.Bytes > maxShelvedBytes {
		for all.Bytes > maxShelvedBytes-shelfStep {
			all.emptyNext()
		}
	}
}

// Unshelve gives the applier whatever the replica has put off.
func (c *Cursor) Unshelve() {
	sh := c.Shelf
	if sh == nil {
		return
	}
	for i := range sh.Tasks {
		c.Submit(&sh.Tasks[i])
	}
	c.applier.Shelves.Bytes -= sh.bytes
	clear(sh.Tasks)
	*sh, c.Shelf = Shelf{start: sh.start, Tasks: sh.Tasks[:0]}, nil
	if cap(sh.Tasks) > maxSpareTasks {
		sh.Tasks = nil
	}
}

// SaveProgress has the applier save that the replica has come to at, or to the start of its shelf.
// A checkpoint that emptied every shelf at once would hold up the holders' writes.
func (c *Cursor) SaveProgress(at *replica.State) {
	if c.Shelf != nil {
		at = &c.Shelf.before
	}
	if c.Saved < at.Applied.Index {
		c.Submit(&Task{State: *at})
	}
}

// emptyNext starts a new pass if the last has ended.
func (all *Shelves) emptyNext() {
	if len(all.Sweep) == 0 {
		all.Sweep, all.later = all.later, nil
		slices.SortStableFunc(all.Sweep, func(a, b *Shelf) int { return bytes.Compare(a.start, b.start) })
		all.perTick = len(all.Sweep) / SweepTicks
	}
	if len(all.Sweep) == 0 {
		return
	}
	if c := all.Sweep[0].owner; c != nil {
		c.Unshelve()
	}
	if len(all.spare) < maxSpareShelves {
		all.spare = append(all.spare, all.Sweep[0])
	}
	all.Sweep[0], all.Sweep = nil, all.Sweep[1:]
}

// Tick moves the pass on, so that no write waits for the shelves to fill.
func (all *Shelves) Tick() {
	all.emptyNext()
	for range min(all.perTick, len(all.Sweep)) {
		all.emptyNext()
	}
}
