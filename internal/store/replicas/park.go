package replicas

import (
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/serve"
)

// Parking has the requests that wait for a lease. Their tickets bound their memory.
type Parking struct {
	Parked int
	// waiting lists the replicas that may have parked requests.
	waiting []*Replica
	// reads have no tickets, and may now run. reading means that a worker has some.
	reads   []serve.Request
	reading bool
}

// parking has one replica's part of those requests.
type parking struct {
	*Replica
	parked []serve.Request
	// parkedUnder is the descriptor by which the first of them was routed.
	parkedUnder *ranges.Descriptor
	// listed means that it is in Parking.waiting.
	listed bool
}

// park holds a request until its range has a holder, or refuses it.
func (r *parking) park(q serve.Request) {
	s, a, desc := r.set, &r.set.Parking, r.State.Desc
	if q.Deadline == 0 {
		q.Deadline = s.Loop.Now.Mono.Add(serve.MaxPark)
		r.Shared.Requests.Add(1)
		if len(r.parked) == 0 && r.leadership == nil {
			// Its campaign now goes ahead of those that nobody is waiting for, or the keeper says who is first in line.
			r.Poke()
		}
	}
	switch {
	case s.Loop.Now.Mono >= q.Deadline || !r.HearsQuorum():
		q.Done(serve.Refusal(api.Code_CODE_UNAVAILABLE, desc, fmt.Sprintf("node %d knows of no holder for range %d: %s", s.Loop.Node, desc.ID, r.keeping.reason)))
	default:
		if !r.listed {
			r.listed, a.waiting = true, append(a.waiting, r.Replica)
		}
		if len(r.parked) == 0 {
			r.parkedUnder = desc
			if r.Holding() && r.leadership.needsNewStreak() {
				r.Poke() // A voter's promises can lapse though it never falls silent.
			}
		}
		q.Ticket.Park()
		r.parked = append(r.parked, q)
		a.Parked++
	}
}

// longestParked returns how long the oldest parked request has waited, or zero.
func (r *parking) longestParked() time.Duration {
	if len(r.parked) == 0 {
		return 0
	}
	return r.set.Loop.Now.Mono.Sub(r.parked[0].Deadline.Add(-serve.MaxPark))
}

// HearsQuorum reports whether the voters that the node hears would make a quorum.
func (r *Replica) HearsQuorum() bool { return r.Doubts().Quorum(r.State.Desc, r.set.Peers.Hears) }

// stillVacant reports whether routing the parked requests afresh would only park
// them again. Finding that out for each of 25,000 would take the loop's whole tick.
func (r *parking) stillVacant() bool {
	_, elsewhere := r.holderElsewhere()
	return !elsewhere && !r.Closed && !r.Acquiring() && r.parkedUnder == r.State.Desc && !r.Serving() && r.HearsQuorum()
}

// unpark routes afresh those of the parked requests that can be answered.
func (r *parking) unpark() {
	parked := r.parked
	r.parked = nil
	if r.stillVacant() {
		if i := slices.IndexFunc(parked, func(q serve.Request) bool { return q.Deadline > r.set.Loop.Now.Mono }); i >= 0 {
			parked, r.parked = parked[:i], parked[i:]
		}
	}
	r.set.Parking.Parked -= len(parked)
	for _, q := range parked {
		before := r.set.Parking.Parked
		r.set.Route(q)
		if r.set.Parking.Parked == before {
			r.noteWait(&q)
		}
	}
}

// RetryParked catches what no event announces: a deadline, or a leader that is
// heard again.
func (s *Set) RetryParked() {
	a := &s.Parking
	for _, r := range slices.Clone(a.waiting) {
		r.parking.unpark()
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(r *Replica) bool {
		r.parking.listed = len(r.parking.parked) > 0
		return !r.parking.listed
	})
}

// readAgain takes a read that the loop has found it may serve. It waits for its turn once
// more, so that the lists which a failover has parked do not run ahead of balances.
func (s *Set) readAgain(q serve.Request) {
	if q.Ticket != nil {
		q.Ticket.Requeue()
	} else {
		s.Parking.reads = append(s.Parking.reads, q)
	}
}

// StartReads hands a worker the reads that have no tickets.
func (s *Set) StartReads() {
	a := &s.Parking
	if a.reading || len(a.reads) == 0 {
		return
	}
	reads := a.reads
	a.reads, a.reading = nil, true
	s.Loop.Work(loop.ChoreLane, func() error {
		for _, q := range reads {
			s.server.Attempt(q)
		}
		return nil
	}, func() { a.reading = false })
}

// noteWait follows the end of a request's time parked, however it ended.
func (r *parking) noteWait(q *serve.Request) {
	s := r.set
	s.Loop.Counters.Waits++
	if weight := s.Loop.Timings.Requests.Pick(s.Loop.Counters.Waits); weight != 0 {
		took := s.Loop.Now.Mono.Sub(q.Deadline.Add(-serve.MaxPark))
		s.Loop.Timings.Requests.Add(measure.Sample{Range: r.State.Desc.ID, Stage: measure.LeaseWait, Weight: weight, End: s.Loop.Now.Mono, Took: took}, nil)
	}
}
