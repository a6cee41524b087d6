package health

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// A node stays degraded for minDegraded after the last evidence, and for twice as long if it soon relapses under leases.
	// It may have been mended meanwhile, so it waits no longer than a node that keeps crashing.
	minDegraded, maxDegraded = 15 * time.Second, maxCrashProbation
	// prolongation is what weaker evidence adds.
	prolongation = 2 * time.Second
)

// Degradation is the spell for which a node that has been found slow or clogged stays without leases.
type Degradation struct {
	until  clock.Mono
	length time.Duration
	// tried means that the node has held a lease since its last wait ended. A node that is late
	// in spells while it catches up delays no request, and earns no longer wait for its leases.
	tried bool
}

// Judge takes whether there is evidence against the node at now, and whether it holds any lease.
func (d *Degradation) Judge(accused, holding bool, now clock.Mono) {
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
		d.until = max(d.until, now.Add(prolongation))
	}
}

// Degraded reports whether the node should give its leases away.
func (d *Degradation) Degraded(now clock.Mono) bool { return now < d.until }
