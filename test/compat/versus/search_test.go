package main

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

func trialAt(rate float64, postP99 workload.Millis) workload.Report {
	return workload.Report{Phase: workload.Finished, TargetRate: rate, Post: workload.Waits{P99: postP99}}
}

func TestSearchClosesInOnEachBarFromBelow(t *testing.T) {
	for _, prompt := range []float64{700, 4000, 9000, 50_000} {
		capacity := map[bar]float64{budgets: prompt, keepingUp: 5 * prompt}
		var s search
		for _, b := range bars {
			for range 8 {
				r := trialAt(s.next(b, 4000), 0)
				for _, missed := range bars {
					if r.TargetRate > capacity[missed] {
						r.Post.P99 = missed.post + 1
					}
				}
				s = append(s, r)
			}
		}
		for b, want := range capacity {
			if best := s.best(b).TargetRate; best > want || best < 0.9*want {
				t.Errorf("%v: with a capacity of %v it found %v", b, want, best)
			}
		}
	}
}

func TestAFailedRequestClearsNoBar(t *testing.T) {
	r := trialAt(1, 0)
	r.Failed = 1
	if keepingUp.clearedBy(r) {
		t.Error("a trial with a failed request counted")
	}
}

func TestOnlyFallingBehindTwiceRulesOutHigherRates(t *testing.T) {
	const behind = 1000
	for name, test := range map[string]struct {
		search
		want bool
	}{
		"once":            {search{trialAt(10, 0), trialAt(20, behind)}, false},
		"twice":           {search{trialAt(10, behind), trialAt(20, behind)}, true},
		"at higher rates": {search{trialAt(50, behind), trialAt(40, behind)}, false},
	} {
		if got := test.hopeless(30); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
