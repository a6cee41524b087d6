package serve

import (
	"errors"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/participant"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// Server runs requests on their callers' goroutines, and leaves to the loop only what needs it.
// Its methods are safe from any goroutine unless they say otherwise.
type Server struct {
	loop  *loop.Loop
	peers *peer.Set
	// Hooks must be set before the first request.
	Hooks Hooks

	// Requests are for the loop to route. They need no limit, since each holds a ticket.
	Requests loop.Queue[Request]
	// Evaluated are for the loop to propose, and are in the order of evaluation for each pipeline.
	Evaluated loop.Queue[*Evaluated]

	Counts     Counts
	ClockPeers ClockPeers
	// Locks has the transactions of the ranges that are led here. The node must tend it.
	Locks participant.Set
	// Timestamps is the node's logical clock. The loop tells it what has committed.
	Timestamps clock.Logical
	// SomeEpochs means that the node knows of some key that is in a recovery epoch.
	SomeEpochs atomic.Bool
}

// New takes the parts of the store that it is built on.
func New(l *loop.Loop, peers *peer.Set) *Server {
	return &Server{loop: l, peers: peers}
}

// Hooks is how requests reach the parts of the store that the loop owns. They must be safe from any goroutine.
type Hooks struct {
	// Find returns the local replica that has key, or with before the keys just below it. Both results are nil if there is none.
	Find func(space api.Space, key []byte, before bool) (*ranges.Descriptor, *SharedState)
	// ReportDamage is told of keys that could not be read.
	ReportDamage func(space api.Space, span keys.Span, cause error)
}

// Counts shows the loop what the request goroutines have done.
type Counts struct {
	Attempts, UserAttempts      atomic.Uint64
	ReadsStarted, ReadsFinished atomic.Uint64
	// EvaluationsStarted and EvaluationsFinished count writes as those two count reads.
	EvaluationsStarted, EvaluationsFinished atomic.Uint64
	// ProposedBytes counts the writes that have been evaluated and have not applied.
	ProposedBytes atomic.Int64
}

// Request is one attempt on its way through the store.
type Request struct {
	*api.Request
	Shape batch.Shape
	Done  RespondFunc
	// Ticket is nil for a request that came through Submit.
	Ticket *admission.Ticket
	// Deadline is set when it is first parked.
	Deadline clock.Mono
	// OnlyIfRepeat means that there is no room for the write, which can only be given its earlier result.
	OnlyIfRepeat bool
}

// System reports whether the request is for the cluster's own keys.
func (q *Request) System() bool { return q.GetSpace() == api.Space_SPACE_SYSTEM }

// Submit is Serve for a request that has not been through admission, and is not metered.
func (s *Server) Submit(req *api.Request, done func(*api.Response)) { s.Serve(req, nil, done) }

// Serve serves, redirects or refuses one attempt, or else queues its ticket again. It never
// starts an acquisition. A read that can be served, or a write's evaluation, runs at once on
// the caller's goroutine, and may wait on the disk.
func (s *Server) Serve(req *api.Request, ticket *admission.Ticket, done func(*api.Response)) {
	q := Request{Request: req, Ticket: ticket, Done: done}
	s.Counts.Attempts.Add(1)
	if !q.System() {
		s.Counts.UserAttempts.Add(1)
	}
	if err := q.prepare(); err != nil {
		done(Refusal(api.Code_CODE_INVALID, nil, err.Error()))
		return
	}
	if s.tellEpoch(&q) {
		s.Attempt(q)
	} else {
		s.reroute(q)
	}
}

// prepare checks the request.
func (q *Request) prepare() (err error) {
	if q.Shape, err = batch.Check(q.Request); err == nil && q.Shape.Writes && q.GetId() == nil {
		return errors.New("a write needs a request ID, so that a retry applies once")
	}
	return err
}

// Attempt runs a checked request at once if it can, and otherwise leaves it to the loop.
func (s *Server) Attempt(q Request) {
	if q.Shape.Writes && !s.evaluateAtOnce(q) || !q.Shape.Writes && !s.read(&q) {
		s.reroute(q)
	}
}

// reroute leaves a request to the loop.
func (s *Server) reroute(q Request) {
	if !s.Requests.Add(q) {
		q.Done(Refusal(api.Code_CODE_UNAVAILABLE, nil, loop.ErrStopped.Error()))
	}
	s.loop.Wake()
}

// Refusal returns the answer to a request that has failed. desc may be nil.
func Refusal(code api.Code, desc *ranges.Descriptor, message string) *api.Response {
	e := &api.Error{Code: code, Message: message}
	if desc != nil {
		e.Range = desc.Proto()
	}
	return &api.Response{Error: e}
}

// AwaitReads follows the stopping of the store, after which no more reach the engine.
func (s *Server) AwaitReads() {
	for s.Counts.ReadsFinished.Load() != s.Counts.ReadsStarted.Load() || s.Counts.EvaluationsFinished.Load() != s.Counts.EvaluationsStarted.Load() {
		time.Sleep(time.Millisecond)
	}
}

// Admission returns the controller through which the node's requests must come to Serve.
func (s *Server) Admission() *admission.Controller { return s.loop.Admission }

// interrupted reports whether err is from q's ticket or a transaction's locks, and has then disposed of q.
func (s *Server) interrupted(q *Request, err error) bool {
	if err == nil {
		return false
	}
	if errors.Is(err, admission.ErrLong) {
		q.Ticket.Lengthen()
		return true
	}
	if conflict, waits := errors.AsType[*participant.Conflict](err); waits {
		s.awaitLocks(*q, conflict)
		return true
	}
	why, refused := errors.AsType[*admission.Refusal](err)
	if refused {
		q.Done(s.loop.Admission.Refuse(why))
	}
	return refused
}

// awaitLocks routes q afresh once the transactions in its way have finished.
func (s *Server) awaitLocks(q Request, conflict *participant.Conflict) {
	q.Ticket.Park()
	conflict.Wait(func(err error) {
		if err != nil {
			q.Done(Refusal(api.Code_CODE_UNAVAILABLE, nil, err.Error()))
		} else {
			s.reroute(q)
		}
	})
}

// ran tells q's ticket of its result, which is worth measuring only if it may be large.
func (q *Request) ran(resp *api.Response, logged int) {
	size := 0
	if q.Ticket.Long() {
		size = resp.SizeVT()
	}
	q.Ticket.Ran(size, logged)
}

// tellEpoch has the answer to q name the keys of its range, if the caller does not know their
// epoch or asks for them. It reports false if the caller knows of a higher one. Any goroutine may call it.
func (s *Server) tellEpoch(q *Request) bool {
	if q.RecoveryEpoch == 0 && !s.SomeEpochs.Load() {
		return true
	}
	desc, _ := s.Hooks.Find(q.GetSpace(), q.Shape.Key, q.Shape.Before)
	if desc == nil {
		return q.RecoveryEpoch == 0
	}
	epoch, done := uint64(desc.RecoveryEpoch()), q.Done
	if epoch > q.RecoveryEpoch || epoch == q.RecoveryEpoch && epoch != 0 && q.WantEpochSpan {
		q.Done = func(resp *api.Response) {
			resp.EpochSpan = desc.EpochSpan().Proto()
			done(resp)
		}
	}
	return epoch >= q.RecoveryEpoch
}

// MaxPark is how long a request waits here for its range to have a holder.
const MaxPark = time.Second

// Working reports whether a request that waits here is likely to be answered.
func (s *Server) Working() bool { return s.peers.Working() }

// Now returns the cluster's time.
func (s *Server) Now() clock.Wall { return s.peers.Now() }

// RespondFunc takes a request's answer. It is called once, from any goroutine, and must not block.
type RespondFunc func(*api.Response)
