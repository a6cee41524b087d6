package store

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Timings is how long things have taken since the process started. No decision
// depends on it.
type Timings struct {
	// Requests has the stages of the sampled requests, and Writes the sampled
	// writes from proposal to answer.
	Requests measure.Sampler
	Writes   measure.Histogram
	// Syncs has every sync of the log, as the loop saw it.
	Syncs measure.Histogram
	// Recoveries and Handovers have, for each key space, the gaps that ended with
	// this node serving. A handover is one that the last holder began on purpose.
	Recoveries, Handovers [2]measure.Histogram
}

// Timings returns figures that keep changing.
func (s *Store) Timings() *Timings { return &s.timings }

// Traffic estimates what this node has lately been asked of a range.
func (s *Store) Traffic(id ranges.ID) measure.Traffic {
	return s.timings.Requests.Traffic(id, s.cfg.Clock.Now().Mono)
}

// stopwatch times one request. With no weight it does nothing.
type stopwatch struct {
	weight uint32
	began  clock.Mono
	// committed is set for a write, by the loop, before the applier has it.
	committed clock.Mono
}

// timeRead starts a stopwatch if the nth read is sampled.
func (s *Store) timeRead(n uint64) (w stopwatch) {
	if w.weight = s.timings.Requests.Pick(n); w.weight != 0 {
		w.began = s.cfg.Clock.Now().Mono
	}
	return w
}

func (s *Store) noteRead(w stopwatch, id ranges.ID, key []byte) {
	if w.weight != 0 {
		now := s.cfg.Clock.Now().Mono
		s.timings.Requests.Add(measure.Sample{Range: id, Stage: measure.Read, Weight: w.weight, End: now, Took: now.Sub(w.began)}, key)
	}
}

// timeWrite has p record its stages when it is answered, if it is sampled.
func (r *localReplica) timeWrite(p proposal, key []byte) proposal {
	s := r.store
	weight := s.timings.Requests.Pick(s.counters.Writes)
	if weight == 0 {
		return p
	}
	id, respond, w := r.state.Desc.ID, p.respond, &stopwatch{weight: weight, began: s.now.Mono}
	p.stopwatch, p.respond = w, func(resp *api.Response) {
		if w.committed != 0 {
			now := s.cfg.Clock.Now().Mono
			s.timings.Requests.Add(measure.Sample{Range: id, Stage: measure.Replication, Weight: weight, End: now, Took: w.committed.Sub(w.began)}, key)
			s.timings.Requests.Add(measure.Sample{Range: id, Stage: measure.Apply, Weight: weight, End: now, Took: now.Sub(w.committed)}, nil)
			s.timings.Writes.Add(now.Sub(w.began), uint64(weight))
		}
		respond(resp)
	}
	return p
}

// noteWait follows the end of a request's time parked, however it ended.
func (r *localReplica) noteWait(q *request) {
	s := r.store
	s.counters.Waits++
	if weight := s.timings.Requests.Pick(s.counters.Waits); weight != 0 {
		took := s.now.Mono.Sub(q.deadline.Add(-maxPark))
		s.timings.Requests.Add(measure.Sample{Range: r.state.Desc.ID, Stage: measure.LeaseWait, Weight: weight, End: s.now.Mono, Took: took}, nil)
	}
}
