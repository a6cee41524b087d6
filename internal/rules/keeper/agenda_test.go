package keeper

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

type item struct {
	slot  Slot
	index int
}

func (i *item) Slot() *Slot { return &i.slot }

func TestAgendaGivesTheEarliest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var agenda Agenda[*item]
		var all [8]item
		due := slices.Repeat([]clock.Mono{clock.Never}, len(all))
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				i := rapid.IntRange(0, len(all)-1).Draw(t, "item")
				all[i].index, due[i] = i, rapid.SampledFrom([]clock.Mono{1, 2, 3, 4, 5, clock.Never}).Draw(t, "due")
				agenda.Set(&all[i], due[i])
			},
			"hasten": func(t *rapid.T) {
				i, to := rapid.IntRange(0, len(all)-1).Draw(t, "item"), clock.Mono(rapid.IntRange(1, 5).Draw(t, "due"))
				all[i].index, due[i] = i, min(due[i], to)
				agenda.Hasten(&all[i], to)
			},
			"take": func(t *rapid.T) {
				if agenda.Next() == clock.Never {
					t.Skip()
				}
				i := agenda.Take().index
				if due[i] != slices.Min(due) {
					t.Fatalf("took item %d of %v", i, due)
				}
				due[i] = clock.Never
			},
			"": func(t *rapid.T) {
				if agenda.Next() != slices.Min(due) {
					t.Fatalf("the next of %v is at %d", due, agenda.Next())
				}
			},
		})
	})
}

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
