package router

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// settling is how long a node that has come back is the last choice to go
// through. It may not know the holders yet, and would park what it is sent.
const settling = 5 * time.Second

// dispatch makes the next attempt of a call that has no current one.
func (r *Router) dispatch(c *call, now clock.Mono) {
	if c.oneHop {
		r.dispatchHop(c, now)
		return
	}
	rt := r.find(c, now)
	if rt == nil {
		r.locate(c, now)
		return
	}
	holder, confirmed := rt.holder, rt.confirmed
	if c.redirect != 0 {
		holder, confirmed = c.redirect, now
	}
	if holder != 0 && holder != c.avoid {
		// A node that has been away since it was confirmed has probably lost its leases.
		if dest := r.destination(holder); r.heard(dest, now) && confirmed >= dest.back && c.mayTry(dest, now) {
			r.send(c, dest, rt, false, now)
			return
		}
	}
	via := r.detour(c, rt, holder, now)
	if via == nil || via.suspect {
		r.refresh(c)
	}
	if via == nil {
		c.avoid, c.wake = 0, now.Add(jitter(c.longestPause(now)))
		return
	}
	r.send(c, via, rt, true, now)
}

// dispatchHop sends a forwarded call to the holder if it is heard, and
// otherwise back to the store, which parks it once it too misses the holder.
func (r *Router) dispatchHop(c *call, now clock.Mono) {
	dest := r.destination(r.cfg.Node)
	if c.redirect != 0 {
		if holder := r.destination(c.redirect); r.heard(holder, now) && c.mayTry(holder, now) {
			dest = holder
		} else {
			c.redirect, c.wake = 0, now.Add(jitter(c.longestPause(now)))
			return
		}
	}
	r.send(c, dest, nil, false, now)
}

// mayTry reports whether sending c to dest would be more than a needless repeat.
func (c *call) mayTry(dest *destination, now clock.Mono) bool {
	a := c.leftAt(dest)
	return a == nil || now.Sub(a.at) > c.patience
}

// detour returns the replica to go through when the holder cannot be asked
// directly, or nil. A suspect is chosen only if they all are.
func (r *Router) detour(c *call, rt *route, holder ranges.NodeID, now clock.Mono) *destination {
	var home string // where the next holder will be
	if holder != 0 {
		home = r.destination(holder).region
	}
	var best *destination
	var bestRank []int
	for _, node := range rt.voters {
		dest := r.destination(node)
		if !c.mayTry(dest, now) {
			continue
		}
		rank := []int{
			penalty(!r.heard(dest, now)),
			slices.Index(c.tried, node),
			penalty(node == holder || (dest.back != 0 && now.Sub(dest.back) < settling)),
			penalty(node != r.cfg.Node),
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

func (r *Router) send(c *call, dest *destination, rt *route, forward bool, now clock.Mono) {
	if c.throttled(dest, now) {
		return
	}
	if c.id == nil && c.shape.Writes {
		if r.cfg.Store != nil {
			r.ids.observe(r.cfg.Store.Now().UnixMilli(), now)
		}
		c.id = r.ids.make(now)
	}
	if old := c.leftAt(dest); old != nil {
		old.abandon()
	}
	a := &c.first
	if a.call != nil {
		a = &attempt{}
	}
	r.lastTag++
	a.req = api.Request{
		Tag: r.lastTag, Batch: c.req.Batch, Id: c.id, Space: c.req.Space,
		Forward: forward, Background: c.req.Background, WantRevision: c.req.WantRevision,
	}
	a.call, a.dest, a.route, a.at = c, dest, rt, now
	c.current, c.wake, c.redirect, c.avoid = a, now.Add(silence), 0, 0
	r.enqueue(dest, a)
}
