package driver

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// phase is a stretch of time in which the driver is equally busy, and the process uses so many cores.
type phase struct {
	length      time.Duration
	busy, cores float64
}

func TestHowMuchWorkTheDriverTakes(t *testing.T) {
	peak, overrun := phase{time.Second, 0.5, 1}, phase{time.Second, 1, 1.5}
	for _, c := range []struct {
		name                        string
		phases                      []phase
		turns, handsBack, withdraws bool
	}{
		{"an ordinary peak", []phase{peak}, true, false, false},
		{"a garbage collection", []phase{peak, {2 * reviewEvery, 1, 3}}, false, false, false},
		{"more clients than one core can serve", []phase{overrun}, false, true, false},
		{"clients that then use several cores", []phase{overrun, {time.Minute, 0.1, 6}}, false, true, true},
		{"a dip in their load", []phase{overrun, {time.Minute, 0.1, 6}, {time.Minute, 0.1, 2.2}}, false, true, true},
		{"the end of their load", []phase{overrun, {time.Minute, 0.1, 6}, peak}, true, true, false},
		{"compactions on several cores", []phase{{time.Minute, 0.5, 6}}, true, false, false},
	} {
		var u usage
		now, handedBack := clock.Mono(1), false
		for _, p := range c.phases {
			for range p.length / reviewEvery {
				now = now.Add(reviewEvery)
				u.add(reviewEvery, time.Duration(p.busy*float64(reviewEvery)), u.cpu+time.Duration(p.cores*float64(reviewEvery)))
				excess := new(load).excess(u.busy)
				u.judge(now, excess)
				handedBack = handedBack || excess > 0
			}
		}
		if u.takesTurns() != c.turns || handedBack != c.handsBack || u.withdrawn != c.withdraws {
			t.Errorf("%s: takes turns %t, handed clients back %t, withdrawn %t", c.name, u.takesTurns(), handedBack, u.withdrawn)
		}
	}
}
