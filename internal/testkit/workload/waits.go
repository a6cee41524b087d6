package workload

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Millis is a time in milliseconds, as reports give it.
type Millis float64

func millis(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

// Duration converts m.
func (m Millis) Duration() time.Duration { return time.Duration(m * Millis(time.Millisecond)) }

// bucketGrowth makes a percentile at most 1% too high, and never too low.
const bucketGrowth = 1.01

// Waits describes the waits of a set of requests, failed ones included.
type Waits struct {
	Count     int64  `json:"count"`
	P50       Millis `json:"p50_ms"`
	P99       Millis `json:"p99_ms"`
	P999      Millis `json:"p999_ms"`
	Max       Millis `json:"max_ms"`
	Over400ms int64  `json:"over_400ms"`
	Over1s    int64  `json:"over_1s"`
	// Buckets[i] counts waits of up to 1.01^i microseconds that fit no lower
	// bucket. Percentiles cannot be merged without it.
	Buckets map[int]int64 `json:"buckets"`
}

func (w *Waits) add(wait time.Duration) {
	if w.Buckets == nil {
		w.Buckets = map[int]int64{}
	}
	w.Count++
	w.Buckets[int(math.Ceil(math.Log(float64(max(1, wait.Microseconds())))/math.Log(bucketGrowth)))]++
	w.Max = max(w.Max, millis(wait))
	if wait > 400*time.Millisecond {
		w.Over400ms++
	}
	if wait > time.Second {
		w.Over1s++
	}
}

// sumWaits returns a new Waits, with its percentiles filled in.
func sumWaits(parts ...Waits) Waits {
	sum := Waits{Buckets: map[int]int64{}}
	for _, w := range parts {
		sum.Count += w.Count
		sum.Max = max(sum.Max, w.Max)
		sum.Over400ms += w.Over400ms
		sum.Over1s += w.Over1s
		for bucket, n := range w.Buckets {
			sum.Buckets[bucket] += n
		}
	}
	buckets := slices.Sorted(maps.Keys(sum.Buckets))
	percentile := func(perMille int64) Millis {
		var below int64
		for _, bucket := range buckets {
			if below += sum.Buckets[bucket]; below*1000 >= sum.Count*perMille {
				return min(sum.Max, Millis(math.Ceil(math.Pow(bucketGrowth, float64(bucket))))/1000)
			}
		}
		return 0
	}
	sum.P50, sum.P99, sum.P999 = percentile(500), percentile(990), percentile(999)
	return sum
}

// TimelineStep is the time that one element of a Timeline covers.
const TimelineStep = 100 * time.Millisecond

// Timeline has the worst wait of the requests scheduled in each step of a run.
type Timeline []Millis

func (t *Timeline) add(at time.Duration, wait Millis) {
	step := int(at / TimelineStep)
	for len(*t) <= step {
		*t = append(*t, 0)
	}
	(*t)[step] = max((*t)[step], wait)
}
