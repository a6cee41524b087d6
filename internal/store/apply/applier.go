package apply

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/serve"
)

// One commit takes at most this much, so that a long backlog still shows progress
// and system ranges get their turn within milliseconds.
const (
	maxCommitTasks = 1024
	MaxCommitBytes = 4 << 20
)

// Applier feeds committed entries to the engine, in order within each key space
// and the system space first. Renewals never come here: a replica's progress is
// saved with its next write, or at the next checkpoint.
type Applier struct {
	loop *loop.Loop
	// Committed is told of the stops after each commit, before anybody learns that its tasks are finished.
	Committed func([]*Stop)

	// Writer belongs to the worker while busy.
	Writer TaskWriter
	busy   bool
	queues [2]queue
	// Bytes counts what is queued or being applied.
	Bytes int
	// batch is reused for each commit.
	batch          []Task
	commits        uint64
	DeferredQueues DeferredQueues
	// inMemory is Retention.Deferred.
	inMemory int
	// loading is the part of Bytes that is only in the log, and lastLoad is the latest such task.
	loading  int
	lastLoad Ticket
	// marks has the latest user's task as of each tick, until the engine has it.
	marks []mark
}

// New returns an applier with nothing to do. Its caller must set committed.
func New(l *loop.Loop) *Applier {
	return &Applier{loop: l, Writer: TaskWriter{Writer: l.Engine.NewWriter()}, inMemory: l.Retention.Deferred}
}

// Backlog returns the bytes that the engine should have by now, or is about to be given.
func (a *Applier) Backlog() int { return a.Bytes + a.DeferredQueues.Overdue() }

// Arrears returns the part of Backlog that is other holders' writes, and either waits for room in a commit or is only in the log.
func (a *Applier) Arrears() int { return a.loading + a.DeferredQueues.Overdue() }

type mark struct {
	ticket Ticket
	at     clock.Mono
}

// Mark runs on each tick.
func (a *Applier) Mark(now clock.Mono) {
	if t := a.Latest(api.Space_SPACE_USER); !a.Reached(t) && (len(a.marks) == 0 || a.marks[len(a.marks)-1].ticket != t) {
		a.marks = append(a.marks, mark{t, now})
	}
}

// Wait returns how long the oldest task has been waiting, less up to a tick.
func (a *Applier) Wait(now clock.Mono) time.Duration {
	if len(a.marks) == 0 {
		return 0
	}
	return now.Sub(a.marks[0].at)
}

// queue holds one key space's tasks.
type queue struct {
	tasks []Task
	// added and finished count tasks, and so are the latest tickets.
	added, finished uint64
	waiters         []waiter
}

// Ticket names a task, and with it every earlier one in the same key space.
type Ticket struct {
	space  api.Space
	Number uint64
}

type waiter struct {
	number uint64
	run    func()
}

// Task is one step for the engine, with its range as it was just after that step.
type Task struct {
	State replica.State
	// cursor is set if the range's progress must be saved in the same commit.
	cursor *Cursor
	// superseded means that a later task in the same commit will save it.
	superseded bool
	// A write has effects. If it was proposed here it also has proposed, and Respond
	// unless its caller has been let go.
	Effects  state.Effects
	Proposed *serve.Evaluated
	Respond  serve.RespondFunc
	// spilled, if set, stands for Effects until the worker has read them back.
	spilled *spilled
	// Request is a write of format 1, which is committed by itself since its size is unknown.
	Request []byte
	// Run may make other changes.
	Run func(*state.Writer)
	// Alone runs between two commits, when the engine has exactly the tasks before it.
	Alone func()
	// OnStops, if set, is all that the task does. It never waits behind a stop.
	onStops func(*TaskWriter) error
}

func (t *Task) size() int {
	if t.spilled != nil {
		return t.spilled.bytes
	}
	return len(t.Effects) + len(t.Request) + serve.WriteOverhead/8
}

// endsCommit reports whether no later task may share t's commit.
func (t *Task) endsCommit() bool { return t.Alone != nil || t.Request != nil }

func (a *Applier) add(t Task) Ticket {
	q := &a.queues[t.State.Desc.Space]
	q.tasks = append(q.tasks, t)
	q.added++
	a.Bytes += t.size()
	return a.Latest(t.State.Desc.Space)
}

// Latest returns the ticket of the last task that was added in a key space.
func (a *Applier) Latest(space api.Space) Ticket { return Ticket{space, a.queues[space].added} }

// Reached reports whether the engine has t.
func (a *Applier) Reached(t Ticket) bool { return a.queues[t.space].finished >= t.Number }

// After calls run, on the loop, once the engine has t.
func (a *Applier) After(t Ticket, run func()) {
	if a.Reached(t) {
		run()
		return
	}
	q := &a.queues[t.space]
	q.waiters = append(q.waiters, waiter{t.Number, run})
}

// AfterAll is after for every task so far, in both key spaces.
func (a *Applier) AfterAll(run func()) {
	system := a.Latest(api.Space_SPACE_SYSTEM)
	a.After(a.Latest(api.Space_SPACE_USER), func() { a.After(system, run) })
}

// next takes the tasks for one commit, and says how many are from each queue.
func (a *Applier) next() (taken [2]uint64, bytes, loaded int) {
	a.batch = a.batch[:0]
	for _, space := range [...]api.Space{api.Space_SPACE_SYSTEM, api.Space_SPACE_USER} {
		q, n := &a.queues[space], 0
		for ; n < len(q.tasks) && len(a.batch)+n < maxCommitTasks && bytes < MaxCommitBytes; n++ {
			if bytes += q.tasks[n].size(); q.tasks[n].spilled != nil {
				loaded += q.tasks[n].size()
			}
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
		case t.Request != nil:
			a.commits++ // It may come to a stop, so the task before it must save its own progress.
		case t.endsCommit():
			a.commits++
			fallthrough
		case t.cursor != nil && t.cursor.savedIn != a.commits:
			t.cursor.savedIn = a.commits
		default:
			t.superseded = true
		}
	}
	return taken, bytes, loaded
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

// run does one task, and has replay run its request if it has one.
func (w *TaskWriter) run(t *Task, replay func(*state.Writer, []byte, *replica.State) error) error {
	switch {
	case t.Request != nil:
		if err := replay(w.Writer, t.Request, &t.State); err != nil {
			return err
		}
	case t.Run != nil:
		t.Run(w.Writer)
	default:
		w.Store(t.Effects)
	}
	// Ending a stop commits, which can come between t and the task that was to save its progress.
	if t.cursor != nil && (!t.superseded || len(w.Stops) > 0) {
		w.SaveProgress(&t.State)
	}
	if t.endsCommit() {
		if err := w.Commit(); err != nil {
			return err
		}
	}
	if t.Alone != nil {
		t.Alone()
	}
	return nil
}

func (t *Task) abandon(why error) {
	if t.Respond != nil {
		t.Respond(serve.Refusal(api.Code_CODE_OUTCOME_UNKNOWN, t.State.Desc, why.Error()))
	}
}

// Abandon answers whatever is still queued when the store stops.
func (a *Applier) Abandon() {
	for _, q := range a.queues {
		for i := range q.tasks {
			q.tasks[i].abandon(loop.ErrStopped)
		}
	}
}

// Start hands the next commit to a worker, unless one is under way. It tells disk how long that takes.
func (a *Applier) Start(disk *health.Disk) {
	if a.busy {
		return
	}
	if !a.loop.Admission.LoopIsLate() {
		a.emptyDue()
	}
	if len(a.queues[0].tasks)+len(a.queues[1].tasks) == 0 {
		return
	}
	taken, bytes, loaded := a.next()
	a.busy = true
	disk.Applying(a.loop.Now.Mono)
	batch := a.batch
	a.loop.Work(loop.ApplyLane, func() error { return a.commit(batch) }, func() {
		clear(batch)
		a.busy, a.Bytes, a.loading = false, a.Bytes-bytes, a.loading-loaded
		disk.Applying(0)
		a.Committed(a.Writer.Stops)
		for space := range a.queues {
			a.queues[space].finish(taken[space])
		}
		a.marks = slices.DeleteFunc(a.marks, func(m mark) bool { return a.Reached(m.ticket) })
	})
}

// commit runs on a worker. It answers the writes itself, to save them a turn.
func (a *Applier) commit(tasks []Task) error {
	err := readBack(tasks)
	if err == nil {
		err = a.Writer.write(tasks)
	}
	if err != nil {
		for i := range tasks {
			tasks[i].abandon(err)
		}
		return err
	}
	for i := range tasks {
		t := &tasks[i]
		if t.Proposed == nil {
			continue
		}
		t.Proposed.Pipeline.MarkStored(t.Proposed.Number)
		if resp := t.Proposed.Response; t.Respond != nil {
			resp.RangeId, resp.LeaseSequence, resp.NodeId = uint64(t.State.Desc.ID), uint64(t.State.Lease.Sequence), uint32(a.loop.Node)
			resp.RecoveryEpoch, resp.Timestamp = uint64(t.State.Desc.RecoveryEpoch()), int64(t.State.Time)
			t.Respond(resp)
		}
	}
	return nil
}

// Edit has the applier make a change that saves no replica's progress.
func (a *Applier) Edit(desc *ranges.Descriptor, change func(*state.Writer)) {
	a.add(Task{State: replica.State{Desc: desc}, Run: change})
}
