package stamp

import (
	"math"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const ms = time.Millisecond

var origin = clock.Time{Wall: 1e18, Mono: clock.Mono(time.Hour)}

func TestStampFollowsTheClockThatRanFurthest(t *testing.T) {
	for _, c := range []struct {
		name             string
		wall, mono, want time.Duration
	}{
		{"both ran", time.Second, time.Second, 1002 * ms},
		{"the monotonic clock stopped", time.Second, 0, 1002 * ms},
		{"the wall clock was stepped back", -time.Hour, time.Second, 1002 * ms},
		{"the sample has expired", Life, Life, 0},
		{"the wall clock was stepped far ahead", math.MaxInt64 / 2, 0, 0},
	} {
		var s Samples
		s.Add(origin, 77)
		got := s.Best(clock.Time{Wall: origin.Wall.Add(c.wall), Mono: origin.Mono.Add(c.mono)})
		if got.Elapsed != c.want || got.Valid() != (c.want != 0) {
			t.Errorf("%s: got %+v", c.name, got)
		}
	}
}

func TestBest(t *testing.T) {
	for _, c := range []struct {
		name string
		// Samples are asked for 200 ms apart, and each is read this much later.
		delays []time.Duration
		want   int
	}{
		{"the oldest, while none is ripe", []time.Duration{9 * ms, 0}, 0},
		{"the newest that is ripe", []time.Duration{0, 0, 0, 0, 0}, 2},
		{"not one that waited in a queue", []time.Duration{0, 0, 150 * ms, 0, 0}, 1},
	} {
		var s Samples
		now := origin
		for _, delay := range c.delays {
			s.Add(now, now.Mono.Add(delay))
			now = now.Add(200 * ms)
		}
		if got := s.Best(now).Sampled.Sub(origin.Mono); got != time.Duration(c.want)*200*ms+c.delays[c.want] {
			t.Errorf("%s: it took the reading at %v", c.name, got)
		}
	}
}

func TestSteadySamplingAlwaysLeavesARipeOne(t *testing.T) {
	var s Samples
	for now := origin; now.Before(origin.Add(2 * Life)); now = now.Add(ms) {
		if s.Due(now.Mono) {
			s.Add(now, now.Mono)
		}
		if got := s.Best(now); got.Elapsed < min(ripe, now.Mono.Sub(origin.Mono)) {
			t.Fatalf("after %v the best is %+v", now.Mono.Sub(origin.Mono), got)
		}
	}
}

func TestStampThatNoSampleCouldGiveIsNotValid(t *testing.T) {
	for _, s := range []Stamp{{}, {Sampled: -1}, {Sampled: 1, Elapsed: -1}, {Sampled: 1, Elapsed: Life + 1}, {Sampled: clock.Never, Elapsed: 1}} {
		if s.Valid() {
			t.Errorf("%+v is valid", s)
		}
	}
}
