package store

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// One commit takes at most this much, so that a long backlog still shows progress
// and system ranges get their turn within milliseconds.
const (
	maxCommitTasks = 1024
	maxCommitBytes = 4 << 20
)

// applier feeds committed entries to the engine, in order within each key space
// and the system space first. Renewals never come here: a replica's progress is
// saved with its next write, or at the next checkpoint.
type applier struct {
	// writer belongs to the worker while busy.
	writer    taskWriter
	busy      bool
	borrowers borrowers
	queues    [2]queue
	// bytes counts what is queued or being applied.
	bytes int
	// batch is reused for each commit.
	batch   []task
	commits uint64
	shelves shelves
	// marks has the latest user's task as of each beat, until the engine has it.
	marks []mark
}

type mark struct {
	ticket ticket
	at     clock.Mono
}

// mark runs on each beat.
func (a *applier) mark(now clock.Mono) {
	if t := a.latest(api.Space_SPACE_USER); !a.reached(t) && (len(a.marks) == 0 || a.marks[len(a.marks)-1].ticket != t) {
		a.marks = append(a.marks, mark{t, now})
	}
}

// wait returns how long the oldest task has been waiting, less up to a beat.
func (a *applier) wait(now clock.Mono) time.Duration {
	if len(a.marks) == 0 {
		return 0
	}
	return now.Sub(a.marks[0].at)
}

// queue holds one key space's tasks.
type queue struct {
	tasks []task
	// added and finished count tasks, and so are the latest tickets.
	added, finished uint64
	waiters         []waiter
}

// ticket names a task, and with it every earlier one in the same key space.
type ticket struct {
	space  api.Space
	number uint64
}

type waiter struct {
	number uint64
	run    func()
}

// task is one step for the engine, with its range as it was just after that step.
type task struct {
	state replica.State
	// replica is set if the range's progress must be saved in the same commit.
	replica *localReplica
	// superseded means that a later task in the same commit will save it.
	superseded bool
	// A write has effects. If it was proposed here it also has proposed, and respond
	// unless its caller has been let go.
	effects  state.Effects
	proposed *evaluated
	respond  respondFunc
	// request is a write of format 1, which is committed by itself since its size is unknown.
	request []byte
	// run may make other changes.
	run func(*state.Writer)
	// alone runs between two commits, when the engine has exactly the tasks before it.
	alone func()
	// onStops, if set, is all that the task does. It never waits behind a stop.
	onStops func(*taskWriter) error
}

func (t *task) size() int { return len(t.effects) + len(t.request) + writeOverhead/8 }

// endsCommit reports whether no later task may share t's commit.
func (t *task) endsCommit() bool { return t.alone != nil || t.request != nil }

func (a *applier) add(t task) ticket {
	q := &a.queues[t.state.Desc.Space]
	q.tasks = append(q.tasks, t)
	q.added++
	a.bytes += t.size()
	return a.latest(t.state.Desc.Space)
}

func (a *applier) latest(space api.Space) ticket { return ticket{space, a.queues[space].added} }

func (a *applier) reached(t ticket) bool { return a.queues[t.space].finished >= t.number }

// after calls run, on the loop, once the engine has t.
func (a *applier) after(t ticket, run func()) {
	if a.reached(t) {
		run()
		return
	}
	q := &a.queues[t.space]
	q.waiters = append(q.waiters, waiter{t.number, run})
}

// afterAll is after for every task so far, in both key spaces.
func (a *applier) afterAll(run func()) {
	system := a.latest(api.Space_SPACE_SYSTEM)
	a.after(a.latest(api.Space_SPACE_USER), func() { a.after(system, run) })
}

// next takes the tasks for one commit, and says how many are from each queue.
func (a *applier) next() (taken [2]uint64, bytes int) {
	a.batch = a.batch[:0]
	for _, space := range [...]api.Space{api.Space_SPACE_SYSTEM, api.Space_SPACE_USER} {
		q, n := &a.queues[space], 0
		for ; n < len(q.tasks) && len(a.batch)+n < maxCommitTasks && bytes < maxCommitBytes; n++ {
			bytes += q.tasks[n].size()
		}
		a.batch = append(a.batch, q.tasks[:n]...)
		clear(q.tasks[:n])
		taken[space] = uint64(n)
		if n == len(q.tasks) {
			q.tasks = q.tasks[:0]
		} else {
			q.tasks = q.tasks[n:]
		}
	}
	// Only a range's last task in a commit need save its progress.
	a.commits++
	for i := len(a.batch) - 1; i >= 0; i-- {
		switch t := &a.batch[i]; {
		case t.request != nil:
			a.commits++ // It may come to a stop, so the task before it must save its own progress.
		case t.endsCommit():
			a.commits++
			fallthrough
		case t.replica != nil && t.replica.savedIn != a.commits:
			t.replica.savedIn = a.commits
		default:
			t.superseded = true
		}
	}
	return taken, bytes
}

func (s *Store) startApply() {
	a := &s.applier
	if a.busy || len(a.queues[0].tasks)+len(a.queues[1].tasks) == 0 {
		return
	}
	taken, bytes := a.next()
	a.busy = true
	s.self.disk.Applying(s.now.Mono)
	batch := a.batch
	s.work(ApplyLane, func() error { return s.commit(batch) }, func() {
		clear(batch)
		a.busy, a.bytes = false, a.bytes-bytes
		s.self.disk.Applying(0)
		a.borrowers.follow(s, a.writer.stops)
		for space := range a.queues {
			a.queues[space].finish(taken[space])
		}
		a.marks = slices.DeleteFunc(a.marks, func(m mark) bool { return a.reached(m.ticket) })
	})
}

func (q *queue) finish(n uint64) {
	q.finished += n
	var due []waiter
	q.waiters = slices.DeleteFunc(q.waiters, func(w waiter) bool {
		if w.number <= q.finished {
			due = append(due, w)
		}
		return w.number <= q.finished
	})
	for _, w := range due {
		w.run()
	}
}

// commit runs on a worker. It answers the writes itself, to save them a turn.
func (s *Store) commit(tasks []task) error {
	if err := s.applier.writer.write(tasks); err != nil {
		for i := range tasks {
			tasks[i].abandon(err)
		}
		return err
	}
	for i := range tasks {
		t := &tasks[i]
		if t.proposed == nil {
			continue
		}
		t.proposed.pipeline.markStored(t.proposed.Number)
		if resp := t.proposed.Response; t.respond != nil {
			resp.RangeId, resp.LeaseSequence, resp.NodeId = uint64(t.state.Desc.ID), uint64(t.state.Lease.Sequence), uint32(s.cfg.Node)
			resp.RecoveryEpoch = uint64(t.state.Desc.RecoveryEpoch())
			t.respond(resp)
		}
	}
	return nil
}

// run does one task, and has replay run its request if it has one.
func (w *taskWriter) run(t *task, replay func(*state.Writer, []byte, *replica.State) error) error {
	switch {
	case t.request != nil:
		if err := replay(w.Writer, t.request, &t.state); err != nil {
			return err
		}
	case t.run != nil:
		t.run(w.Writer)
	default:
		w.Store(t.effects)
	}
	// Ending a stop commits, which can come between t and the task that was to save its progress.
	if t.replica != nil && (!t.superseded || len(w.stops) > 0) {
		w.SaveProgress(&t.state)
	}
	if t.endsCommit() {
		if err := w.Commit(); err != nil {
			return err
		}
	}
	if t.alone != nil {
		t.alone()
	}
	return nil
}

func (t *task) abandon(why error) {
	if t.respond != nil {
		t.respond(refusal(api.Code_CODE_OUTCOME_UNKNOWN, t.state.Desc, why.Error()))
	}
}

// abandon answers whatever is still queued when the store stops.
func (a *applier) abandon() {
	for _, q := range a.queues {
		for i := range q.tasks {
			q.tasks[i].abandon(ErrStopped)
		}
	}
}
