package loop

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestOnlyAFewRoundsAfterARestAreShort(t *testing.T) {
	for round, want := range map[time.Duration]int{MinRound: savedRounds, MinRound + RoundGrowth: 0} {
		p, now, short := Pulse{Round: round}, clock.Mono(time.Hour), 0
		for range 1000 {
			length := p.PlanRound(now)
			if now = now.Add(length); length < round {
				short++
			}
		}
		if short != want {
			t.Errorf("with rounds of %v, %d were short, want %d", round, short, want)
		}
	}
}
