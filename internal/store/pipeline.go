package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// pipeline evaluates a holder's writes to one range, and passes them to the loop in the
// same order. The loop logs every one of them, or closes the pipeline and logs no more.
//
// It has no goroutine. Whoever adds a write to an idle pipeline evaluates until the queue
// is empty, so a write usually costs no extra hand-off, and a slow one holds up only its range.
type pipeline struct {
	replica *localReplica
	desc    *ranges.Descriptor
	// head is the last write that was proposed. It belongs to the loop.
	head replica.Position
	// stored is the number of the last evaluation that the engine has.
	stored atomic.Uint64

	// mu is never held while waiting on the disk.
	mu sync.Mutex
	// long has the costly writes, which are evaluated one at a time after all that are in queue.
	// In a single queue, a post would wait for every costly write that the node had admitted.
	queue, long []request
	// busy means that some goroutine is emptying the queue. It owns the evaluator meanwhile.
	busy      bool
	evaluator *state.Evaluator
	// running is the ticket of the write that is being evaluated, and behind is how many
	// were taken from the queue after it. They too belong to that goroutine.
	running *admission.Ticket
	// onlyIfRepeat is that request's.
	onlyIfRepeat bool
	behind       int
}

// writeOverhead is about the memory of a write in flight, beyond its effects.
const writeOverhead = 4 << 10

// evaluated is a write between its evaluation and its answer.
type evaluated struct {
	request
	state.Evaluation
	pipeline *pipeline
}

func (e *evaluated) size() int64 { return int64(len(e.Command.Data) + writeOverhead) }

// add queues q. If it reports idle, the caller must see to it that drain is called.
func (p *pipeline) add(q request) (idle bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if q.ticket.Long() {
		p.long = append(p.long, q)
	} else {
		p.queue = append(p.queue, q)
	}
	idle, p.busy = !p.busy, true
	return idle
}

// drain evaluates the queue, and may wait on the disk.
func (p *pipeline) drain() {
	var taken []request
	for {
		p.mu.Lock()
		p.evaluator.Stored(p.stored.Load())
		clear(taken)
		if len(p.long) > 0 {
			p.queue = append(p.queue, p.long[0])
			p.long = slices.Delete(p.long, 0, 1)
		}
		if len(p.queue) == 0 {
			p.busy = false
			if cap(taken) == 1 {
				p.queue = taken[:0] // Most ranges have one write at a time.
			}
			p.mu.Unlock()
			return
		}
		taken, p.queue = p.queue, nil
		p.mu.Unlock()
		for i, q := range taken {
			p.running, p.behind = q.ticket, len(taken)-1-i
			p.replica.store.evaluate(p, q)
		}
	}
}

// Proceed implements state.WritePacer.
func (p *pipeline) Proceed(w admission.Work) error {
	if err := p.running.Proceed(w); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.behind+len(p.queue)+len(p.long) == 0 && p.replica.writes.open.Load() == p {
		return nil
	}
	return p.running.GiveWay(w)
}

// Keep implements state.WritePacer.
func (p *pipeline) Keep(kept, freed int) error {
	if p.onlyIfRepeat {
		return admission.DiskFull // A repeat keeps nothing new, and does not come here.
	}
	return p.running.Keep(kept, freed, p.replica.store.board.diskFull.Load())
}

// markStored follows the engine's commit of the evaluation with the given number.
func (p *pipeline) markStored(number uint64) {
	p.stored.Store(number)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.busy {
		p.evaluator.Stored(number)
	}
}

// evaluate runs one write, and hands the result to the loop.
func (s *Store) evaluate(p *pipeline, q request) {
	s.board.evaluationsStarted.Add(1)
	if p.replica.writes.open.Load() != p {
		// The store may have stopped, too soon to wait for this evaluation.
		s.board.evaluationsFinished.Add(1)
		s.reroute(q)
		return
	}
	p.onlyIfRepeat = q.onlyIfRepeat
	out, err := p.evaluator.Evaluate(q.Request, q.shape, s.Now())
	s.board.evaluationsFinished.Add(1)
	if s.interrupted(&q, err) {
		return
	}
	if err != nil {
		s.ReportDamage(p.desc.Space, keys.Span{Start: q.shape.Key, End: keys.Next(q.shape.Key)}, err)
		q.done(refusal(api.Code_CODE_UNAVAILABLE, p.desc, err.Error()))
		return
	}
	q.ran(out.Response, len(out.Command.Data))
	e := &evaluated{q, out, p}
	s.board.proposedBytes.Add(e.size())
	if !s.inbox.addEvaluated(e) {
		q.done(refusal(api.Code_CODE_UNAVAILABLE, nil, ErrStopped.Error()))
	}
}

// writes is how a replica's pipeline is reached from any goroutine.
type writes struct {
	// open is nil unless the replica holds the lease or is acquiring it.
	open atomic.Pointer[pipeline]
	// throttled means that the loop must admit each write before it is evaluated.
	throttled atomic.Bool
}

// evaluateAtOnce runs a write on the caller's goroutine, and reports true, if the loop has
// nothing to decide about it first.
func (s *Store) evaluateAtOnce(q request) bool {
	e, ok := s.index.published.Load().find(q.GetSpace(), q.shape.Key, q.shape.Before)
	if !ok || q.shape.Grows && s.board.diskFull.Load() || e.replica.writes.throttled.Load() {
		return false
	}
	p := e.replica.writes.open.Load()
	if p == nil || !q.shape.In(p.desc.Span) || !e.replica.door.grant.Load().valid(s.cfg.Clock.Now()) {
		return false
	}
	if q.onlyIfRepeat = false; p.add(q) {
		p.drain()
	}
	return true
}

// write has a worker evaluate a write that came through the loop.
func (r *localReplica) write(p *pipeline, q request) {
	refused := r.admit(&q)
	r.writes.throttled.Store(refused != nil)
	// That refusal is final, so it must not be the answer to a write that has already applied.
	q.onlyIfRepeat = refused == admission.DiskFull && q.Id != nil
	switch {
	case refused != nil && !q.onlyIfRepeat:
		q.done(r.store.admission.Refuse(refused))
	case q.ticket.NeedsSlot():
		q.ticket.Requeue()
	case p.add(q):
		r.store.cfg.Workers.Go(EvaluateLane, p.drain)
	}
}

// proposeWrite logs a write that has been evaluated, unless its pipeline has closed since.
func (s *Store) proposeWrite(e *evaluated) {
	if s.holdsWrite(e) {
		return
	}
	p := e.pipeline
	r := p.replica
	if r.writes.open.Load() != p {
		s.board.proposedBytes.Add(-e.size())
		s.route(e.request)
		return
	}
	haste := consensus.Soon
	if e.GetBackground() {
		haste = consensus.Lazy
	}
	if !e.system() && (r.upkeep.holds.slowed || !r.followersKeepUp()) {
		r.writes.throttled.Store(true)
	}
	r.door.requests.Add(1)
	s.counters.Writes++
	e.Command.Over = p.head
	p.head = r.propose(&e.Command, haste, r.timeWrite(proposal{write: e, respond: e.done}, e.shape.Key))
}

// openPipeline starts to take writes, as soon as the engine has every write that has applied. One
// that was evaluated any sooner would not see them, and would overwrite them.
func (r *localReplica) openPipeline() {
	s, t := r.store, r.tenure
	changesData := func(p proposal) bool { return p.write != nil }
	switch {
	case r.writes.open.Load() != nil || !r.holding() && !r.acquiring() || t.kept != nil || t.opening:
	case slices.ContainsFunc(r.proposals, changesData):
		// They were proposed under an earlier lease, and will have applied once this one has.
	case !s.applier.reached(r.ticket):
		t.opening = true
		s.applier.after(r.ticket, func() {
			if t.opening = false; r.tenure == t {
				r.openPipeline()
			}
		})
	default:
		inherited, plain := r.inherit()
		evaluator := s.cfg.Engine.NewEvaluator(&inherited.state)
		if !plain || !evaluator.Inherit(inherited.effects) {
			return // They will have applied once the acquisition has.
		}
		p := &pipeline{replica: r, desc: r.state.Desc, head: inherited.state.Head, evaluator: evaluator}
		evaluator.Pacer = p
		r.writes.open.Store(p)
		if len(r.parked) > 0 {
			r.poke()
		}
	}
}

// closePipeline drops the writes that have been evaluated and not proposed, which are then
// routed afresh. It returns the last write or split in the log.
func (r *localReplica) closePipeline() (head replica.Position) {
	r.writes.open.Store(nil)
	for _, p := range slices.Backward(r.proposals) {
		if p.write != nil {
			return p.position
		}
	}
	return r.state.Head
}
