package peer

import (
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// A node that was away is owed entries by all its peers at once, and each can read
// them back faster than it can apply them. Unpaced, it drops most of what they send,
// and they read it all again.
const (
	// A link's allowance is for each beat. It grows while it is used up, and is
	// halved while either end is busy. A busy leader goes on sending, since it may
	// be busy with the very leases that wait to go home.
	minAllowance = 128 << 10
	maxAllowance = 4 << 20
	// A follower that stays busy is still sent entries in one beat of busyBeats, or it
	// would never catch up on a cluster that is always busy.
	busyBeats = 10
)

// LinkCatchUps paces the entries that are read back from the disk for one peer.
type LinkCatchUps struct {
	Queue            []Loader
	Allowance, Spent int
	// Paused counts the beats that have gone without, for a busy follower's sake.
	Paused int
}

// refill starts a beat.
func (c *LinkCatchUps) refill(busyHere, busyThere bool) {
	usedUp := c.Spent >= c.Allowance
	c.Spent = max(c.Spent-c.Allowance, 0)
	switch {
	case busyHere || busyThere:
		c.Allowance = max(c.Allowance/2, minAllowance)
	case usedUp:
		c.Allowance = min(max(c.Allowance+c.Allowance/4, minAllowance), maxAllowance)
	}
	if !busyThere {
		return
	}
	if c.Paused++; c.Paused < busyBeats {
		c.Spent = max(c.Spent, c.Allowance)
	} else {
		c.Paused = 0
	}
}

// Loader is a follower that waits for such entries.
type Loader interface {
	// StartLoad reads some and sends them, if they are still wanted.
	StartLoad()
}

// RefillCatchUps runs on each beat.
func (s *Set) RefillCatchUps() {
	for _, l := range s.Links {
		l.CatchUps.refill(s.Hooks.Strain() >= health.Busy, l.Latest.Strain >= health.Busy)
	}
}
