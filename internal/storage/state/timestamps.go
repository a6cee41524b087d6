package state

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/version"
)

// stampsWrites reports whether a plain write gets a timestamp. Once one of a range's entries has
// had one, all its later writes must, even on a node that has yet to hear that an upgrade is final.
func (e *Evaluator) stampsWrites() bool {
	return e.time != 0 || e.Version != nil && e.Version.Allows(version.Transactions)
}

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
