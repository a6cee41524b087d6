package store

import (
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/consensus"
	"tallybrook.example/leasekeeper/internal/health"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
)

// redirectQuiet is how recently a leader must have been heard for requests to be
// sent its way. Between beats it is quiet for up to two.
const redirectQuiet = 2*health.Beat + health.Beat/2

// The text is made once, since an overloaded node has no time to spare.
var inboxFull = fmt.Sprintf("the node is at its limit of %d queued requests, or is stopping", maxInboxRequests)

// request is one attempt on its way through the store.
type request struct {
	*api.Request
	shape batch.Shape
	// encoded is set for a write.
	encoded []byte
	done    respondFunc
	// deadline is set when it is first parked.
	deadline clock.Mono
}

func (q *request) system() bool { return q.GetSpace() == api.Space_SPACE_SYSTEM }

// admission counts what the node has taken on.
type admission struct {
	proposedBytes int
	parked        int
	// waiting lists the replicas that may have parked requests.
	waiting []*localReplica
	// reads were parked and may now run. reading means that a worker has some.
	reads   []request
	reading bool
}

// Submit serves, redirects or refuses one attempt. It never starts an
// acquisition. A read that can be served runs at once, on the caller's goroutine,
// and may wait on the disk.
func (s *Store) Submit(req *api.Request, done func(*api.Response)) {
	q := request{Request: req, done: done}
	s.board.attempts.Add(1)
	if !q.system() && s.starvation.sheds(s.cfg.Clock.Now().Mono) {
		done(s.overloaded("the node is short of CPU: retry after backing off"))
		return
	}
	if err := q.prepare(); err != nil {
		done(refusal(api.Code_CODE_INVALID, nil, err.Error()))
		return
	}
	s.submit(q)
}

// prepare checks the request, and encodes it if it is a write.
func (q *request) prepare() (err error) {
	q.shape, err = batch.Check(q.Request)
	switch {
	case err != nil || !q.shape.Writes:
		return err
	case q.GetId() == nil:
		return errors.New("a write needs a request ID, so that a retry applies once")
	}
	q.encoded, err = q.MarshalVT()
	return err
}

func (s *Store) submit(q request) {
	if !q.shape.Writes {
		if resp := s.read(&q); resp != nil {
			q.done(resp)
			return
		}
	}
	if !s.inbox.addRequest(q) {
		q.done(s.overloaded(inboxFull))
	}
}

// route decides, on the loop, what becomes of a request.
func (s *Store) route(q request) {
	e, ok := s.index.current.find(q.GetSpace(), q.shape.Key, q.shape.Before)
	if !ok {
		q.done(refusal(api.Code_CODE_WRONG_RANGE, nil, fmt.Sprintf("node %d has no replica for key %q", s.cfg.Node, q.shape.Key)))
		return
	}
	r := e.replica
	if g := r.door.grant.Load(); g.valid(s.now) && q.shape.In(g.desc.Span) {
		if q.shape.Writes {
			r.write(q)
		} else {
			s.admission.reads = append(s.admission.reads, q)
		}
		return
	}
	// The log decides a write, so it can follow the acquisition there and share its round
	// trip. From a leader that is cut off, that would only make its outcome unknown.
	if q.shape.Writes && r.acquiring() && q.shape.In(r.state.Desc.Span) && r.vouchersThrough(s.vouching.epoch).majority(r.state.Desc, s.now) {
		r.write(q)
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

func (r *localReplica) write(q request) {
	s := r.store
	if refused := r.admit(&q); refused != nil {
		q.done(refused)
		return
	}
	haste := consensus.Soon
	if q.GetBackground() {
		haste = consensus.Lazy
	}
	r.door.requests.Add(1)
	s.counters.Writes++
	r.propose(&replica.Command{Kind: replica.Write, Data: q.encoded}, haste, r.timeWrite(proposal{bytes: len(q.encoded) + writeOverhead, respond: q.done}, q.shape.Key))
}

func refusal(code api.Code, desc *ranges.Descriptor, message string) *api.Response {
	e := &api.Error{Code: code, Message: message}
	if desc != nil {
		e.Range = desc.Proto()
	}
	return &api.Response{Error: e}
}
