package store

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/consensus"
	"tallybrook.example/leasekeeper/internal/health"
	"tallybrook.example/leasekeeper/internal/lease"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
)

const (
	// maxPark is how long a request waits here for its range to have a holder.
	maxPark   = time.Second
	maxParked = 50_000
	// redirectQuiet is how recently a leader must have been heard for requests to
	// be sent its way. Between beats it is quiet for up to two.
	redirectQuiet = 2*health.Beat + health.Beat/2
)

// The texts are made once, since an overloaded node has no time to spare.
var (
	inboxFull = fmt.Sprintf("the node is at its limit of %d queued requests, or is stopping", maxInboxRequests)
	parkFull  = fmt.Sprintf("the node is at its limit of %d requests waiting for leases", maxParked)
)

// door is the part of a replica that request goroutines use.
type door struct {
	// grant is nil unless the replica holds the lease and the engine has every
	// write from before it.
	grant atomic.Pointer[grant]
	// leader is the leader's node, or zero.
	leader   atomic.Uint32
	requests atomic.Uint64
}

// grant is leave to serve some keys for some time. Only its streaks change.
type grant struct {
	desc     *ranges.Descriptor
	sequence lease.Sequence
	until    clock.Time
	vouchers *vouchers
}

func (g *grant) valid(now clock.Time) bool {
	return g != nil && now.Before(g.until) && g.vouchers.majority(g.desc, now)
}

// stillGrants is the check that follows a read which began under before.
func (d *door) stillGrants(before *grant, c clock.Clock) bool {
	after := d.grant.Load()
	return after.valid(c.Now()) && after.sequence == before.sequence && after.desc == before.desc
}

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
	if !q.system() && s.sheds() {
		done(refusal(api.Code_CODE_OVERLOADED, nil, "the node is short of CPU: retry after backing off"))
		return
	}
	var err error
	if q.shape, err = batch.Check(req); err == nil && q.shape.Writes {
		if q.encoded, err = req.MarshalVT(); req.GetId() == nil {
			err = errors.New("a write needs a request ID, so that a retry applies once")
		}
	}
	if err != nil {
		done(refusal(api.Code_CODE_INVALID, nil, err.Error()))
		return
	}
	s.submit(q)
}

func (s *Store) submit(q request) {
	if !q.shape.Writes {
		if resp := s.read(&q); resp != nil {
			q.done(resp)
			return
		}
	}
	if !s.inbox.addRequest(q) {
		q.done(refusal(api.Code_CODE_OVERLOADED, nil, inboxFull))
	}
}

// read returns nil unless this node may answer q.
//
// It checks the grant on both sides of the read. The one before shows that the
// engine has every write acknowledged so far. The one after, with a fresh clock,
// shows that no other node can have served meanwhile, and that no snapshot, split
// or removal has touched the keys, however long the goroutine was held up.
func (s *Store) read(q *request) *api.Response {
	e, ok := s.index.published.Load().find(q.GetSpace(), q.shape.Key, q.shape.Before)
	if !ok {
		return nil
	}
	door := &e.replica.door
	before := door.grant.Load()
	if before == nil || !q.shape.In(before.desc.Span) {
		return nil
	}
	watch := s.timeRead(s.board.readsStarted.Add(1))
	if door.grant.Load() == nil {
		// The store may have stopped, too soon to wait for this read.
		s.board.readsFinished.Add(1)
		return nil
	}
	resp, err := s.cfg.Engine.Read(q.Request, before.desc)
	s.board.readsFinished.Add(1)
	if err != nil {
		s.inbox.post(func() { s.fail(err) }, nil)
		return refusal(api.Code_CODE_UNAVAILABLE, e.desc, err.Error())
	}
	if !door.stillGrants(before, s.cfg.Clock) {
		return nil
	}
	door.requests.Add(1)
	s.noteRead(watch, before.desc.ID, q.shape.Key)
	resp.RangeId, resp.LeaseSequence, resp.NodeId = uint64(before.desc.ID), uint64(before.sequence), uint32(s.cfg.Node)
	return resp
}

// route decides, on the loop, what becomes of a request.
func (s *Store) route(q request) {
	e, ok := s.index.current.find(q.GetSpace(), q.shape.Key, q.shape.Before)
	if !ok {
		q.done(refusal(api.Code_CODE_WRONG_RANGE, nil, fmt.Sprintf("node %d has no replica for key %q", s.cfg.Node, q.shape.Key)))
		return
	}
	r, a := e.replica, &s.admission
	if g := r.door.grant.Load(); g.valid(s.now) && q.shape.In(g.desc.Span) {
		if q.shape.Writes {
			r.write(q)
		} else {
			a.reads = append(a.reads, q)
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
	if leader := r.leader(); leader.ID != 0 && leader.ID != r.self && s.node(leader.Node).Quiet < redirectQuiet {
		resp := refusal(api.Code_CODE_NOT_HOLDER, e.desc, fmt.Sprintf("range %d is served by node %d: retry there", e.desc.ID, leader.Node))
		resp.Error.Holder = uint32(leader.Node)
		q.done(resp)
		return
	}
	if q.deadline == 0 {
		q.deadline = s.now.Mono.Add(maxPark)
		r.door.requests.Add(1)
	}
	switch {
	case s.now.Mono >= q.deadline || !r.hearsMajority():
		q.done(refusal(api.Code_CODE_UNAVAILABLE, e.desc, fmt.Sprintf("node %d knows of no holder for range %d: %s", s.cfg.Node, e.desc.ID, r.keeping.reason)))
	case a.parked+len(a.reads) >= maxParked && !q.system():
		q.done(refusal(api.Code_CODE_OVERLOADED, e.desc, parkFull))
	default:
		if !r.waiting {
			r.waiting, a.waiting = true, append(a.waiting, r)
		}
		r.parked = append(r.parked, q)
		a.parked++
	}
}

func (r *localReplica) hearsMajority() bool {
	return r.state.Desc.Majority(func(member ranges.Replica) bool { return r.store.node(member.Node).Condition >= health.Healthy })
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

// unpark routes the replica's parked requests afresh.
func (r *localReplica) unpark() {
	parked := r.parked
	r.parked = nil
	r.store.admission.parked -= len(parked)
	for _, q := range parked {
		before := r.store.admission.parked
		if r.store.route(q); r.store.admission.parked == before {
			r.noteWait(&q)
		}
	}
}

// retryParked catches what no event announces: a deadline, or a leader that is
// heard again.
func (s *Store) retryParked() {
	waiting := slices.Clone(s.admission.waiting)
	s.admission.waiting = s.admission.waiting[:0]
	for _, r := range waiting {
		r.waiting = false
		r.unpark()
	}
}

// startReads hands a worker the reads that the loop has found it may serve.
func (s *Store) startReads() {
	a := &s.admission
	if a.reading || len(a.reads) == 0 {
		return
	}
	reads := a.reads
	a.reads, a.reading = nil, true
	s.work(ChoreLane, func() error {
		for _, q := range reads {
			s.submit(q)
		}
		return nil
	}, func() { a.reading = false })
}

func refusal(code api.Code, desc *ranges.Descriptor, message string) *api.Response {
	e := &api.Error{Code: code, Message: message}
	if desc != nil {
		e.Range = desc.Proto()
	}
	return &api.Response{Error: e}
}
