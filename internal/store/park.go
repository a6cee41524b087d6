package store

import (
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// maxPark is how long a request waits here for its range to have a holder.
const maxPark = time.Second

// parking has the requests that wait for a lease. Their tickets bound their memory.
type parking struct {
	parked int
	// waiting lists the replicas that may have parked requests.
	waiting []*localReplica
	// reads have no tickets, and may now run. reading means that a worker has some.
	reads   []request
	reading bool
}

// park holds a request until its range has a holder, or refuses it.
func (r *localReplica) park(q request) {
	s, a, desc := r.store, &r.store.parking, r.state.Desc
	if q.deadline == 0 {
		q.deadline = s.now.Mono.Add(maxPark)
		r.door.requests.Add(1)
	}
	switch {
	case s.now.Mono >= q.deadline || !r.hearsQuorum():
		q.done(refusal(api.Code_CODE_UNAVAILABLE, desc, fmt.Sprintf("node %d knows of no holder for range %d: %s", s.cfg.Node, desc.ID, r.keeping.reason)))
	default:
		if !r.waiting {
			r.waiting, a.waiting = true, append(a.waiting, r)
		}
		if len(r.parked) == 0 {
			r.parkedUnder = desc
		}
		q.ticket.Park()
		r.parked = append(r.parked, q)
		a.parked++
	}
}

// hearsQuorum reports whether the voters that the node hears would make a quorum.
func (r *localReplica) hearsQuorum() bool { return r.doubts().Quorum(r.state.Desc, r.store.hears) }

func (s *Store) hears(member ranges.Replica) bool {
	return s.node(member.Node).Condition >= health.Healthy
}

// stillVacant reports whether routing the parked requests afresh would only park
// them again. Finding that out for each of 25,000 would take the loop's whole beat.
func (r *localReplica) stillVacant() bool {
	_, elsewhere := r.leaderElsewhere()
	return !elsewhere && !r.closed && !r.acquiring() && r.parkedUnder == r.state.Desc && !r.door.grant.Load().valid(r.store.now) && r.hearsQuorum()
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
	r.store.parking.parked -= len(parked)
	for _, q := range parked {
		before := r.store.parking.parked
		r.store.route(q)
		if r.store.parking.parked == before {
			r.noteWait(&q)
		}
	}
}

// retryParked catches what no event announces: a deadline, or a leader that is
// heard again.
func (s *Store) retryParked() {
	a := &s.parking
	for _, r := range slices.Clone(a.waiting) {
		r.unpark()
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(r *localReplica) bool {
		r.waiting = len(r.parked) > 0
		return !r.waiting
	})
}

// readAgain takes a read that the loop has found it may serve. It waits for its turn once
// more, so that the lists which a failover has parked do not run ahead of balances.
func (s *Store) readAgain(q request) {
	if q.ticket != nil {
		q.ticket.Requeue()
	} else {
		s.parking.reads = append(s.parking.reads, q)
	}
}

// startReads hands a worker the reads that have no tickets.
func (s *Store) startReads() {
	a := &s.parking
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
