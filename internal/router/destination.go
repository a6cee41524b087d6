package router

import (
	"maps"
	"slices"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// fewDestinations are not worth a search for nodes that have left.
const fewDestinations = 256

// destination is a node that requests go to, and the attempts that it has yet to answer.
type destination struct {
	node         ranges.NodeID
	addr, region string

	pending   map[uint64]*attempt // by tag, sent or not
	queue     []*attempt          // to send; those no longer pending are skipped
	probe     bool                // send a frame even if it is empty
	open      bool                // a goroutine is running the stream
	gathering bool                // that goroutine is waiting for the queue to be ripe
	wake      chan struct{}       // wakes that goroutine

	liveness
	repeats     credit
	sleepers    []sleeper  // in the order of their refusals
	readdressed clock.Mono // when the directory was last asked for addr
}

func (r *Router) destination(node ranges.NodeID) *destination {
	dest := r.destinations[node]
	if dest == nil {
		dest = &destination{node: node, pending: map[uint64]*attempt{}, wake: make(chan struct{}, 1)}
		r.destinations[node] = dest
	}
	return dest
}

// forgetDeparted drops the destinations that have no stream and are in no route. That reads
// every route, so it waits until the destinations have doubled.
func (r *Router) forgetDeparted() {
	if len(r.destinations) < max(2*r.destinationsKept, fewDestinations) {
		return
	}
	named := map[ranges.NodeID]bool{}
	for _, dir := range r.spaces {
		dir.routes.Scan(func(_ string, rt *route) bool {
			named[rt.holder] = true
			for _, node := range rt.voters {
				named[node] = true
			}
			return true
		})
	}
	maps.DeleteFunc(r.destinations, func(node ranges.NodeID, dest *destination) bool { return !dest.open && !named[node] })
	r.destinationsKept = len(r.destinations)
}

// heard reports whether dest is free of suspicion. If not, it asks for a sign of
// life, so a suspect is probed only while it is wanted and no request waits on it.
func (r *Router) heard(dest *destination, now clock.Mono) bool {
	if dest.takeProbe(now) {
		dest.probe = true
		r.rouse(dest)
	}
	return !dest.suspect
}

// tend is a sweep's work for one destination.
func (dest *destination) tend(now clock.Mono, paused bool) {
	dest.checkSilence(now, paused)
	dest.dropAwake()
	if dest.suspect {
		dest.queue = slices.DeleteFunc(dest.queue, dest.settled) // nothing else may be draining it
	}
}

func (dest *destination) settled(a *attempt) bool { return dest.pending[a.req.Tag] == nil }
