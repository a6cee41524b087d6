// Package router takes each request to the holder of its range's lease.
//
// It caches routes, batches requests on one stream for each node, and retries until the
// request's context ends. Every attempt of a write carries the same ID. It leaves a node that
// is silent for 250 ms, or for less if its peers would replace it sooner, or that says that it has stalled.
// It goes through another replica until that node is heard again. An answer to any attempt counts,
// however late, so leaving a node that was only slow loses nothing.
//
// A node is sent no more than its window allows. The rest of a backlog waits here, where key groups take turns.
package router

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

const (
	// maxCalls carries 100,000 requests a second through a failover with room
	// to spare. Past it, requests are refused as overloaded.
	maxCalls = 256 << 10
	// forwardTimeout outlasts a failover. The sender retries after it.
	forwardTimeout = 2 * time.Second
)

// Router is safe for concurrent use.
type Router struct {
	cfg    Config
	ctx    context.Context // ends with Close
	cancel context.CancelFunc

	intake intake

	// mu guards the rest, and every call, destination and route. It is never held
	// while waiting, or while a caller's callback runs.
	mu               sync.Mutex
	spaces           map[api.Space]*directory
	destinations     map[ranges.NodeID]*destination
	active           map[ranges.NodeID]*destination // those with a stream or an attempt, which are all that sweeps tend
	destinationsKept int                            // by the last forgetDeparted
	calls            roster                         // unfinished and not resting
	resting          resting
	deadlines        deadlines
	ended            *call          // finished, with callbacks that unlock has yet to run
	roused           []*destination // with goroutines that unlock has yet to wake
	gateways         gateways
	lastTag          uint64
	ids              idSource
	reroutes, copies credit
	sweeper          sweeper
	epochs           ranges.Epochs
	seals            seals
	unsent           unsentGets
	// latest is the highest timestamp of any response. Every write is sent with it.
	latest int64
}

// New returns a router, which the caller must Close.
func New(cfg Config) *Router {
	cfg.Timeout = cmp.Or(cfg.Timeout, DefaultTimeout)
	r := &Router{
		cfg: cfg, destinations: map[ranges.NodeID]*destination{}, active: map[ranges.NodeID]*destination{},
		ids: newIDSource(cfg.Host), unsent: unsentGets{},
		spaces: map[api.Space]*directory{
			api.Space_SPACE_USER:   newDirectory(),
			api.Space_SPACE_SYSTEM: newDirectory(),
		},
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r
}

// Do runs req, and returns a response with a result, or an *Error. A write with
// no ID gets one. It does not change req, and the caller must not change the
// batch afterwards: an attempt that was left may still be reading it.
func (r *Router) Do(ctx context.Context, req *api.Request) (*api.Response, error) {
	c := &call{ctx: ctx, req: req, waiter: waiters.Get().(chan struct{})}
	r.start(c)
	select {
	case <-c.waiter:
	case <-ctx.Done():
		r.submit(c)
		<-c.waiter
	}
	waiters.Put(c.waiter)
	return c.takeResult()
}

// waiters has empty channels. A call's is sent to exactly once, when it finishes.
var waiters = sync.Pool{New: func() any { return make(chan struct{}, 1) }}

// Start is Do without waiting. done is called once, perhaps before Start
// returns, and must not block.
func (r *Router) Start(ctx context.Context, req *api.Request, done func(*api.Response, error)) {
	r.start(&call{ctx: ctx, req: req, done: done})
}

// StartWithin is Start with a time limit in place of a context, which would take a timer of its own.
func (r *Router) StartWithin(limit time.Duration, req *api.Request, done func(*api.Response, error)) {
	r.startWithin(limit, &call{ctx: context.Background(), req: req, done: done})
}

// Forward is Start for a request that this node's store has answered with
// redirect. It tries only the holder and, while the holder is silent, the store
// again. Retrying anywhere else is left to the sender, unless the request is unrouted.
func (r *Router) Forward(ctx context.Context, req *api.Request, redirect *api.Error, done func(*api.Response, error)) {
	r.start(&call{ctx: ctx, req: req, done: done, relayed: true, oneHop: !req.Unrouted, redirect: ranges.NodeID(redirect.Holder)})
}

func (r *Router) start(c *call) { r.startWithin(r.cfg.Timeout, c) }

// startWithin takes the limit for a call whose context has none.
func (r *Router) startWithin(limit time.Duration, c *call) {
	switch end, set := c.ctx.Deadline(); {
	case set && c.relayed:
		limit = min(time.Until(end), forwardTimeout)
	case set:
		limit = time.Until(end)
	case c.relayed:
		limit = forwardTimeout
	}
	now := r.monotonic()
	c.shape, c.err = batch.Check(c.req)
	c.started, c.deadline, c.timeout = now, now.Add(min(limit, clock.Never.Sub(now))), firstTimeout
	c.fault = fault{code: api.Code_CODE_UNAVAILABLE, message: "the request was not sent"}
	r.submit(c)
}

// begin takes up a new call.
func (r *Router) begin(c *call, now clock.Mono) {
	c.dir, c.id = r.spaces[c.req.Space], c.req.Id
	r.calls.add(c)
	switch {
	case c.err != nil:
		r.refuse(c, api.Code_CODE_INVALID, c.err.Error())
	case r.ctx.Err() != nil:
		r.fail(c, ErrClosed)
	case c.ctx.Err() != nil:
		r.fail(c, c.ctx.Err())
	case len(r.calls)+r.resting.count > maxCalls:
		r.refuse(c, api.Code_CODE_OVERLOADED, fmt.Sprintf("%d requests are already in flight", maxCalls))
	default:
		if r.deadlines.add(c); !r.joinUnsent(c) {
			r.dispatch(c, now)
		}
		r.startSweeping(now)
	}
}

// Close fails the requests in flight, and ends every stream.
func (r *Router) Close() {
	r.mu.Lock()
	defer r.unlock()
	r.cancel()
	r.stirDue(clock.Never)
	for len(r.calls) > 0 {
		r.fail(r.calls[0], ErrClosed)
	}
}

// unlock releases mu, and then wakes the streams that have something to send, and tells the callers
// whose calls have finished. Waking a goroutine can take a system call, behind which everybody would queue.
func (r *Router) unlock() {
	c, roused := r.ended, append(make([]*destination, 0, 16), r.roused...)
	for _, dest := range roused {
		dest.roused = false
	}
	r.ended, r.roused = nil, r.roused[:0]
	r.mu.Unlock()
	for _, dest := range roused {
		dest.signal()
	}
	for c != nil {
		next := c.nextEnded
		c.nextEnded = nil
		if c.waiter != nil {
			c.waiter <- struct{}{}
		} else {
			c.done(c.takeResult())
		}
		c = next
	}
}

func (r *Router) onNode() bool { return r.cfg.Store != nil }
