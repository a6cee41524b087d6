package stats

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/measure"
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
	// TakeoverSteps has the parts of each recovery for which this node campaigned.
	TakeoverSteps [measure.Steps]measure.Histogram
}

// Meter turns a count into a rate.
type Meter struct {
	count uint64
	at    clock.Mono
	// Rate is for each second, over the last whole interval.
	Rate int
}

// Read takes the present count, and updates Rate once a second has passed.
func (m *Meter) Read(count uint64, now clock.Mono) {
	if elapsed := now.Sub(m.at); elapsed >= time.Second {
		*m = Meter{count, now, int(float64(count-m.count) / elapsed.Seconds())}
	}
}
