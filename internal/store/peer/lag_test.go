package peer

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

func TestAnAnswerIsAwaitedOnlyWhileALagExplainsIt(t *testing.T) {
	const ms, best, now = time.Millisecond, 75 * time.Millisecond, clock.Mono(time.Hour)
	for _, c := range []struct {
		name                  string
		trip, echoAge, waited time.Duration
		want                  bool
	}{
		{"no lag", best, best + 2*health.Tick, FollowerCheck, false},
		{"a small lag", best + StormLag - ms, best, FollowerCheck, false},
		{"a long round trip", best + 300*ms, best, FollowerCheck + 599*ms, true},
		{"which has passed twice", best + 300*ms, best, FollowerCheck + 600*ms, false},
		{"echoes that have stopped", best, 600 * ms, FollowerCheck, true},
		{"a lag that never ends", time.Minute, time.Minute, FollowerCheck + 2*maxExtension, false},
	} {
		l := Link{bestTrip: best}
		l.RoundTrip, l.Latest.Echo = c.trip, now.Add(-c.echoAge)
		if got := l.MayYetAnswer(now.Add(-c.waited), now); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}

func TestLagRationsWorkAndNeverStopsIt(t *testing.T) {
	for lag, want := range map[time.Duration]int{0: 64, StormLag/2 - 1: 64, StormLag / 2: 32, StormLag: 16, time.Minute: 1} {
		if got := (Lag{Latest: lag}).Ration(64); got != want {
			t.Errorf("with a lag of %v, it allows %d of 64, want %d", lag, got, want)
		}
	}
}
