package peer

import (
	"testing"
)

func TestCatchUpAllowance(t *testing.T) {
	const some = 4 * minAllowance
	for _, c := range []struct {
		name       string
		was        LinkCatchUps
		busy       bool
		want, left int
	}{
		{"a new link gets the least", LinkCatchUps{}, false, minAllowance, minAllowance},
		{"one that is not used up stays", LinkCatchUps{Allowance: some, Spent: some - 1}, false, some, some},
		{"one that is used up grows", LinkCatchUps{Allowance: some, Spent: some}, false, some + some/4, some + some/4},
		{"and an overdraft is carried over", LinkCatchUps{Allowance: some, Spent: some + 10}, false, some + some/4, some + some/4 - 10},
		{"up to a limit", LinkCatchUps{Allowance: maxAllowance, Spent: maxAllowance}, false, maxAllowance, maxAllowance},
		{"a busy follower halves it, and gets nothing", LinkCatchUps{Allowance: some}, true, some / 2, 0},
	} {
		c.was.refill(false, c.busy)
		if c.was.Allowance != c.want || c.was.Allowance-c.was.Spent != c.left {
			t.Errorf("%s: %d of %d is spent, want %d of %d left", c.name, c.was.Spent, c.was.Allowance, c.left, c.want)
		}
	}
}

func TestBusyLeaderGoesOnSendingAtHalfThePace(t *testing.T) {
	c := LinkCatchUps{Allowance: 4 * minAllowance}
	c.refill(true, false)
	if c.Allowance-c.Spent != 2*minAllowance {
		t.Errorf("%d of %d is spent", c.Spent, c.Allowance)
	}
}
