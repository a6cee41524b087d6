package store

import (
	"bytes"
	"slices"

	"tallybrook.example/leasekeeper/api"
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
	// maxShelfBytes is what one range's new holder may have to apply first, and what a
	// holder's write may wait behind. It takes a few milliseconds.
	maxShelfBytes = 1 << 20
	// shelfStep is the least that is taken off the shelves when they are full.
	shelfStep = 256 << 10
	// sweepBeats is the longest that one pass over the shelves takes.
	sweepBeats = 32
	// Emptied shelves are used again, since under even traffic most hold only a few writes.
	// The spare ones take at most 2 MB.
	maxSpareShelves, maxSpareTasks = 1024, 8
)

// shelf holds writes of one range, in log order.
type shelf struct {
	// replica is nil once the shelf has been emptied.
	replica *localReplica
	start   []byte
	// before is the range as it was ahead of the first write.
	before replica.State
	tasks  []task
	bytes  int
}

// shelves lists every shelf that is in use, and some that have been emptied.
type shelves struct {
	bytes int
	// sweep is the rest of the present pass, in key order. later waits for the next.
	sweep, later []*shelf
	// spare has empty shelves that are in neither list.
	spare []*shelf
	// perBeat is the pace that finishes this pass in sweepBeats.
	perBeat int
}

// take returns an empty shelf.
func (all *shelves) take() *shelf {
	last := len(all.spare) - 1
	if last < 0 {
		return new(shelf)
	}
	sh := all.spare[last]
	all.spare[last], all.spare = nil, all.spare[:last]
	return sh
}

// mayShelve reports whether a write's effects can wait.
func (r *localReplica) mayShelve(t *task) bool {
	return t.proposed == nil && r.tenure == nil && r.state.Desc.Space == api.Space_SPACE_USER
}

// shelve puts off the write that has just moved the replica on from before.
func (r *localReplica) shelve(t task, before *replica.State) {
	all := &r.store.applier.shelves
	if r.shelf == nil {
		r.shelf = all.take()
		r.shelf.replica, r.shelf.start, r.shelf.before = r, before.Desc.Span.Start, *before
		all.later = append(all.later, r.shelf)
	}
	t.state = r.state
	r.shelf.tasks = append(r.shelf.tasks, t)
	r.shelf.bytes += t.size()
	all.bytes += t.size()
	if r.shelf.bytes > maxShelfBytes {
		r.unshelve()
	}
	if all.bytes > maxShelvedBytes {
		for all.bytes > maxShelvedBytes-shelfStep {
			all.emptyNext()
		}
	}
}

// unshelve gives the applier whatever the replica has put off.
func (r *localReplica) unshelve() {
	sh := r.shelf
	if sh == nil {
		return
	}
	for i := range sh.tasks {
		r.submit(&sh.tasks[i])
	}
	r.store.applier.shelves.bytes -= sh.bytes
	clear(sh.tasks)
	*sh, r.shelf = shelf{start: sh.start, tasks: sh.tasks[:0]}, nil
	if cap(sh.tasks) > maxSpareTasks {
		sh.tasks = nil
	}
}

// saveProgress has the applier save how far the replica has come, short of its shelf.
// A checkpoint that emptied every shelf at once would hold up the holders' writes.
func (r *localReplica) saveProgress() {
	at := &r.state
	if r.shelf != nil {
		at = &r.shelf.before
	}
	if r.saved < at.Applied.Index {
		r.submit(&task{state: *at})
	}
}

// emptyNext starts a new pass if the last has ended.
func (all *shelves) emptyNext() {
	if len(all.sweep) == 0 {
		all.sweep, all.later = all.later, nil
		slices.SortStableFunc(all.sweep, func(a, b *shelf) int { return bytes.Compare(a.start, b.start) })
		all.perBeat = len(all.sweep) / sweepBeats
	}
	if len(all.sweep) == 0 {
		return
	}
	if r := all.sweep[0].replica; r != nil {
		r.unshelve()
	}
	if len(all.spare) < maxSpareShelves {
		all.spare = append(all.spare, all.sweep[0])
	}
	all.sweep[0], all.sweep = nil, all.sweep[1:]
}

// beat moves the pass on, so that no write waits for the shelves to fill.
func (all *shelves) beat() {
	all.emptyNext()
	for range min(all.perBeat, len(all.sweep)) {
		all.emptyNext()
	}
}
