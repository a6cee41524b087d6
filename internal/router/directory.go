package router

import (
	"context"
	"errors"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// PageSize is how many ranges a miss fetches: 120,000 ranges are 235 pages.
const PageSize = 512

const (
	refreshPageSize = 8
	// Refreshes stop early, to leave room for the misses that requests wait on.
	maxLookups    = 32
	maxRefreshes  = 8
	lookupTimeout = 3 * time.Second
	// lookupRest keeps a directory that is down or behind from being asked the
	// same thing over and over.
	lookupRest = 200 * time.Millisecond
)

// directory is the router's view of one space. Each has its own lookups, since
// locating a user's key reads the system space.
type directory struct {
	cache
	lookups map[string]*lookup // by the start of the route or gap
}

type lookup struct {
	waiting []*call
	err     error // set while it rests after failing
}

// Learn caches a page of the directory.
func (r *Router) Learn(page *api.LocateResponse) {
	descriptors := make([]*ranges.Descriptor, len(page.Ranges))
	for i, located := range page.Ranges {
		descriptors[i] = ranges.FromProto(located.Range)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ids.observe(page.UnixMilli, monotonic())
	for _, node := range page.Nodes {
		dest := r.destination(ranges.NodeID(node.Id))
		dest.addr, dest.region = node.Addr, node.Region
	}
	for i, d := range descriptors {
		if rt := r.learn(d); rt != nil && (rt.holder == 0 || rt.confirmed == denied) && page.Ranges[i].Holder != uint32(rt.holder) {
			rt.holder, rt.confirmed = ranges.NodeID(page.Ranges[i].Holder), 0
		}
	}
}

// learn returns nil if d is out of date or unusable.
func (r *Router) learn(d *ranges.Descriptor) *route {
	dir := r.spaces[d.Space]
	if dir == nil || len(d.Replicas) == 0 {
		return nil
	}
	for _, replica := range d.Replicas {
		r.destination(replica.Node).region = replica.Region
	}
	return dir.learn(d)
}

// find returns c's route, or nil. On a node it first takes in what the store knows.
func (r *Router) find(c *call, now clock.Mono) *route {
	rt, _ := c.dir.find(c.shape)
	if r.cfg.Store == nil {
		return rt
	}
	d, holder := r.cfg.Store.Lookup(c.req.Space, c.shape.Key, c.shape.Before)
	if d == nil {
		return rt
	}
	if rt == nil || rt.generation < d.Generation {
		if learned := r.learn(d); learned != nil {
			rt = learned
		}
	}
	if rt != nil && rt.generation == d.Generation && holder != 0 && r.cfg.Store.Working() {
		rt.holder, rt.confirmed = holder, now
	}
	return rt
}

// locate holds c until its route has been looked up. Misses in one gap share a
// lookup. Those that its page does not cover then find themselves in two
// smaller gaps, so a cold cache fills ever faster.
func (r *Router) locate(c *call, now clock.Mono) {
	l := r.lookUp(c, PageSize, maxLookups)
	switch {
	case l == nil:
		c.wake = now.Add(sweepEvery)
	case l.err != nil:
		c.fault = fault{code: api.Code_CODE_UNAVAILABLE, message: "cannot locate the key: " + l.err.Error()}
		c.wake = now.Add(jitter(lookupRest))
	default:
		c.wake = clock.Never
		l.waiting = append(l.waiting, c)
	}
}

// refresh looks c's route up again, with nobody waiting for the answer.
func (r *Router) refresh(c *call) { r.lookUp(c, refreshPageSize, maxRefreshes) }

// lookUp joins or starts the lookup for c. It returns nil if too many are running.
func (r *Router) lookUp(c *call, pageSize uint32, limit int) *lookup {
	_, start := c.dir.find(c.shape)
	l := c.dir.lookups[string(start)]
	if l == nil && len(c.dir.lookups) < limit {
		l = &lookup{}
		c.dir.lookups[string(start)] = l
		go r.fetch(l, string(start), &api.LocateRequest{Space: c.req.Space, Key: c.shape.Key, Before: c.shape.Before, Limit: pageSize})
	}
	return l
}

func (r *Router) fetch(l *lookup, start string, req *api.LocateRequest) {
	ctx, cancel := context.WithTimeout(r.ctx, lookupTimeout)
	defer cancel()
	page, err := r.cfg.Locate(ctx, req)
	if err == nil {
		r.Learn(page)
	}

	r.mu.Lock()
	defer r.unlock()
	dir := r.spaces[req.Space]
	if rt, _ := dir.find(batch.Shape{Key: req.Key, Before: req.Before}); err == nil && rt == nil {
		err = errors.New("the directory has no range for it yet")
	}
	l.err = err
	if err == nil && req.Limit == PageSize {
		delete(dir.lookups, start)
	} else {
		time.AfterFunc(lookupRest, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			delete(dir.lookups, start)
		})
	}
	now := monotonic()
	for _, c := range l.waiting {
		if !c.finished {
			r.dispatch(c, now)
		}
	}
}
