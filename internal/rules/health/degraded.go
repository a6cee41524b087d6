package health

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// A peer is late while its heartbeats are overdue for more than lateShare of the time,
	// averaged over about lateMemory. A hiccup of 500 ms every 1.5 s stays below that.
	lateShare  = 0.5
	lateMemory = 2 * time.Second

	// A node is degraded once most of its peers have found it late for degradedAfter. It stays
	// so for minDegraded after they last did, and for twice as long if it soon relapses under leases.
	// It may have been mended meanwhile, so it waits no longer than a node that keeps crashing.
	degradedAfter            = 2 * time.Second
	minDegraded, maxDegraded = 15 * time.Second, maxCrashProbation
)

// Lateness is how one node sees a peer, for Outliers.
type Lateness struct {
	Region string
	Late   bool
}

// Outlier reports whether peer is late while at least half of its region is not. peers has all
// that the observer hears, peer included. If most of a region is late the cause is shared, or is
// the observer's own, and moving leases would only load the nodes that are left.
func Outlier(peer Lateness, peers []Lateness) bool {
	late, timely := 0, 0
	for _, other := range peers {
		switch {
		case other.Region != peer.Region:
		case other.Late:
			late++
		default:
			timely++
		}
	}
	return peer.Late && late <= timely
}

// Degradation is a node's verdict on itself, from its peers' evidence. A node that is throttled,
// or whose link loses packets, is alive enough to keep its leases and too slow to serve them.
type Degradation struct {
	// accusedSince is zero unless most peers find the node an outlier.
	accusedSince clock.Mono
	until        clock.Mono
	length       time.Duration
	// tried means that the node has held a lease since its last wait ended. A node that is late
	// in spells while it catches up delays no request, and earns no longer wait for its leases.
	tried bool
}

// Judge takes whether most peers find the node an outlier at now, and whether it holds any lease.
func (d *Degradation) Judge(accused, holding bool, now clock.Mono) {
	if !accused {
		d.accusedSince = 0
	} else if d.accusedSince == 0 {
		d.accusedSince = now
	}
	d.JudgeAtOnce(accused && now.Sub(d.accusedSince) >= degradedAfter, holding, now)
}

// JudgeAtOnce is Judge for evidence that need not last any longer.
func (d *Degradation) JudgeAtOnce(accused, holding bool, now clock.Mono) {
	d.tried = d.tried || holding && !d.Degraded(now)
	if !accused {
		return
	}
	if !d.Degraded(now) {
		if since(d.until, now) > maxDegraded {
			d.length = 0
		} else if d.tried {
			d.length *= 2
		}
		d.length, d.tried = min(max(d.length, minDegraded), maxDegraded), false
	}
	d.until = now.Add(d.length)
}

// Prolong keeps a node that is degraded so for a little longer, and does nothing to one that is not.
func (d *Degradation) Prolong(now clock.Mono) {
	if d.Degraded(now) {
		d.until = max(d.until, now.Add(degradedAfter))
	}
}

// Degraded reports whether the node should give its leases away.
func (d *Degradation) Degraded(now clock.Mono) bool { return now < d.until }
