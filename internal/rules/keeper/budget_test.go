package keeper

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/rules/health"
)

func TestUrgency(t *testing.T) {
	order := []Urgency{
		{System: true, Action: Renew}, {System: true, Action: Move},
		{Action: Revive}, {Action: Renew, Lapses: 1}, {Action: Renew, Lapses: 2, Load: 99},
		{Action: Acquire, Load: 99}, {Action: Acquire}, {Action: Campaign, Awaited: true, Load: 1}, {Action: Campaign, Load: 3}, {Action: Move, Load: 99},
	}
	for i, first := range order {
		for _, second := range order[i+1:] {
			if first.Compare(second) >= 0 || second.Compare(first) <= 0 {
				t.Errorf("%+v should come before %+v", first, second)
			}
		}
	}
}

func TestSpentBudget(t *testing.T) {
	for _, c := range []struct {
		name         string
		decision     Decision
		system, want bool
	}{
		{"balancing waits", Decision{Action: Move, Reason: Balancing}, false, false},
		{"and has not used up going home", Decision{Action: Move, Reason: GoingHome}, false, true},
		{"a system range never waits", Decision{Action: Move, Reason: Balancing}, true, true},
		{"nor does an acquisition", Decision{Action: Acquire}, false, true},
		{"nor a renewal", Decision{Action: Renew}, false, true},
	} {
		if got := (&Budget{Moves: 1}).Spend(c.decision, c.system); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}

func TestADrainTakesThreeSeconds(t *testing.T) {
	var b Budget
	left := 1333
	for range 3 * time.Second / health.Tick {
		for b.Refill(left); left > 0 && b.Spend(Decision{Action: Move, Reason: Leaving}, false); {
			left--
		}
	}
	if left > 0 {
		t.Errorf("%d leases are left", left)
	}
}
