package store

import (
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/health"
	"tallybrook.example/leasekeeper/internal/ranges"
)

const (
	// maxPark is how long a request waits here for its range to have a holder.
	maxPark   = time.Second
	maxParked = 50_000
)

var parkFull = fmt.Sprintf("the node is at its limit of %d requests waiting for leases", maxParked)

// park holds a request until its range has a holder, or refuses it.
func (r *localReplica) park(q request) {
	s, a, desc := r.store, &r.store.admission, r.state.Desc
	if q.deadline == 0 {
		q.deadline = s.now.Mono.Add(maxPark)
		r.door.requests.Add(1)
	}
	switch {
	case s.now.Mono >= q.deadline || !r.hearsMajority():
		q.done(refusal(api.Code_CODE_UNAVAILABLE, desc, fmt.Sprintf("node %d knows of no holder for range %d: %s", s.cfg.Node, desc.ID, r.keeping.reason)))
	case a.parked+len(a.reads) >= maxParked && !q.system():
		q.done(s.overloaded(parkFull))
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
