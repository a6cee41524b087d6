package health

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestAPeerThatStaysSlowIsFarAndGetsLeases(t *testing.T) {
	for roundTrip, want := range map[time.Duration]Condition{slowRoundTrip: Fit, UsableTrip - 1: Fit, UsableTrip: Distant} {
		r := &remote{now: start, roundTrip: roundTrip}
		if r.beat(farAfter) == Fit {
			t.Errorf("at %v it is fit too soon", roundTrip)
		}
		if got := r.beat(minProbation + Beat); got != want {
			t.Errorf("at %v its condition is %d, want %d", roundTrip, got, want)
		}
		if wall, known := r.Wall(r.now); known != (want == Fit) || known && wall != clock.Wall(r.now)+1e18 {
			t.Errorf("at %v its clock reads %d, %t", roundTrip, wall, known)
		}
	}
}

func TestAPeerThatWasFarCanBeSlowAgain(t *testing.T) {
	r := &remote{now: start, roundTrip: slowRoundTrip}
	r.beat(2 * farAfter)
	r.roundTrip = 30 * time.Millisecond
	r.beat(minProbation + Beat)
	r.roundTrip = slowRoundTrip
	if got := r.beat(farAfter); got != Healthy {
		t.Errorf("its condition is %d", got)
	}
}
