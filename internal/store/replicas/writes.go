package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/serve"
)

// write has a worker evaluate a write that came through the loop.
func (r *Leadership) write(p *serve.Pipeline, q serve.Request) {
	refused := r.admit(&q)
	r.Shared.Throttled.Store(refused != nil)
	// That refusal is final, so it must not be the answer to a write that has already applied.
	q.OnlyIfRepeat = refused == admission.DiskFull && q.Id != nil
	switch {
	case refused != nil && !q.OnlyIfRepeat:
		q.Done(r.set.Loop.Admission.Refuse(refused))
	case q.Ticket.NeedsSlot():
		q.Ticket.Requeue()
	case p.Add(q):
		r.set.Loop.Workers.Go(loop.EvaluateLane, p.Drain)
	}
}

// ProposeWrite logs a write that has been evaluated, unless its pipeline has closed since.
func (s *Set) ProposeWrite(e *serve.Evaluated) {
	if s.Cuts.HoldsWrite(e) {
		return
	}
	p := e.Pipeline
	if !p.IsOpen() {
		s.server.Counts.ProposedBytes.Add(-e.Size())
		s.Route(e.Request)
		return
	}
	r, priority := s.Get(p.Desc.ID), consensus.Soon
	prefetch.All([]*Replica{r}, (*Replica).prefetch)
	if e.GetBackground() {
		priority = consensus.Lazy
	}
	if !e.System() && (r.Upkeep.Slowed() || !r.leadership.majorityTakes(true)) {
		r.Shared.Throttled.Store(true)
	}
	r.Shared.Requests.Add(1)
	s.Loop.Counters.Writes++
	e.Command.Over, p.Proposed = p.Head, e.Number
	p.Head = r.leadership.Propose(&e.Command, priority, r.leadership.timeWrite(Proposal{write: e, respond: e.Done}, e.Shape.Key))
}

// openPipeline starts to take writes, as soon as the engine has every write that has applied. One
// that was evaluated any sooner would not see them, and would overwrite them.
func (r *Leadership) openPipeline() {
	s := r.set
	changesData := func(p Proposal) bool { return p.write != nil }
	switch {
	case r.Shared.Pipeline.Load() != nil || !r.Holding() && !r.Acquiring() || r.kept != nil || r.opening || r.State.Desc.Sealed:
	case slices.ContainsFunc(r.proposals, changesData):
		// They were proposed under an earlier lease, and will have applied once this one has.
	case !s.applier.Reached(r.Cursor.Ticket):
		r.opening = true
		s.applier.After(r.Cursor.Ticket, func() {
			if r.opening = false; r.leadership == r {
				r.openPipeline()
			}
		})
	default:
		inherited, plain := r.inherit()
		inherited.state.Time = max(inherited.state.Time, r.closed)
		evaluator := s.Loop.Engine.NewEvaluator(&inherited.state)
		if !plain || !evaluator.Inherit(inherited.effects) {
			return // They will have applied once the acquisition has.
		}
		s.server.OpenPipeline(&r.Shared, &inherited.state, evaluator)
		if r.State.Parts > 0 {
			r.PublishGrant()
		}
		if len(r.parking.parked) > 0 {
			r.Poke()
		}
	}
}

// closePipeline drops the writes that have been evaluated and not proposed, which are then
// routed afresh. It returns the last write or split in the log.
func (r *Replica) closePipeline() (head replica.Position) {
	r.Shared.Pipeline.Store(nil)
	for _, p := range slices.Backward(r.proposals) {
		if p.write != nil {
			return p.position
		}
	}
	return r.State.Head
}

// ProposeWrites logs writes that have been evaluated, or holds them while the disk is stalled.
//
// Raft would go on sending them, though the holder could not apply them. One that reached a voter
// just after the successor had stood would leave the successor's log too short to win that vote.
func (s *Set) ProposeWrites(writes []*serve.Evaluated) {
	if !s.Peers.SyncStalled(s.Loop.Now.Mono) {
		for _, e := range s.stalledWrites {
			s.ProposeWrite(e)
		}
		s.stalledWrites = nil
		for _, e := range writes {
			s.ProposeWrite(e)
		}
		return
	}
	s.stalledWrites = slices.DeleteFunc(append(s.stalledWrites, writes...), func(e *serve.Evaluated) bool {
		closed := !e.Pipeline.IsOpen()
		if closed {
			s.ProposeWrite(e) // This only routes it afresh.
		}
		return closed
	})
}

// majorityTakes reports whether a majority can log a write, and has room if it grows. Most of the voters that are heard must keep up
// with applying too. That holds a flood back, while one slow survivor of a region's loss only falls into arrears.
func (r *Leadership) majorityTakes(grows bool) bool {
	margin := 0
	logged := r.State.Desc.Majority(func(member ranges.Replica) bool {
		l := r.set.Peers.Link(member.Node)
		switch {
		case l != nil && l.Condition() == health.Silent:
			return false
		case l == nil || l.Latest.Strain < health.Lagging:
			margin++
		default:
			margin--
		}
		return l == nil || l.Latest.Strain < health.Strained && (!grows || l.Latest.Flags&health.Full == 0)
	})
	return logged && margin > 0
}

// needsFullDisk reports whether the voters that are heard are a majority only with one that is below its reserve.
// More data would fill that disk and end its node, and the range could then not even delete.
func (r *Leadership) needsFullDisk() bool {
	heard := func(evenIfFull bool) bool {
		return r.State.Desc.Majority(func(member ranges.Replica) bool {
			if l := r.set.Peers.Link(member.Node); l != nil {
				return l.Condition() != health.Silent && (evenIfFull || l.Latest.Flags&health.Full == 0)
			}
			return evenIfFull || !r.set.Peers.Self.DiskFull
		})
	}
	return !heard(false) && heard(true)
}

// admit returns why the range should not take on a write, or nil.
func (r *Leadership) admit(q *serve.Request) *admission.Refusal {
	s := r.set
	switch {
	case q.System(), batch.Resolves(q.Batch):
		return nil
	case q.Shape.Grows && r.needsFullDisk():
		return admission.DiskFull
	case q.Shape.Grows && s.Peers.Self.DiskFull:
		return admission.LeaseLeavingFullDisk
	case r.Upkeep.OutrunsRepair():
		return admission.OutrunsRepair
	case !r.majorityTakes(false):
		return admission.FollowersBehind
	}
	return nil
}

// timeWrite has p record its stages when it is answered, if it is sampled.
func (r *Leadership) timeWrite(p Proposal, key []byte) Proposal {
	s := r.set
	weight := s.Loop.Timings.Requests.Pick(s.Loop.Counters.Writes)
	if weight == 0 {
		return p
	}
	id, respond, w := r.State.Desc.ID, p.respond, &serve.Stopwatch{Weight: weight, Began: s.Loop.Now.Mono}
	p.stopwatch, p.respond = w, func(resp *api.Response) {
		if w.Committed != 0 {
			now := s.Loop.Clock.Now().Mono
			s.Loop.Timings.Requests.Add(measure.Sample{Range: id, Stage: measure.Replication, Weight: weight, End: now, Took: w.Committed.Sub(w.Began)}, key)
			s.Loop.Timings.Requests.Add(measure.Sample{Range: id, Stage: measure.Apply, Weight: weight, End: now, Took: now.Sub(w.Committed)}, nil)
			s.Loop.Timings.Writes.Add(now.Sub(w.Began), uint64(weight))
		}
		respond(resp)
	}
	return p
}
