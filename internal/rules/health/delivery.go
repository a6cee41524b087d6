package health

import (
	"slices"
	"time"
)

// A peer is clogged once work has been overdue for more than cloggedShare of the time, averaged
// over about overdueMemory. It stays so until that is under clearShare, since a connection that is
// dialled again works for a moment.
const (
	cloggedShare, clearShare = 0.5, 0.2
	overdueMemory            = 2 * time.Second
)

// Delivery judges whether work gets to a peer and back.
//
// Heartbeats cannot show that. They are small and have a connection of their own, so they pass
// a link that is far too slow for the node's requests, or that drops large packets.
type Delivery struct {
	overdue float64
	clogged bool
}

// Transit is what one tick shows of the way to a peer.
type Transit struct {
	// Wait is the age of the oldest frame or request whose arrival the peer has yet to confirm,
	// less a heartbeat's round trip. Time spent on serving a request is no part of it.
	Wait time.Duration
	// Alive means that the peer's heartbeats are timely. The work of a dead peer waits too, and
	// that must not be held against it when it returns.
	Alive bool
	// Busy means that either node has lately had more work than CPU or disk. That fills queues
	// on a sound link, and moving leases would add to the work.
	Busy bool
	// Lossy means that the link keeps losing packets, so that some of the work on it is always overdue.
	Lossy bool
}

// Sample must be called once in each tick.
func (d *Delivery) Sample(t Transit) {
	var overdue float64
	if t.Lossy {
		overdue = 1
	} else if t.Wait > UsableTrip && t.Alive {
		if t.Busy {
			return // The wait is no evidence either way.
		}
		overdue = 1
	}
	d.overdue += (overdue - d.overdue) * Tick.Seconds() / overdueMemory.Seconds()
	d.clogged = d.overdue > cloggedShare || d.clogged && d.overdue > clearShare
}

// Clogged reports whether work has lately been overdue for much of the time.
func (d *Delivery) Clogged() bool { return d.clogged }

// Suspect reports whether the peer is clogged, or is on its way to that. A fault that every link
// has does not show on all of them in the same tick.
func (d *Delivery) Suspect() bool { return d.overdue > clearShare }

// MayBlame reports whether a node that finds so many of its live peers suspect may say which are
// clogged. If that is most of them, the fault is its own or everybody's.
func MayBlame(suspect, peers int) bool { return 2*suspect <= peers }

// Blamed reports whether a node in the given region should take itself for clogged. accusers has
// the region of each of its live peers that says so.
//
// Only the peers that send it much work can tell, and those may be just one range's replicas. So
// three are enough, or two in a small cluster. One peer is not, and neither is one other region:
// the fault may be at their end.
func Blamed(region string, accusers []string, peers int) bool {
	return len(accusers) >= min(max(peers/3, 2), 3) &&
		slices.ContainsFunc(accusers, func(other string) bool { return other == region || other != accusers[0] })
}
