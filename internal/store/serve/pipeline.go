package serve

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/participant"
)

// Pipeline evaluates a holder's writes to one range, and passes them to the loop in the
// same order. The loop logs every one of them, or closes the pipeline and logs no more.
//
// It has no goroutine. Whoever adds a write to an idle pipeline evaluates until the queue
// is empty, so a write usually costs no extra hand-off, and a slow one holds up only its range.
type Pipeline struct {
	server *Server
	shared *SharedState
	locks  *participant.Locks
	Desc   *ranges.Descriptor
	// Head is the last write that was proposed, and Proposed is the number of its evaluation. They belong to the loop.
	Head     replica.Position
	Proposed uint64
	// stored is the number of the last evaluation that the engine has.
	stored atomic.Uint64

	// mu is never held while waiting on the disk.
	mu sync.Mutex
	// long has the costly writes, which are evaluated one at a time after all that are in queue.
	// In a single queue, a post would wait for every costly write that the node had admitted.
	queue, long []Request
	// Busy means that some goroutine is emptying the queue. It owns evaluator and unstored meanwhile.
	Busy      bool
	evaluator *state.Evaluator
	unstored  unstoredWrites
	// running is the ticket of the write that is being evaluated, and behind is how many
	// were taken from the queue after it. They too belong to that goroutine.
	running *admission.Ticket
	// OnlyIfRepeat is that request's.
	onlyIfRepeat bool
	// voting means that it prepares a part which only reads or deletes.
	voting bool
	behind int
}

// OpenPipeline has a replica take writes. st is the range after the last write in its log, which
// evaluator has seen. It runs on the loop.
func (s *Server) OpenPipeline(shared *SharedState, st *replica.State, evaluator *state.Evaluator) {
	p := &Pipeline{server: s, shared: shared, Desc: st.Desc, Head: st.Head, evaluator: evaluator, locks: s.Locks.NewLocks(st.Parts > 0, s.Now)}
	evaluator.Pacer, evaluator.Version = p, s.loop.Version
	shared.Locks.Swap(p.locks).Close()
	shared.Pipeline.Store(p)
	if st.Parts == 0 {
		return
	}
	// The first evaluation loads the locks, and must not have to wait for a client's write.
	if p.Add(Request{Request: participant.FirstStep(), Shape: batch.Shape{Key: st.Desc.Span.Start, Writes: true}, Done: func(*api.Response) {}}) {
		s.loop.Workers.Go(loop.EvaluateLane, p.Drain)
	}
}

// IsOpen reports whether the replica still takes writes through p.
func (p *Pipeline) IsOpen() bool { return p.shared.Pipeline.Load() == p }

// WriteOverhead is about the memory of a write in flight, beyond its effects.
const WriteOverhead = 4 << 10

// Evaluated is a write between its evaluation and its answer.
type Evaluated struct {
	Request
	state.Evaluation
	Pipeline *Pipeline
}

// Size is about the memory that the write takes.
func (e *Evaluated) Size() int64 { return int64(len(e.Command.Data) + WriteOverhead) }

// Add queues q. If it reports idle, the caller must see to it that drain is called.
func (p *Pipeline) Add(q Request) (idle bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if q.Ticket.Long() {
		p.long = append(p.long, q)
	} else {
		p.queue = append(p.queue, q)
	}
	idle, p.Busy = !p.Busy, true
	return idle
}

// Drain evaluates the queue, and may wait on the disk.
func (p *Pipeline) Drain() {
	var taken []Request
	for {
		p.mu.Lock()
		p.evaluator.Stored(p.stored.Load())
		clear(taken)
		if len(p.long) > 0 {
			p.queue = append(p.queue, p.long[0])
			p.long = slices.Delete(p.long, 0, 1)
		}
		if len(p.queue) == 0 {
			p.Busy = false
			if cap(taken) == 1 {
				p.queue = taken[:0] // Most ranges have one write at a time.
			}
			p.mu.Unlock()
			return
		}
		taken, p.queue = p.queue, nil
		p.mu.Unlock()
		for i, q := range taken {
			p.running, p.behind = q.Ticket, len(taken)-1-i
			p.server.evaluate(p, q)
		}
	}
}

// Proceed implements state.WritePacer.
func (p *Pipeline) Proceed(w admission.Work) error {
	if err := p.running.Proceed(w); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.behind+len(p.queue)+len(p.long) == 0 && p.IsOpen() {
		return nil
	}
	return p.running.GiveWay(w)
}

// Keep implements state.WritePacer.
func (p *Pipeline) Keep(kept, freed int) error {
	if p.onlyIfRepeat {
		return admission.DiskFull // A repeat keeps nothing new, and does not come here.
	}
	full := p.server.peers.Published.DiskFull.Load()
	if full && p.voting {
		// A part frees nothing until it commits, and even one that only reads keeps its result.
		// Counted so, all of that is drawn from the allowance for results, however large it is.
		kept, freed = 2*kept, 2*kept
	}
	return p.running.Keep(kept, freed, full)
}

// MarkStored follows the engine's commit of the evaluation with the given number.
func (p *Pipeline) MarkStored(number uint64) {
	p.stored.Store(number)
	p.locks.Stored(number)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.Busy {
		p.evaluator.Stored(number)
	}
}

// evaluate runs one write, and hands the result to the loop.
func (s *Server) evaluate(p *Pipeline, q Request) {
	s.Counts.EvaluationsStarted.Add(1)
	if !p.IsOpen() {
		// The store may have stopped, too soon to wait for this evaluation.
		s.Counts.EvaluationsFinished.Add(1)
		s.reroute(q)
		return
	}
	p.onlyIfRepeat, p.voting = q.OnlyIfRepeat, !q.Shape.Grows && batch.StepOf(q.Batch) != nil
	now := s.Now()
	if refusal := p.followCaller(&q, now); refusal != nil {
		s.Counts.EvaluationsFinished.Add(1)
		q.Done(refusal)
		return
	}
	closable := p.locks.Closable(math.MaxInt64)
	out, err := p.locks.Evaluate(p.evaluator, q.Request, q.Shape, now)
	s.Counts.EvaluationsFinished.Add(1)
	if s.interrupted(&q, err) {
		return
	}
	if err != nil {
		s.Hooks.ReportDamage(p.Desc.Space, keys.Span{Start: q.Shape.Key, End: keys.Next(q.Shape.Key)}, err)
		q.Done(Refusal(api.Code_CODE_UNAVAILABLE, p.Desc, err.Error()))
		return
	}
	p.closeBefore(&out, closable)
	q.ran(out.Response, len(out.Command.Data))
	e := &Evaluated{q, out, p}
	s.Counts.ProposedBytes.Add(e.Size())
	if !s.Evaluated.Add(e) {
		q.Done(Refusal(api.Code_CODE_UNAVAILABLE, nil, loop.ErrStopped.Error()))
	}
	s.loop.Wake()
}

// evaluateAtOnce runs a write on the caller's goroutine, and reports true, if the loop has
// nothing to decide about it first.
func (s *Server) evaluateAtOnce(q Request) bool {
	_, shared := s.Hooks.Find(q.GetSpace(), q.Shape.Key, q.Shape.Before)
	if shared == nil || q.Shape.Grows && s.peers.Published.DiskFull.Load() || shared.Throttled.Load() {
		return false
	}
	p := shared.Pipeline.Load()
	if p == nil || !q.Shape.In(p.Desc.Span) || !shared.Grant.Load().Valid(s.loop.Clock.Now()) {
		return false
	}
	if q.OnlyIfRepeat = false; p.Add(q) {
		p.Drain()
	}
	return true
}
