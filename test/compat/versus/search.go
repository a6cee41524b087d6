package main

import (
	"fmt"
	"math"

	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// bar is what a trial must do to count: answer everything, with p99 within these.
type bar struct{ balance, list, post workload.Millis }

var (
	// A post's budget is a round trip to another region, here 0, and 15 ms.
	budgets = bar{5, 10, 15}
	// A server that falls 4% behind for 5 s fails this one.
	keepingUp = bar{200, 200, 200}

	bars = []bar{budgets, keepingUp}
)

func (b bar) String() string {
	return fmt.Sprintf("p99 within %v, %v and %v ms", b.balance, b.list, b.post)
}

func (b bar) clearedBy(r workload.Report) bool {
	return r.Err() == nil && r.Balance.P99 <= b.balance && r.List.P99 <= b.list && r.Post.P99 <= b.post
}

// search is one contender's trials so far.
type search []workload.Report

// best returns the trial at the highest rate that cleared b, or the zero Report.
func (s search) best(b bar) (best workload.Report) {
	for _, r := range s {
		if b.clearedBy(r) && r.TargetRate > best.TargetRate {
			best = r
		}
	}
	return best
}

// next doubles or halves until the highest rate that clears b is bracketed, and
// then bisects.
func (s search) next(b bar, first float64) float64 {
	held, missed := s.best(b).TargetRate, math.Inf(1)
	for _, r := range s {
		if r.TargetRate > held {
			missed = min(missed, r.TargetRate)
		}
	}
	switch {
	case len(s) == 0:
		return first
	case math.IsInf(missed, 1):
		return 2 * held
	case held == 0:
		return missed / 2
	default:
		return math.Round(math.Sqrt(held * missed))
	}
}

// hopeless reports whether the latest two trials fell behind at lower rates than
// this. One alone may be the machine's fault.
func (s search) hopeless(rate float64) bool {
	behind := func(r workload.Report) bool { return r.TargetRate < rate && !keepingUp.clearedBy(r) }
	return len(s) >= 2 && behind(s[len(s)-1]) && behind(s[len(s)-2])
}
