package peer

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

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
