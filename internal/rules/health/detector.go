package health

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// QuickInterval is how often a node that is serving requests sends each peer a quick heartbeat.
	QuickInterval = 30 * time.Millisecond
	// UsualTimeout is the time without one after which it counts as silent. It outlasts a
	// hiccup of 200 ms that begins just before a heartbeat is due.
	UsualTimeout = 250 * time.Millisecond

	// A busy node has so many callers that a hiccup costs them as much as a failover does. It asks
	// for ShortTimeout, and exchanges heartbeats every FastInterval with the peers that its majorities need.
	FastInterval = QuickInterval / 2
	ShortTimeout = 100 * time.Millisecond

	// A heartbeat that is more than usualJitter late lengthens the timeout by half as much
	// again, and the timeout then shrinks by one part in forgetting of the time that passes.
	usualJitter = 15 * time.Millisecond
	forgetting  = 20
	// A peer that has outlasted a timeout and then proved to be alive gets the next longer one for this long.
	falseAlarmMemory = time.Minute
)

// shortSteps are the timeouts of a busy peer that come before UsualTimeout. A machine that keeps
// stalling settles on the first that outlasts its stalls, and so loses its leases to them only once.
var shortSteps = [...]time.Duration{ShortTimeout, 150 * time.Millisecond}

// Turnaround returns the longest that can pass between sending a heartbeat and getting the answer to the next,
// if none is late. A link that runs at FastInterval has a QuickInterval of that to spare.
func Turnaround(trip time.Duration) time.Duration { return trip + 2*QuickInterval }

// Detector times a peer's quick heartbeats. Its timeout follows how late they have recently
// been, from ShortTimeout up to Silence. A fixed short timeout would take a machine that is only
// short of CPU for dead, and the elections that followed would leave it shorter still.
type Detector struct {
	// Starved means that this node was short of CPU when it last heard the peer. The caller sets it.
	// It has no CPU for needless elections, so it does not wait for a false alarm to learn from.
	Starved bool
	// Busy means that the peer asks for a short timeout, and Trip is its round trip. The caller sets them.
	Busy bool
	Trip time.Duration

	heard     clock.Mono
	allowance time.Duration
	// excusedUntil ends the latest quiet that says nothing of the peer's jitter.
	excusedUntil clock.Mono
	// falseAlarmAt is when the peer last came back from a timeout that Silence would have outlasted.
	falseAlarmAt clock.Mono
	// outlastedAt is when a gap last outlasted each of shortSteps, whether or not the peer was busy.
	outlastedAt [len(shortSteps)]clock.Mono
}

// Hear takes a heartbeat that arrives at now, and shows the peer to have been working at the
// given time.
func (d *Detector) Hear(worked, now clock.Mono) {
	if since(d.heard, now) >= Silence {
		d.excusedUntil = now
	}
	// What no timeout would have outlasted is a failure, and not jitter. The heartbeats that end
	// one can be dated anywhere within it, and its pieces must not be taken for hiccups.
	if from := max(d.heard, d.excusedUntil); worked > from {
		d.noteGap(worked.Sub(from), worked)
	}
	d.heard = max(d.heard, worked)
}

func (d *Detector) noteGap(gap time.Duration, end clock.Mono) {
	// The longest timeout is left out of this, or a node that hiccups all day would be forgotten once a minute.
	if gap >= UsualTimeout+d.allowance {
		d.falseAlarmAt = end
	}
	for i := range shortSteps {
		if gap >= d.step(i) {
			d.outlastedAt[i] = end
		}
	}
	late := max(gap-QuickInterval-usualJitter, 0)
	d.allowance = max(d.allowance-gap/forgetting, min(late*3/2, Silence-UsualTimeout))
}

// Timeout returns how long the peer may now go without a heartbeat.
func (d *Detector) Timeout() time.Duration {
	if d.Starved || since(d.falseAlarmAt, d.heard) < falseAlarmMemory {
		return Silence
	}
	return d.least() + d.allowance
}

// Shortest returns the timeout that the peer would have if it had never been late.
func (d *Detector) Shortest() time.Duration {
	if d.Busy {
		return d.step(0)
	}
	return UsualTimeout
}

// least returns the timeout before any allowance for jitter.
func (d *Detector) least() time.Duration {
	for i := range shortSteps {
		if d.Busy && since(d.outlastedAt[i], d.heard) >= falseAlarmMemory {
			return d.step(i)
		}
	}
	return UsualTimeout
}

// step lengthens one of shortSteps for a far peer. After a hiccup of this node's own, the
// peer's heartbeats count again only once they echo a new one.
func (d *Detector) step(i int) time.Duration {
	return min(max(shortSteps[i], Turnaround(d.Trip)), UsualTimeout)
}

// Left returns how long it is until the peer has timed out, which is negative afterwards.
func (d *Detector) Left(now clock.Mono) time.Duration { return d.Timeout() - since(d.heard, now) }

// Quiet returns the time since the last heartbeat, stretched so that the timeout falls at
// Silence. Every rule about quiet peers then holds for short timeouts as it does for long ones.
func (d *Detector) Quiet(now clock.Mono) time.Duration {
	switch quiet := max(since(d.heard, now), 0); {
	case d.heard == 0:
		return quiet
	case quiet < d.Timeout():
		return quiet * Silence / d.Timeout()
	default:
		return Silence + quiet - d.Timeout()
	}
}
