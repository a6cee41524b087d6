package workload

import (
	"math"
	"math/rand/v2"
)

// zipf draws k from 1 to n with weight min(k^-skew, ceiling), in constant time
// and memory. The standard library's needs a skew above 1, and has no ceiling.
type zipf struct {
	n       int
	skew    float64
	ceiling float64
	// The area under x^-skew, up to 0.5 and up to n + 0.5.
	low, high float64
	// uncapped is the first k whose weight is under the ceiling.
	uncapped int
}

// newZipf gives no rank more than maxShare of the draws. That must be at least 1/n.
func newZipf(n int, skew, maxShare float64) zipf {
	z := zipf{n: n, skew: skew, uncapped: n}
	z.low, z.high = z.area(0.5), z.area(float64(n)+0.5)

	// Past the first thousand ranks, the area is the sum to within 1e-7.
	exact := min(n, 1000)
	rest := z.high - z.area(float64(exact)+0.5)
	for k := 1; k <= exact; k++ {
		rest += z.weight(k)
	}
	// Cap ranks from the top, until the next stays within maxShare although it
	// gets its part of what they gave up. rest is the weight of k and later.
	for k := 1; k <= n; k++ {
		z.ceiling = maxShare * rest / (1 - float64(k-1)*maxShare)
		if z.weight(k) <= z.ceiling {
			z.uncapped = k
			return z
		}
		rest -= z.weight(k)
	}
	z.ceiling = z.weight(n)
	return z
}

func (z zipf) weight(k int) float64 { return math.Pow(float64(k), -z.skew) }

func (z zipf) area(x float64) float64 { return math.Pow(x, 1-z.skew) / (1 - z.skew) }

// draw returns k - 1. It picks a point in the area under the curve. The slice
// from k - 0.5 to k + 0.5 is larger than k's weight, because the curve is convex,
// so keeping only that much of each slice is exact.
func (z zipf) draw(r *rand.Rand) int {
	for {
		point := z.low + r.Float64()*(z.high-z.low)
		k, kept := z.estimate(point)
		if !kept {
			k, kept = z.slice(point)
		}
		if kept {
			return k - 1
		}
	}
}

// slice returns the k in whose slice a point lies, and whether it is in the part that is kept.
func (z zipf) slice(point float64) (k int, kept bool) {
	k = int(math.Pow(point*(1-z.skew), 1/(1-z.skew)) + 0.5)
	return k, k >= 1 && k <= z.n && z.area(float64(k)+0.5)-point <= min(z.weight(k), z.ceiling)
}

// estimate is slice at a fifth of the cost, which counts since each shard draws the arrivals of all.
// It keeps a point only where slice surely would.
func (z zipf) estimate(point float64) (k int, kept bool) {
	const margin = 1e-3 // far above the errors of rounding in either
	x := math.Exp(math.Log(point*(1-z.skew)) / (1 - z.skew))
	k = int(x + 0.5)
	// The area from x to the slice's end is under width times x's weight, which is at most k/x times k's.
	width := float64(k) + 0.5 - x
	return k, k >= z.uncapped && k <= z.n && width > margin && width*max(float64(k), x) < (1-margin)*x
}
