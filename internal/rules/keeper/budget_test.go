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
		{"a renewal waits", Decision{Action: Renew}, false, false},
		{"a campaign waits", Decision{Action: Campaign}, false, false},
		{"balancing waits", Decision{Action: Move, Reason: Balancing}, false, false},
		{"and has not used up going home", Decision{Action: Move, Reason: GoingHome}, false, true},
		{"a system range never waits", Decision{Action: Campaign}, true, true},
		{"nor does an acquisition", Decision{Action: Acquire}, false, true},
		{"nor a renewal that requests wait for", Decision{Action: Revive}, false, true},
	} {
		if got := (&Budget{Moves: 1}).Spend(c.decision, c.system); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}

func TestBudgetKeepsUp(t *testing.T) {
	const leases = 1333
	for _, c := range []struct {
		name     string
		decision Decision
		within   time.Duration
	}{
		{"renewals that a pause has bunched", Decision{Action: Renew}, userTiming.Renew / 3},
		{"a drain", Decision{Action: Move, Reason: Leaving}, 3 * time.Second},
	} {
		var b Budget
		left := leases
		for range c.within / health.Tick {
			b.Refill(leases, health.Tick)
			if c.decision.Action == Move {
				b.Refill(left, health.Tick)
			}
			for left > 0 && b.Spend(c.decision, false) {
				left--
			}
		}
		if left > 0 {
			t.Errorf("%s: %d of %d are left after %v", c.name, left, leases, c.within)
		}
	}
}

func TestRenewalsKeepUpWhenTicksAreMissed(t *testing.T) {
	const leases = 2666
	for _, every := range []time.Duration{health.Tick, 5 * health.Tick, time.Second} {
		var b Budget
		if b.Refill(leases, every); b.Renewals*int(userTiming.Renew/every) < leases {
			t.Errorf("with a tick in %v, each allows only %d renewals", every, b.Renewals)
		}
	}
}
