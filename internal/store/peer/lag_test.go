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

func TestWorkThatCanWaitGivesWayBeforeANodeIsStarved(t *testing.T) {
	for lag, want := range map[time.Duration]int{0: 64, usualLag: 8, StormLag: 4, time.Minute: 1} {
		if got := (Lag{Latest: lag, shortOfCPU: true}).Ration(64); got != want {
			t.Errorf("with a lag of %v, it allows %d of 64, want %d", lag, got, want)
		}
		if got, want := (Lag{Latest: lag, shortOfCPU: true, cores: 2}).Ration(64), (Lag{Latest: lag}).Ration(64); got != want {
			t.Errorf("with a lag of %v and two cores of its own, it allows %d of 64, want %d", lag, got, want)
		}
		if got := (Lag{Latest: lag}).Spare(64); got != 64 {
			t.Errorf("with a lag of %v and CPU to spare, it allows %d of 64", lag, got)
		}
	}
}

func TestANodeStaysStarvedBetweenLagsUntilItHasCPUAgain(t *testing.T) {
	var g Lag
	now := clock.Mono(time.Hour)
	for _, c := range []struct {
		name        string
		lag, length time.Duration
		short, want bool
	}{
		{"a slow network", StormLag, time.Second, false, false},
		{"no lag", 0, 3 * time.Second, false, false},
		{"full cores", 0, time.Second, true, false},
		{"on which it lags", StormLag, time.Second, true, true},
		{"between two lags", 0, starvedMemory, true, true},
		{"long after the last", 0, 3 * time.Second, true, false},
		{"another lag", StormLag, time.Second, true, true},
		{"CPU to spare", 0, health.Tick, false, false},
	} {
		for range c.length / health.Tick {
			g.Latest, now = c.lag, now.Add(health.Tick)
			g.judge(c.short, now)
		}
		if g.Starved != c.want {
			t.Errorf("%s: starved is %t", c.name, g.Starved)
		}
	}
}
