package workload

import (
	"math/rand/v2"
	"testing"
)

func TestTheEstimateChangesNoDraw(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, skew := range []float64{0, Night.Skew, Day.Skew} {
		for _, n := range []int{1, 40, 3_000_000, 100_000_000} {
			z, estimated := newZipf(n, skew, max(0.03, 1/float64(n))), 0
			for range draws {
				point := z.low + r.Float64()*(z.high-z.low)
				if k, kept := z.estimate(point); kept {
					estimated++
					if want, kept := z.slice(point); k != want || !kept {
						t.Fatalf("skew %v of %d: point %v is estimated at %d, and is at %d, where it is kept: %v", skew, n, point, k, want, kept)
					}
				}
			}
			if n > 1000 && estimated < draws*3/4 {
				t.Errorf("skew %v of %d: only %d of %d points were estimated", skew, n, estimated, draws)
			}
		}
	}
}
