package main

import (
	"math"

	"tallybrook.example/leasekeeper/internal/workload"
)

// The budgets for p99. A post's is a round trip to another region, here 0, and 15 ms.
const balanceBudget, listBudget, postBudget workload.Millis = 5, 10, 15

func kept(r workload.Report) bool {
	return r.Err() == nil && r.Balance.P99 <= balanceBudget && r.List.P99 <= listBudget && r.Post.P99 <= postBudget
}

// search looks for the highest rate that keeps the budgets.
type search struct {
	// best is the trial at the highest such rate, and zero until there is one.
	best workload.Report
	// missed is the latest rate that broke them, or 0.
	missed float64
}

func (s *search) note(r workload.Report) {
	if !kept(r) {
		s.missed = r.TargetRate
	} else if r.TargetRate > s.best.TargetRate {
		s.best = r
	}
}

// next doubles or halves until the answer is bracketed, and then bisects.
func (s *search) next(first float64) float64 {
	switch held := s.best.TargetRate; {
	case held == 0 && s.missed == 0:
		return first
	case s.missed == 0:
		return 2 * held
	case held == 0:
		return s.missed / 2
	default:
		return math.Round(math.Sqrt(held * s.missed))
	}
}
