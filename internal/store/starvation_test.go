package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/health"
)

// refused returns how many of twice trickle reads the node refuses for load.
func (n *node) refused() (count int) {
	for range 2 * trickle {
		if (*n.get("k")).Error.GetCode() == api.Code_CODE_OVERLOADED {
			count++
		}
	}
	return count
}

func TestNodeRefusesAllButATrickleUntilItsLoopKeepsUp(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	expect := func(when string, refused int, strain health.Strain, late time.Duration) {
		t.Helper()
		got := holder.refused()
		holder.endRound(late, 0)
		if got != refused || holder.strain() != strain {
			t.Errorf("%s: refused %d and is %v, want %d and %v", when, got, holder.strain(), refused, strain)
		}
	}
	holder.endRound(0, 0)
	c.advance(firstGrace)
	expect("after a hiccup", 0, health.AtEase, firstGrace)
	c.advance(step)
	expect("after two late rounds", trickle, health.Busy, 2*starvedRound)
	c.advance(strainedAfter)
	expect("when refusing has not helped", trickle, health.Strained, 2*starvedRound)
	holder.endRound(0, 0)
	expect("after a round on time", 0, health.Busy, 0)
	c.advance(laterGrace + step)
	expect("late again at once", trickle, health.Busy, 0)

	c.advance(graceMemory)
	holder.endRound(0, 0)
	c.advance(firstGrace)
	expect("after a later hiccup", 0, health.AtEase, 0)
	if got := holder.Status().Overloads; got != 3*trickle {
		t.Errorf("it counted %d refusals, want %d", got, 3*trickle)
	}
}

func TestIdleLoopIsNotStarved(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.endRound(0, health.Beat)
	c.advance(health.Beat + firstGrace)
	if got := holder.refused(); got != 0 {
		t.Errorf("it refused %d", got)
	}
}

func TestSlowFramesStarveANodeOnlyOnceItsRoundsHaveGrown(t *testing.T) {
	for round, want := range map[time.Duration]int{minRound: 0, maxRound: trickle} {
		c, holder := newCluster(t, voters(3)...)
		holder.endRound(0, 0)
		c.advance(2 * firstGrace)
		holder.pulse.round, holder.self.lag.latest = round, 2*starvedFrames
		holder.endRound(0, 0)
		if got := holder.refused(); got != want {
			t.Errorf("with rounds of %v it refused %d, want %d", round, got, want)
		}
	}
}
