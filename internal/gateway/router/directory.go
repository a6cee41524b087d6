package router

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
)

// PageSize is how many ranges to ask of the directory itself, when no cache has them.
const PageSize = 512

const (
	// cachedPageBytes is about 3,000 routes, which take a millisecond or two to merge.
	cachedPageBytes = 64 << 10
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
	*routes.Table
	lookups map[string]*lookup // by the start of the route or gap
}

type lookup struct {
	waiting []*call
	err     error // set while it rests after failing
}

func newDirectory() *directory {
	return &directory{Table: routes.NewTable(), lookups: map[string]*lookup{}}
}

// Learn caches an answer to Locate, in either of its forms, and returns the routes that it had.
func (r *Router) Learn(space api.Space, answer *api.LocateResponse) (routes.Page, error) {
	page, err := routes.Decode(answer.Routes)
	if len(answer.Ranges) > 0 {
		page, err = pageOf(answer.Ranges)
	}
	if err != nil {
		return routes.Page{}, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ids.guess(answer.UnixMilli, r.now())
	// An answer with no ranges is from a cache, and lists the whole cluster.
	whole := len(answer.Ranges) == 0
	if whole {
		for _, dest := range r.gateways.all {
			dest.member = false
		}
	}
	for _, node := range answer.Nodes {
		dest := r.destination(ranges.NodeID(node.Id))
		dest.addr, dest.region, dest.member = node.Addr, node.Region, dest.member || whole
		r.addGateway(dest)
	}
	for _, located := range answer.Ranges {
		if len(located.Range.GetRecoveries()) > 0 {
			r.epochs.Raise(ranges.FromProto(located.Range).EpochSpan())
		}
	}
	r.spaces[space].Merge(page)
	return page, nil
}

// pageOf takes consecutive ranges, in either direction.
func pageOf(located []*api.LocatedRange) (routes.Page, error) {
	var page routes.Page
	for i, l := range slices.SortedFunc(slices.Values(located), func(a, b *api.LocatedRange) int {
		return bytes.Compare(a.Range.GetStart(), b.Range.GetStart())
	}) {
		next := routes.PageOf(ranges.FromProto(l.Range), ranges.NodeID(l.Holder))
		start := next.Routes[0].Start
		if i > 0 && (len(start) == 0 || !bytes.Equal(start, page.End)) || len(next.End) > 0 && bytes.Compare(start, next.End) >= 0 {
			return routes.Page{}, routes.ErrMalformed
		}
		page = routes.Page{Routes: append(page.Routes, next.Routes...), End: next.End}
	}
	return page, nil
}

// Cached returns a page of the user space as in LocateResponse.routes.
func (r *Router) Cached(key, end []byte) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.spaces[api.Space_SPACE_USER].Encode(key, end, cachedPageBytes)
}

// RangeStart returns the first key of the range that has a user key, or that key if no route is cached.
func (r *Router) RangeStart(key []byte) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	if route := r.spaces[api.Space_SPACE_USER].Find(key, false); route.Known() {
		return route.Start()
	}
	return key
}

// GapStart returns the first of the user keys around key that have no route, or else the start of its route.
func (r *Router) GapStart(key []byte) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.spaces[api.Space_SPACE_USER].Find(key, false).Start()
}

// NextGap returns the first user key from key on that has no route, if there is one.
func (r *Router) NextGap(key []byte) (gap []byte, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.spaces[api.Space_SPACE_USER].NextGap(key)
}

// learn caches a descriptor that a replica gave.
func (r *Router) learn(d *ranges.Descriptor) {
	dir := r.spaces[d.Space]
	if dir == nil || len(d.Replicas) == 0 {
		return
	}
	for _, replica := range d.Replicas {
		r.destination(replica.Node).region = replica.Region
	}
	r.epochs.Raise(d.EpochSpan())
	dir.Merge(routes.PageOf(d, 0))
}

// find returns c's route, or a gap. On a node it first takes in what the store knows.
func (r *Router) find(c *call, now clock.Mono) routes.Entry {
	rt := c.route()
	if !r.onNode() {
		return rt
	}
	d, holder := r.cfg.Store.Lookup(c.req.Space, c.shape.Key, c.shape.Before)
	if d == nil {
		return rt
	}
	if rt.Generation() < d.Generation {
		r.learn(d)
		rt = c.route()
	}
	if rt.Generation() == d.Generation && holder != 0 && r.cfg.Store.Working() {
		rt.Hint().Set(holder, now)
	}
	return rt
}

// locate holds a node's call until its route has been looked up. Misses in one gap share a
// lookup. Those that its page does not cover then find themselves in two
// smaller gaps, so a cold cache fills ever faster.
func (r *Router) locate(c *call, now clock.Mono) {
	l := r.lookUp(c, PageSize, maxLookups)
	switch {
	case l == nil:
		c.wake = now.Add(sweepEvery)
	case l.err != nil:
		c.fault = fault{code: api.Code_CODE_UNAVAILABLE, message: "cannot locate the key: " + l.err.Error()}
		c.wake = now.Add(r.jitter(lookupRest))
	default:
		c.wake = clock.Never
		l.waiting = append(l.waiting, c)
	}
}

// refresh looks c's route up again, with nobody waiting for the answer.
func (r *Router) refresh(c *call) { r.lookUp(c, refreshPageSize, maxRefreshes) }

// lookUp joins or starts the lookup for c. It returns nil if too many are running.
func (r *Router) lookUp(c *call, pageSize uint32, limit int) *lookup {
	start := c.route().Start()
	l := c.dir.lookups[string(start)]
	if l == nil && len(c.dir.lookups) < limit {
		l = &lookup{}
		c.dir.lookups[string(start)] = l
		r.fetch(l, string(start), &api.LocateRequest{Space: c.req.Space, Key: c.shape.Key, Before: c.shape.Before, Limit: pageSize})
	}
	return l
}

// fetch runs a lookup in the background.
func (r *Router) fetch(l *lookup, start string, req *api.LocateRequest) {
	done := func(page *api.LocateResponse, err error) { r.fetched(l, start, req, page, err) }
	if r.cfg.Host != nil {
		r.cfg.Host.Locate(req, done)
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(r.ctx, lookupTimeout)
		defer cancel()
		done(r.cfg.Locate(ctx, req))
	}()
}

func (r *Router) fetched(l *lookup, start string, req *api.LocateRequest, page *api.LocateResponse, err error) {
	if err == nil {
		_, err = r.Learn(req.Space, page)
	}

	r.mu.Lock()
	defer r.unlock()
	dir := r.spaces[req.Space]
	if err == nil && !dir.Find(req.Key, req.Before).Known() {
		err = errors.New("the directory has no range for it yet")
	}
	l.err = err
	if err == nil && req.Limit == PageSize {
		delete(dir.lookups, start)
	} else {
		r.after(lookupRest, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			delete(dir.lookups, start)
		})
	}
	now := r.monotonic()
	for _, c := range l.waiting {
		if !c.finished {
			r.dispatch(c, now)
		}
	}
}
