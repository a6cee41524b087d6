package measure

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestHistogramCountsABoundAsWithinIt(t *testing.T) {
	var h Histogram
	h.Add(3*time.Second, 2)
	h.Add(3*time.Second+time.Millisecond, 1)
	h.Add(time.Hour, 1)
	count, sum, buckets := h.Read()
	if count != 4 || sum != 3609.001 || buckets[2] != 0 || buckets[3] != 2 || buckets[4] != 3 || buckets[60] != 3 {
		t.Errorf("got %d that add up to %v s, in %v", count, sum, buckets)
	}
}

func TestPickIsBoundedAndFairToEachStepOfACycle(t *testing.T) {
	const seconds, steps = 100, 4
	for _, rate := range []int{40, maxRate - 1, maxRate, 4400, 25_000} {
		var s Sampler
		s.SetLoad(rate)
		var picked int
		var estimates [steps]float64
		for n := range uint64(seconds * rate) {
			if weight := s.Pick(n); weight != 0 {
				picked++
				estimates[n%steps] += float64(weight)
			}
		}
		if picked > seconds*maxRate || rate < maxRate && picked != seconds*rate {
			t.Errorf("at %d a second, picked %d a second", rate, picked/seconds)
		}
		for step, estimate := range estimates {
			if want := float64(seconds*rate) / steps; math.Abs(estimate-want) > want/50 {
				t.Errorf("at %d a second, step %d is estimated at %v, want %v", rate, step, estimate, want)
			}
		}
	}
}

func TestTrafficHasOneRangesRecentSamples(t *testing.T) {
	var s Sampler
	now := clock.Mono(time.Hour)
	long := strings.Repeat("k", 4096)
	s.Add(Sample{Range: 1, Stage: Read, Weight: 99, End: now.Add(-Window - 1)}, []byte("{old}"))
	s.Add(Sample{Range: 2, Stage: Read, Weight: 99, End: now}, []byte("{other}"))
	s.Add(Sample{Range: 1, Stage: Read, Weight: 1, End: now, Took: 5 * ms}, []byte(long))
	s.Add(Sample{Range: 1, Stage: Read, Weight: 4, End: now, Took: ms}, []byte("{hot}/balance"))
	s.Add(Sample{Range: 1, Stage: Replication, Weight: 4, End: now, Took: 30 * ms}, []byte("{hot}/entry"))
	s.Add(Sample{Range: 1, Stage: Apply, Weight: 4, End: now, Took: ms}, nil)
	want := Traffic{
		Stages: [Stages]StageTime{Read: {5, 9 * ms, 5 * ms}, Replication: {4, 120 * ms, 30 * ms}, Apply: {4, 4 * ms, ms}},
		Groups: []GroupLoad{{"{hot}", 8}, {long[:maxGroupBytes], 1}},
	}
	if diff := cmp.Diff(want, s.Traffic(1, now)); diff != "" {
		t.Error(diff)
	}
}

func TestTheNewestSamplesReplaceTheOldest(t *testing.T) {
	var s Sampler
	s.Add(Sample{Range: 1, Stage: Read, Weight: 1}, nil)
	for n := range 2 * maxSamples {
		s.Add(Sample{Range: 2, Stage: Read, Weight: 1}, fmt.Append(nil, n))
	}
	old, recent := s.Traffic(1, 0), s.Traffic(2, 0)
	if old.Stages[Read].Requests != 0 || recent.Stages[Read].Requests != uint64(maxSamples) || len(recent.Groups) != MaxGroups {
		t.Errorf("got %+v and %+v", old, recent)
	}
}

// BenchmarkRequest is what sampling adds to each read of a busy node.
func BenchmarkRequest(b *testing.B) {
	var s Sampler
	s.SetLoad(24_000)
	key := []byte("east/{00000042}/balance")
	for n := uint64(0); b.Loop(); n++ {
		if weight := s.Pick(n); weight != 0 {
			began := clock.System{}.Now().Mono
			now := clock.System{}.Now().Mono
			s.Add(Sample{Range: 1, Stage: Read, Weight: weight, End: now, Took: now.Sub(began)}, key)
		}
	}
}
