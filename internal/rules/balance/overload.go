package balance

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

const (
	// A node counts as behind for behindFor after it last delayed a request. Delays come in bursts, and this spans the gaps between them.
	behindFor = 750 * time.Millisecond
	// Delays that have gone on for overloadedAfter are more than the backlog of a hiccup or a failover.
	overloadedAfter = time.Second
)

// overload is a node's verdict on whether it has been left too little CPU for its leases.
//
// Utilization cannot tell. Callers keep their backlog to themselves, so the load of a node that is
// drowning falls. What shows is that requests keep waiting for their turn. That counts only if the
// machine is at fault, since traffic that fills a sound one would follow its leases to the next.
type overload struct {
	// delays is the node's count of delayed requests. The latest run of them lasted from firstAt to lastAt.
	delays          uint64
	firstAt, lastAt clock.Mono
	spell           health.Degradation
	// overloaded lasts for the whole spell, and shedding only while the node is still behind or starved.
	overloaded, shedding bool
}

// WatchDelays takes the node's count of the requests that it has kept waiting. It runs on each tick, after Survey.
func (p *Planner) WatchDelays(delays uint64, now clock.Mono) {
	o := &p.overload
	if delays != o.delays {
		if now.Sub(o.lastAt) >= behindFor {
			o.firstAt = now
		}
		o.delays, o.lastAt = delays, now
	}
	outlier, behind := p.deprived && p.mostPeersHaveRoom(), now.Sub(o.lastAt) < behindFor
	o.spell.JudgeAtOnce(outlier && behind && o.lastAt.Sub(o.firstAt) >= overloadedAfter, p.Leases > 0, now)
	o.overloaded = o.spell.Degraded(now)
	o.shedding = o.overloaded && outlier && (behind || p.Own().Starved())
}

// Overloaded reports whether the node has lately been unable to keep up while most of its peers could. It should take no leases.
func (p *Planner) Overloaded() bool { return p.overload.overloaded }

// Shedding reports whether it is unable still, and should give leases away.
func (p *Planner) Shedding() bool { return p.overload.shedding }

// mostPeersHaveRoom is false in a flood, or when the nodes share a busy machine. Moves would then only add to the work.
func (p *Planner) mostPeersHaveRoom() bool {
	present, roomy := 0, 0
	for _, peer := range p.peers {
		if peer.Away {
			continue
		}
		if present++; !peer.Reported.Starved() && peer.Reported.Utilization(0) <= keeper.Busy {
			roomy++
		}
	}
	return 2*roomy > present
}
