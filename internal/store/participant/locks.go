// Package participant is a leaseholder's side of transactions. It keeps each range's locks,
// takes the steps that drivers send, queues the requests that conflict with open parts, and
// has a driver finish any transaction that stays open too long. Package txn has the rules.
//
// A range that has no open part and no waiter costs a request only a few atomic loads.
package participant

import (
	"slices"
	"sync"
	"sync/atomic"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// Locks has one range's transactions, for as long as one evaluator takes the range's writes.
// It is safe for concurrent use, but only the evaluator's goroutine may call Evaluate.
type Locks struct {
	set *Set
	// now returns the cluster's time.
	now func() clock.Wall
	// busy is false while no request can have to wait.
	busy atomic.Bool
	// releases counts the resolutions that have applied.
	releases atomic.Uint64

	// mu is never held while waiting on the disk, or during a callback.
	mu sync.Mutex
	// Only Evaluate changes table and loaded, so it reads them without mu.
	table  txn.Table
	loaded bool
	queue  txn.Queue[waiter]
	// places finds a request's place when it comes back.
	places map[*api.Request]*place
	// resolvedBy has the number of the evaluation that resolved each part in queue.Unapplied.
	resolvedBy []uint64
	// released has the last few parts whose resolutions have applied, latest last.
	released []*txn.Record
	watched  []watch
	// listed means that the set is tending these locks.
	listed, closed bool
}

// keptReleases is how many resolutions may apply during a read before it has to run again
// whatever their groups. Its second run holds back the transactions that could disturb it.
const keptReleases = 256

// NewLocks returns the locks of a range whose writes a new evaluator is about to take. If the
// range may have records, every request waits until Evaluate has loaded them, so the caller
// must then have it evaluate FirstStep.
func (s *Set) NewLocks(mayHaveRecords bool, now func() clock.Wall) *Locks {
	l := &Locks{set: s, now: now, loaded: !mayHaveRecords}
	l.busy.Store(mayHaveRecords)
	return l
}

// FirstStep returns a write that changes nothing, and so suits any range.
func FirstStep() *api.Request {
	return txn.Request(txn.ID{}, &api.Step{Verb: api.Verb_VERB_FORGET, Group: []byte("}")})
}

// Stored says that the engine has the evaluations up to the given number.
func (l *Locks) Stored(number uint64) {
	if !l.busy.Load() {
		return
	}
	l.mu.Lock()
	n := 0
	for n < len(l.resolvedBy) && l.resolvedBy[n] <= number {
		n++
	}
	if n == 0 {
		l.mu.Unlock()
		return
	}
	l.released = append(l.released, l.queue.Unapplied[:n]...)
	l.released = l.released[max(len(l.released)-keptReleases, 0):]
	l.resolvedBy = l.resolvedBy[n:]
	l.queue.Applied(n)
	l.releases.Add(uint64(n))
	l.wakeAndUnlock()
}

// Close sends every waiting request back to be routed afresh. It may be called on nil.
func (l *Locks) Close() {
	if l != nil {
		l.mu.Lock()
		l.closed = true
		l.wakeAndUnlock()
	}
}

// wakeAndUnlock follows any change that may let a waiting request go on.
func (l *Locks) wakeAndUnlock() {
	var woken []*place
	switch {
	case l.closed:
		woken = slices.DeleteFunc(slices.Clone(l.queue.Places()), func(p *place) bool { return p.Awake })
	case l.loaded:
		woken = l.queue.Wake(&l.table)
	}
	resumes := make([]Resume, len(woken))
	for i, p := range woken {
		p.Awake, resumes[i], p.Owner.resume, p.Owner.deadline = true, p.Owner.resume, nil, unset
	}
	l.unlock()
	for _, resume := range resumes {
		resume(nil)
	}
}

// unlock follows any change, and publishes it.
func (l *Locks) unlock() {
	l.busy.Store(!l.loaded || l.table.HasLocks() || len(l.queue.Unapplied)+len(l.queue.Places()) > 0)
	enlist := !l.listed && l.needsTending()
	l.listed = l.listed || enlist
	l.mu.Unlock()
	if enlist {
		l.set.add(l)
	}
}

func (l *Locks) needsTending() bool {
	return !l.closed && len(l.watched)+len(l.queue.Places())+len(l.released) > 0
}

// unset is a deadline that the next Tend will start counting, so that no request reads the clock for it.
const unset clock.Mono = 0
