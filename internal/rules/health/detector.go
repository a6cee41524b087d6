package health

import (
	"cmp"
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

	// A gap between heartbeats is remembered for gapSpans spans of gapSpan, less the part of the first that had passed.
	gapSpan, gapSpans = 10 * time.Second, 6
)

// Turnaround returns the longest that can pass between sending a heartbeat and getting the answer to the next,
// if none is late. A link that runs at FastInterval has a QuickInterval of that to spare.
func Turnaround(trip time.Duration) time.Duration { return trip + 2*QuickInterval }

// Detector times a peer's quick heartbeats. Its timeout is half as long again as the longest gap of the last minute,
// from ShortTimeout up to Silence. A fixed short timeout would take a machine that is only short
// of CPU for dead, and the elections that followed would leave it shorter still.
//
// One long stall says little of the next, and a busy peer's callers wait about as long for a stall as for a failover.
// So it takes two gaps to lengthen such a peer's timeout beyond UsualTimeout.
type Detector struct {
	// Starved means that this node was short of CPU when it last heard the peer. The caller sets it.
	// It has no CPU for needless elections, so it does not wait for a false alarm to learn from.
	Starved bool
	// Busy means that the peer asks for a short timeout, and Trip is its round trip. The caller sets them.
	Busy bool
	Trip time.Duration

	heard clock.Mono
	// excusedUntil ends the latest quiet that says nothing of the peer's jitter.
	excusedUntil clock.Mono
	// gaps has the longest of each span, beginning with the one that heard is in. longest has those of them all.
	gaps    [gapSpans]longestTwo
	longest longestTwo
	// fixed, unless it is zero, is the timeout whatever the gaps were.
	fixed time.Duration
}

// Hear takes a heartbeat that arrives at now, and shows the peer to have been working at the
// given time.
func (d *Detector) Hear(worked, now clock.Mono) {
	if since(d.heard, now) >= Silence {
		d.excusedUntil = now
	}
	// What no timeout would have outlasted is a failure, and not jitter. The heartbeats that end
	// one can be dated anywhere within it, and its pieces must not be taken for hiccups.
	if worked <= d.heard {
		return
	}
	if ended := min(int(worked/clock.Mono(gapSpan)-d.heard/clock.Mono(gapSpan)), gapSpans); ended > 0 {
		copy(d.gaps[ended:], d.gaps[:])
		clear(d.gaps[:ended])
		d.longest = longestTwo{}
		for _, span := range d.gaps {
			d.longest = d.longest.with(span.first).with(span.second)
		}
	}
	gap := worked.Sub(max(d.heard, d.excusedUntil))
	d.gaps[0], d.longest, d.heard = d.gaps[0].with(gap), d.longest.with(gap), worked
}

type longestTwo struct{ first, second time.Duration }

func (l longestTwo) with(gap time.Duration) longestTwo {
	return longestTwo{max(l.first, gap), max(l.second, min(l.first, gap))}
}

// Timeout returns how long the peer may now go without a heartbeat.
func (d *Detector) Timeout() time.Duration {
	if d.Starved {
		return Silence
	}
	covering := d.longest.first * 3 / 2
	if d.Busy {
		covering = min(covering, max(d.longest.second*3/2, UsualTimeout))
	}
	return cmp.Or(d.fixed, min(max(covering, d.Shortest()), Silence))
}

// Shortest returns the timeout that the peer would have if it had never been late. A far peer's is longer,
// since after a hiccup of this node's own its heartbeats count again only once they echo a new one.
func (d *Detector) Shortest() time.Duration {
	if d.Busy {
		return min(max(ShortTimeout, Turnaround(d.Trip)), UsualTimeout)
	}
	return UsualTimeout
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
