package store

import (
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// redirectQuiet is how recently a leader must have been heard for requests to be
// sent its way. Between beats it is quiet for up to two.
const redirectQuiet = 2*health.Beat + health.Beat/2

// request is one attempt on its way through the store.
type request struct {
	*api.Request
	shape batch.Shape
	done  respondFunc
	// ticket is nil for a request that came through Submit.
	ticket *admission.Ticket
	// deadline is set when it is first parked.
	deadline clock.Mono
	// onlyIfRepeat means that there is no room for the write, which can only be given its earlier result.
	onlyIfRepeat bool
}

func (q *request) system() bool { return q.GetSpace() == api.Space_SPACE_SYSTEM }

// Submit is Serve for a request that has not been through admission, and is not metered.
func (s *Store) Submit(req *api.Request, done func(*api.Response)) { s.Serve(req, nil, done) }

// Serve serves, redirects or refuses one attempt, or else queues its ticket again. It never
// starts an acquisition. A read that can be served, or a write's evaluation, runs at once on
// the caller's goroutine, and may wait on the disk.
func (s *Store) Serve(req *api.Request, ticket *admission.Ticket, done func(*api.Response)) {
	q := request{Request: req, ticket: ticket, done: done}
	s.board.attempts.Add(1)
	if !q.system() {
		s.board.userAttempts.Add(1)
	}
	if err := q.prepare(); err != nil {
		done(refusal(api.Code_CODE_INVALID, nil, err.Error()))
		return
	}
	if s.tellEpoch(&q) {
		s.submit(q)
	} else {
		s.reroute(q)
	}
}

// prepare checks the request.
func (q *request) prepare() (err error) {
	if q.shape, err = batch.Check(q.Request); err == nil && q.shape.Writes && q.GetId() == nil {
		return errors.New("a write needs a request ID, so that a retry applies once")
	}
	return err
}

func (s *Store) submit(q request) {
	if q.shape.Writes && !s.evaluateAtOnce(q) || !q.shape.Writes && !s.read(&q) {
		s.reroute(q)
	}
}

// reroute leaves a request to the loop.
func (s *Store) reroute(q request) {
	if !s.inbox.addRequest(q) {
		q.done(refusal(api.Code_CODE_UNAVAILABLE, nil, ErrStopped.Error()))
	}
}

// route decides, on the loop, what becomes of a request.
func (s *Store) route(q request) {
	if refused := s.heedCallersEpoch(&q); refused != nil {
		q.done(refused)
		return
	}
	e, ok := s.index.current.find(q.GetSpace(), q.shape.Key, q.shape.Before)
	if !ok {
		q.done(refusal(api.Code_CODE_WRONG_RANGE, nil, fmt.Sprintf("node %d has no replica for key %q", s.cfg.Node, q.shape.Key)))
		return
	}
	r := e.replica
	g := r.door.grant.Load()
	serving := g.valid(s.now) && q.shape.In(g.desc.Span)
	if serving && !q.shape.Writes {
		s.readAgain(q)
		return
	}
	// The log decides a write, so it can follow the acquisition there and share its round
	// trip. From a leader that is cut off, that would only make its outcome unknown. A range
	// takes writes with no grant from then until the engine has the writes that it inherited.
	if p := r.writes.open.Load(); p != nil && q.shape.Writes && q.shape.In(p.desc.Span) &&
		(serving || g == nil && r.vouchersThrough(s.vouching.epoch).majority(r.state.Desc, s.now)) {
		r.write(p, q)
		return
	}

	// The leader is the holder or soon will be, so a request waits best there.
	if leader, ok := r.leaderElsewhere(); ok {
		resp := refusal(api.Code_CODE_NOT_HOLDER, e.desc, fmt.Sprintf("range %d is served by node %d: retry there", e.desc.ID, leader.Node))
		resp.Error.Holder = uint32(leader.Node)
		q.done(resp)
		return
	}
	r.park(q)
}

// leaderElsewhere returns the leader, if it is another replica and is heard.
func (r *localReplica) leaderElsewhere() (ranges.Replica, bool) {
	leader := r.leader()
	return leader, leader.ID != 0 && leader.ID != r.self && r.store.node(leader.Node).Quiet < redirectQuiet
}

func refusal(code api.Code, desc *ranges.Descriptor, message string) *api.Response {
	e := &api.Error{Code: code, Message: message}
	if desc != nil {
		e.Range = desc.Proto()
	}
	return &api.Response{Error: e}
}
