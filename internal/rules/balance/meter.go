// Package balance measures what ranges ask of a node and what the node can give, and plans from
// that who inherits each of its leases. Package keeper acts on the plans.
//
// It reads no clock and does no I/O. Every figure is an estimate, and nothing here affects safety.
// Loads and capacities are in requests a second.
package balance

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// Every is how often a node reads its meters and revises its plan.
	Every = time.Second
	// shortMemory is about how long a reading counts. It evens out a burst, and still has a plan
	// ready within seconds of a rush.
	shortMemory = 2 * time.Second
)

// smooth moves an average towards a sample that covers the elapsed time.
func smooth(average, sample float64, elapsed, memory time.Duration) float64 {
	return average + (sample-average)*float64(elapsed)/float64(elapsed+memory)
}

// Meter turns a rising count into a smoothed rate. The zero value has counted nothing.
type Meter struct {
	count uint64
	at    clock.Mono
	rate  float64
}

// Read takes the count at now, unless the last reading is too recent to give a fair sample.
func (m *Meter) Read(count uint64, now clock.Mono) {
	switch elapsed := now.Sub(m.at); {
	case m.at == 0:
		m.Restart(0, count, now)
	case elapsed >= Every/2:
		m.Restart(smooth(m.rate, float64(count-m.count)/elapsed.Seconds(), elapsed, shortMemory), count, now)
	}
}

// Restart has the meter go on from a rate that was measured elsewhere.
func (m *Meter) Restart(rate float64, count uint64, now clock.Mono) {
	const negligible = 1e-3 // Arithmetic on a rate that had dwindled for ever would be slow.
	if rate < negligible {
		rate = 0
	}
	*m = Meter{count, now, rate}
}

// Rate returns the count's rise in a second.
func (m *Meter) Rate() float64 { return m.rate }
