package health

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestAPeerThatStaysSlowIsFarAndGetsLeases(t *testing.T) {
	for roundTrip, want := range map[time.Duration]Condition{slowRoundTrip: Fit, UsableTrip - 1: Fit, UsableTrip: Distant} {
		r := &remote{now: start, roundTrip: roundTrip}
		if r.tick(farAfter) == Fit {
			t.Errorf("at %v it is fit too soon", roundTrip)
		}
		if got := r.tick(minProbation + Tick); got != want {
			t.Errorf("at %v its condition is %d, want %d", roundTrip, got, want)
		}
		if wall, known := r.Wall(r.now); known != (want == Fit) || known && wall != clock.Wall(r.now)+1e18 {
			t.Errorf("at %v its clock reads %d, %t", roundTrip, wall, known)
		}
	}
}

func TestAPeerThatWasFarCanBeSlowAgain(t *testing.T) {
	r := &remote{now: start, roundTrip: slowRoundTrip}
	r.tick(2 * farAfter)
	r.roundTrip = 30 * time.Millisecond
	r.tick(minProbation + Tick)
	r.roundTrip = slowRoundTrip
	if got := r.tick(farAfter); got != Healthy {
		t.Errorf("its condition is %d", got)
	}
}
