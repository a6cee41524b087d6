package state

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
)

// nextTime returns the timestamp of the next write, at the cluster's time now.
func (e *Evaluator) nextTime(now clock.Wall) clock.Timestamp { return max(e.time, e.Floor).Next(now) }

// CloseTime makes every later write's timestamp higher than t, provided that logged is
// the number of the latest evaluation. It reports whether it has.
func (e *Evaluator) CloseTime(t clock.Timestamp, logged uint64) bool {
	if logged != e.evaluated {
		return false
	}
	e.time = max(e.time, t)
	return true
}
