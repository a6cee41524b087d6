package serve

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Stopwatch times one request. With no weight it does nothing.
type Stopwatch struct {
	Weight uint32
	Began  clock.Mono
	// Committed is set for a write, by the loop, before the applier has it.
	Committed clock.Mono
}

// timeRead starts a stopwatch if the nth read is sampled.
func (s *Server) timeRead(n uint64) (w Stopwatch) {
	if w.Weight = s.loop.Timings.Requests.Pick(n); w.Weight != 0 {
		w.Began = s.loop.Clock.Now().Mono
	}
	return w
}

func (s *Server) noteRead(w Stopwatch, id ranges.ID, key []byte) {
	if w.Weight != 0 {
		now := s.loop.Clock.Now().Mono
		s.loop.Timings.Requests.Add(measure.Sample{Range: id, Stage: measure.Read, Weight: w.Weight, End: now, Took: now.Sub(w.Began)}, key)
	}
}
