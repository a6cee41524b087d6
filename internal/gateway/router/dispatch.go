package router

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// settling is how long a node that has come back is the last choice to go
// through. It may not know the holders yet, and would park what it is sent. That does not
// apply to a holder that has failed since, for the node takes part in replacing it.
const settling = 5 * time.Second

// dispatch makes the next attempt of a call that has no current one.
func (r *Router) dispatch(c *call, now clock.Mono) {
	if r.stir(c); c.oneHop {
		r.dispatchHop(c, now)
		return
	}
	rt := r.find(c, now)
	switch {
	case !rt.Known() && r.onNode():
		r.locate(c, now)
		return
	case !rt.Known():
		r.dispatchUnrouted(c, now)
		return
	case c.astray:
		r.dispatchAstray(c, rt, now)
		return
	}
	holder, confirmed := rt.Hint().Holder, rt.Hint().Confirmed()
	if c.redirect != 0 {
		holder, confirmed = c.redirect, now
	}
	if holder != 0 && holder != c.avoid {
		if dest := r.destination(holder); r.heard(dest, now) && dest.stillHolds(confirmed) && c.mayTry(dest, now) {
			if neighbour := r.standIn(c, dest, now); neighbour != nil {
				r.send(c, neighbour, nil, unrouted, now)
			} else if via := r.around(c, rt, dest, now); via != nil {
				r.send(c, via, rt.Hint(), throughReplica, now)
			} else {
				r.send(c, dest, rt.Hint(), direct, now)
			}
			return
		}
	}
	via := r.detour(c, rt, holder, now)
	if via == nil || via.suspect {
		r.refresh(c)
	}
	if via == nil {
		c.avoid, c.wake = 0, now.Add(r.jitter(c.longestPause(now)))
		return
	}
	if via.suspect && !r.onNode() {
		// The range may have moved off all these nodes, or only we may be cut off from them.
		if gateway := r.gateway(c, now); gateway != nil && !gateway.suspect && !slices.Contains(c.tried, gateway.node) {
			r.send(c, gateway, nil, unrouted, now)
			return
		}
	}
	r.send(c, via, rt.Hint(), throughReplica, now)
}

// dispatchAstray follows a node's answer that it has no replica. The range's other replicas know
// the holder, while a gateway's route is probably as old as ours and would lead there again.
func (r *Router) dispatchAstray(c *call, rt routes.Entry, now clock.Mono) {
	if via := r.detour(c, rt, rt.Hint().Holder, now); via != nil && !via.suspect && !slices.Contains(c.tried, via.node) {
		r.send(c, via, nil, unrouted, now)
		return
	}
	r.dispatchUnrouted(c, now)
}

// dispatchHop sends a forwarded call to the holder if it is heard, and
// otherwise back to the store, which parks it once it too misses the holder.
func (r *Router) dispatchHop(c *call, now clock.Mono) {
	dest := r.destination(r.cfg.Node)
	if c.redirect != 0 {
		if holder := r.destination(c.redirect); r.heard(holder, now) && c.mayTry(holder, now) {
			dest = holder
		} else if !r.cfg.Store.Working() {
			r.refuse(c, api.Code_CODE_UNAVAILABLE, "neither this node nor the holder that it knows of can serve the range")
			return
		} else {
			c.redirect, c.wake = 0, now.Add(r.jitter(c.longestPause(now)))
			return
		}
	}
	r.send(c, dest, nil, direct, now)
}

// mayTry reports whether sending c to dest would be more than a needless repeat.
func (c *call) mayTry(dest *destination, now clock.Mono) bool {
	a := c.leftAt(dest)
	return a == nil || a.waited(now) > c.timeout
}

// detour returns the replica to go through when the holder cannot be asked
// directly, or nil. A suspect is chosen only if they all are.
func (r *Router) detour(c *call, rt routes.Entry, holder ranges.NodeID, now clock.Mono) *destination {
	var home string // where the next holder will be
	var lost clock.Mono
	// A node prefers its own replica, which is the first to learn of a new holder. But if the old one
	// has answered through another node, that replica is cut off from it and would only park the request.
	preferred := r.cfg.Node
	if holder != 0 {
		last := r.destination(holder)
		if home = last.region; last.suspect {
			if lost = last.lost; r.onNode() && last.relayedAt > lost {
				preferred = last.relay
			}
		}
	}
	var best *destination
	var bestRank []int
	for node := range rt.Voters().All() {
		dest := r.destination(node)
		if !c.mayTry(dest, now) {
			continue
		}
		var failed clock.Mono
		if c.req.Space == api.Space_SPACE_SYSTEM {
			failed = dest.failedAt
		}
		rank := []int{
			penalty(!r.heard(dest, now)),
			slices.Index(c.tried, node),
			int(failed),
			penalty(dest.slow()),
			penalty(node == holder || (dest.back > lost && now.Sub(dest.back) < settling)),
			penalty(node != preferred),
			penalty(node == r.cfg.Node),
			penalty(dest.region != home),
			penalty(dest.region != r.cfg.Region),
		}
		if best == nil || slices.Compare(rank, bestRank) < 0 {
			best, bestRank = dest, rank
		}
	}
	return best
}

func penalty(applies bool) int {
	if applies {
		return 1
	}
	return 0
}

// path says what an attempt asks of a node that does not hold the lease.
type path uint8

const (
	direct         path = iota // to name the holder
	throughReplica             // to pass the request on, if it has a replica
	unrouted                   // to pass it on in any case, and to tell the route
)

func (r *Router) send(c *call, dest *destination, hint *routes.Hint, by path, now clock.Mono) {
	if c.id == nil && c.shape.Writes {
		c.id = r.newID()
	}
	// The first attempt at a node stays, or a request that outlasts the timeout could never be answered.
	if old := c.leftAt(dest); old != nil && slices.ContainsFunc(c.left, func(a *attempt) bool { return a.dest == dest && a != old }) {
		old.abandon()
	}
	a := &c.first
	if a.call != nil {
		a = &attempt{}
	}
	r.lastTag++
	a.req = api.Request{
		Tag: r.lastTag, Batch: c.req.Batch, Id: c.id, Space: c.req.Space,
		Forward: by != direct, Unrouted: by == unrouted, Background: c.req.Background, WantRevision: c.req.WantRevision,
		Caller: c.req.Caller, Urgent: c.req.Urgent || batch.Resolves(c.req.Batch),
	}
	// The holder must be able to tell that the sender of a relayed write keeps no timestamp.
	if c.shape.Writes && (!c.relayed || c.req.After != 0) {
		a.req.After = max(c.req.After, r.latest)
	}
	r.addEpoch(c, &a.req)
	a.call, a.dest, a.hint, a.at = c, dest, hint, now
	c.current, c.wake, c.redirect, c.avoid, c.astray = a, now.Add(silence), 0, 0, false
	r.enqueue(dest, a)
}
