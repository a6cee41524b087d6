package participant

import (
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

const (
	// TendEvery is how often Set.Tend must be called.
	TendEvery = 50 * time.Millisecond
	// openPatience is how long a part may stay open before its holder has the transaction finished.
	// Two ticks and two phases across the continent, of 120 ms each, leave that within a second.
	openPatience = 450 * time.Millisecond
	// committedPatience is the same for a committed part's record, which holds nobody up.
	committedPatience = 3 * time.Second
	// maxWait is how long a request waits for locks before it is given back to its sender.
	maxWait = time.Second
	// maxReturn is how long a request that has been woken keeps its place. It may have been refused on its way back.
	maxReturn = 200 * time.Millisecond
)

// Set has the locks of all the ranges that one node leads. It is safe for concurrent use.
type Set struct {
	// Finish, if set, has a driver take the record's transaction to its end. It may be
	// called many times for one record, and must not wait for the outcome. onlyOverdue is false if an older transaction waits for the part.
	Finish func(_ *txn.Record, onlyOverdue bool)

	mu sync.Mutex
	// active lists the locks that have records or waiters.
	active []*Locks
	census Census
}

// Census counts what a node's ranges had at the last Tend.
type Census struct {
	// Open parts hold locks. Committed ones wait only to be forgotten.
	Open, Committed int
	// Overdue counts the open parts that their own drivers have not resolved in time.
	Overdue int
	// Waiting counts the requests that are queued for locks.
	Waiting int
}

// watch says when a record's transaction is to be finished, if the record is still there.
type watch struct {
	record *txn.Record
	due    clock.Mono
	// late means that it has been due before.
	late bool
	// since is when Tend first saw the record at the front of its group's open parts.
	since clock.Mono
}

// overdue is earlier than any reading of the clock.
const overdue clock.Mono = -1

func (s *Set) add(l *Locks) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active = append(s.active, l)
}

func (s *Set) finish(r *txn.Record, onlyOverdue bool) {
	if s.Finish != nil {
		s.Finish(r, onlyOverdue)
	}
}

// Census never waits for a range.
func (s *Set) Census() Census {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.census
}

// Tend does all that time makes due. One goroutine calls it.
func (s *Set) Tend(now clock.Mono) {
	s.mu.Lock()
	active := s.active
	s.active = nil
	s.mu.Unlock()
	var census Census
	for _, l := range active {
		l.mu.Lock()
		due, expired := l.dueRecords(now, &census), l.expireWaiters(now)
		census.Waiting += len(l.queue.Places())
		if !l.busy.Load() {
			l.released = nil // A read that still needed these runs again.
		}
		l.listed = false
		l.wakeAndUnlock()
		for _, resume := range expired {
			resume(ErrLocked)
		}
		for _, r := range due {
			s.finish(r, true)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.census = census
}

func (l *Locks) dueRecords(now clock.Mono, census *Census) (due []*txn.Record) {
	l.watched = slices.DeleteFunc(l.watched, func(w watch) bool { return l.closed || l.table.Find(w.record.Group, w.record.ID) != w.record })
	l.queue.Stuck = nil
	for i := range l.watched {
		w, patience := &l.watched[i], committedPatience
		if w.record.Open() {
			patience = openPatience
			l.noteIfStuck(w, now)
		}
		if w.due != unset && w.due <= now {
			w.late, due = true, append(due, w.record)
		}
		if w.due <= now {
			w.due = now.Add(patience)
		}
		census.count(w)
	}
	return due
}

// noteIfStuck counts a part's time only once those before it have ended. Otherwise slow parts that overlap
// would each let the next one pass a waiting request, for ever.
func (l *Locks) noteIfStuck(w *watch, now clock.Mono) {
	if l.table.OpenIn(w.record.Group)[0] != w.record {
		return
	}
	if w.since == unset {
		w.since = now
	}
	if now.Sub(w.since) < maxWait {
		return
	}
	if l.queue.Stuck == nil {
		l.queue.Stuck = map[string]*txn.Record{}
	}
	l.queue.Stuck[string(w.record.Group)] = w.record
}

// waitAfresh follows a sign that the driver of a record, which may be nil, is alive.
func (l *Locks) waitAfresh(r *txn.Record) {
	if i := slices.IndexFunc(l.watched, func(w watch) bool { return w.record == r }); i >= 0 {
		l.watched[i].due = unset
	}
}

func (c *Census) count(w *watch) {
	if !w.record.Open() {
		c.Committed++
		return
	}
	if c.Open++; w.late {
		c.Overdue++
	}
}

func (l *Locks) expireWaiters(now clock.Mono) (expired []Resume) {
	for _, p := range slices.Clone(l.queue.Places()) {
		switch w := &p.Owner; {
		case w.deadline == unset && p.Awake:
			w.deadline = now.Add(maxReturn)
		case w.deadline == unset:
			w.deadline = now.Add(maxWait)
		case w.deadline <= now:
			if l.remove(p); !p.Awake {
				expired = append(expired, w.resume)
			}
		}
	}
	return expired
}
