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
		if len(r.parked) == 0 {
			r.parkedUnder = desc
		}
		r.parked = append(r.parked, q)
		a.parked++
	}
}

func (r *localReplica) hearsMajority() bool {
	return r.state.Desc.Majority(func(member ranges.Replica) bool { return r.store.node(member.Node).Condition >= health.Healthy })
}

// stillVacant reports whether routing the parked requests afresh would only park
// them again. Finding that out for each of 25,000 would take the loop's whole beat.
func (r *localReplica) stillVacant() bool {
	_, elsewhere := r.leaderElsewhere()
	return !elsewhere && !r.closed && !r.acquiring() && r.parkedUnder == r.state.Desc && !r.door.grant.Load().valid(r.store.now) && r.hearsMajority()
}

// unpark routes afresh those of the parked requests that can be answered.
func (r *localReplica) unpark() {
	parked := r.parked
	r.parked = nil
	if r.stillVacant() {
		if i := slices.IndexFunc(parked, func(q request) bool { return q.deadline > r.store.now.Mono }); i >= 0 {
			parked, r.parked = parked[:i], parked[i:]
		}
	}
	r.store.admission.parked -= len(parked)
	for _, q := range parked {
		before := r.store.admission.parked
		r.store.route(q)
		if r.store.admission.parked == before {
			r.noteWait(&q)
		}
	}
}

// retryParked catches what no event announces: a deadline, or a leader that is
// heard again.
func (s *Store) retryParked() {
	a := &s.admission
	for _, r := range slices.Clone(a.waiting) {
		r.unpark()
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(r *localReplica) bool {
		r.waiting = len(r.parked) > 0
		return !r.waiting
	})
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
