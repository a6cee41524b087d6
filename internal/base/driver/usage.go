package driver

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// A driver that works for more than tooBusy of its time hands clients back, since requests
	// would begin to queue behind each other. It aims for hasRoom, and takes new ones only below that.
	// It gives up the loop's turns first, above hasTime.
	tooBusy, hasRoom, hasTime = 0.85, 0.7, 0.6
	// averagedOver outlasts a garbage collection, for which it is not worth moving a socket.
	averagedOver = 200 * time.Millisecond
	// On a node that uses manyCores, reading every peer on one goroutine would be the limit on its rate.
	// The driver then gives up all its sockets, until the node is down to fewCores.
	manyCores, fewCores = 2.5, 2.0
	// Those cores count only within overrunFor of handing clients back. Otherwise they may be busy with compactions.
	overrunFor = 2 * time.Second
)

// usage decides how much of the node's work the driver does.
type usage struct {
	// busy is the share of its time for which the driver has lately worked, and cores is what the process has used.
	busy, cores float64
	// cpu is the process's CPU time at the last review.
	cpu          time.Duration
	overrunUntil clock.Mono
	// withdrawn means that the driver only keeps the loop's time.
	withdrawn bool
}

// add takes a period, for some of which the driver worked, and the process's CPU time at its end.
func (u *usage) add(period, worked, cpu time.Duration) {
	weight := min(float64(period)/float64(averagedOver), 1)
	u.busy += weight * (float64(worked)/float64(period) - u.busy)
	u.cores += weight * (float64(cpu-u.cpu)/float64(period) - u.cores)
	u.cpu = cpu
}

// judge takes the share of its clients' work that the driver is about to hand back.
func (u *usage) judge(now clock.Mono, excess float64) {
	if excess > 0 {
		// The average would be slow to show that they have gone, and more would follow them.
		u.busy, u.overrunUntil = min(u.busy, hasRoom), now.Add(overrunFor)
	}
	u.withdrawn = u.cores >= manyCores && now < u.overrunUntil || u.cores > fewCores && u.withdrawn
}

func (u *usage) takesTurns() bool { return u.busy < hasTime && !u.withdrawn }
