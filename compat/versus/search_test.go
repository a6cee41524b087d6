package main

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/workload"
)

func TestSearchClosesInFromBelow(t *testing.T) {
	for _, capacity := range []float64{700, 4000, 9000, 50_000} {
		var s search
		for range 8 {
			r := workload.Report{Phase: workload.Finished, TargetRate: s.next(4000)}
			if r.TargetRate > capacity {
				r.Post.P99 = postBudget + 1
			}
			s.note(r)
		}
		if best := s.best.TargetRate; best > capacity || best < 0.9*capacity {
			t.Errorf("with a capacity of %v it found %v", capacity, best)
		}
	}
}

func TestAFailedRequestBreaksTheBudgets(t *testing.T) {
	r := workload.Report{Phase: workload.Finished}
	if r.Failed = 1; kept(r) {
		t.Error("a trial with a failed request kept the budgets")
	}
}
