// Package measure keeps figures about a node's work in bounded memory, none of it
// for each range. It reads no clock and draws no random number, so it leaves a
// simulation as repeatable as it was. Everything is safe for concurrent use.
package measure

import (
	"slices"
	"sync/atomic"
	"time"
)

const ms = time.Millisecond

// bounds has every limit that the store promises, so that an alert on one needs
// no interpolation.
var bounds = [...]time.Duration{
	ms / 10, ms / 4, ms / 2, ms, 2 * ms, 5 * ms, 10 * ms, 15 * ms, 25 * ms, 50 * ms, 100 * ms, 200 * ms, 400 * ms,
	750 * ms, 1000 * ms, 1250 * ms, 1500 * ms, 2000 * ms, 3000 * ms, 4000 * ms, 10_000 * ms, 60_000 * ms,
}

// Histogram counts durations. The zero value is empty.
type Histogram struct {
	// The last bucket is for what exceeds every bound.
	buckets [len(bounds) + 1]atomic.Uint64
	// Nanoseconds would overflow within weeks on a busy node.
	micros atomic.Uint64
}

// Add counts d, weight times.
func (h *Histogram) Add(d time.Duration, weight uint64) {
	i, _ := slices.BinarySearch(bounds[:], d)
	h.buckets[i].Add(weight)
	h.micros.Add(uint64(max(d, 0).Microseconds()) * weight)
}

// Read returns the histogram as Prometheus takes it: in seconds, with each bucket
// counting all up to its bound.
func (h *Histogram) Read() (count uint64, sum float64, buckets map[float64]uint64) {
	buckets = make(map[float64]uint64, len(bounds))
	for i, bound := range bounds {
		count += h.buckets[i].Load()
		buckets[bound.Seconds()] = count
	}
	return count + h.buckets[len(bounds)].Load(), float64(h.micros.Load()) / 1e6, buckets
}
