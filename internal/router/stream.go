package router

import (
	"context"
	"runtime"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/rpc"
	"tallybrook.example/leasekeeper/internal/session"
)

const (
	// While answers are awaited, frames that are not worthwhile go at least
	// frameGap apart. A frame costs both ends a wake-up, which is dearer than
	// many requests.
	frameGap   = time.Millisecond
	worthwhile = 32
	frameBytes = 256 << 10
	// A node's requests come from its busy clients once in a round of this length, and
	// are spread over every other node.
	nodeFrameGap = 2 * time.Millisecond
)

func (r *Router) enqueue(dest *destination, a *attempt) {
	dest.pending[a.req.Tag] = a
	dest.queue = append(dest.queue, a)
	dest.expect(a.at)
	r.rouse(dest)
}

func (r *Router) rouse(dest *destination) {
	if !dest.open {
		dest.open = true
		go r.run(dest, dest.addr)
	}
	if dest.gathering && !dest.ripe() {
		return
	}
	select {
	case dest.wake <- struct{}{}:
	default:
	}
}

// run carries dest's requests until its stream breaks, and then retries them.
func (r *Router) run(dest *destination, addr string) {
	err := r.carry(dest, addr)
	r.mu.Lock()
	defer r.unlock()
	now := monotonic()
	dest.breakOff(now)
	why, refusal := fault{code: api.Code_CODE_UNAVAILABLE, message: err.Error(), node: dest.node}, rpc.Refusal(err)
	if refusal != nil {
		why.code, why.message = refusal.Code, refusal.Message
	}
	broken := dest.pending
	dest.pending, dest.queue, dest.open = map[uint64]*attempt{}, nil, false
	for _, a := range broken {
		c, awaited := a.call, a.call.current == a
		a.sent = a.sent && refusal == nil // A stream that was refused was never read.
		a.abandon()
		if awaited {
			c.fault = why
			c.noteTried(dest.node)
			r.retry(c, now)
		}
	}
}

func (r *Router) carry(dest *destination, addr string) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	stream, err := r.open(ctx, dest.node, addr)
	if err != nil {
		return err
	}
	received := make(chan error, 1)
	go func() {
		received <- r.receive(dest, stream)
		cancel()
	}()
	r.transmit(ctx, dest, stream)
	cancel()
	return <-received
}

func (r *Router) open(ctx context.Context, node ranges.NodeID, addr string) (Stream, error) {
	if node == r.cfg.Node {
		// A session and not a plain call, so that a request can leave this
		// node's stalled disk as it would any other.
		return session.New(ctx, session.Config{Store: r.cfg.Store, Budget: new(session.Budget)}), nil
	}
	return r.cfg.Open(ctx, node, addr)
}

// transmit returns when the stream fails. Recv gives the reason.
func (r *Router) transmit(ctx context.Context, dest *destination, stream Stream) {
	var lastFrame clock.Mono
	for {
		select {
		case <-dest.wake:
		case <-ctx.Done():
			return
		}
		if dest.node != r.cfg.Node {
			r.gather(dest, lastFrame)
		}
		requests, probe := r.drain(dest)
		for len(requests) > 0 || probe {
			n := frameLength(requests)
			if stream.Send(&api.Requests{Requests: requests[:n]}) != nil {
				return
			}
			requests, probe, lastFrame = requests[n:], false, monotonic()
		}
	}
}

// gather gives other requests a chance to join the next frame.
func (r *Router) gather(dest *destination, lastFrame clock.Mono) {
	runtime.Gosched()
	gap := frameGap
	if r.cfg.Node != 0 {
		gap = nodeFrameGap
	}
	wait := lastFrame.Add(gap).Sub(monotonic())
	if wait <= 0 {
		return
	}
	r.mu.Lock()
	gathering := !dest.ripe()
	dest.gathering = gathering
	if gathering {
		select {
		case <-dest.wake: // for requests that are already queued
		default:
		}
	}
	r.mu.Unlock()
	if gathering {
		select {
		case <-dest.wake:
		case <-time.After(wait):
		}
	}
}

// ripe reports whether waiting would add nothing to the next frame. When no
// answers are awaited, callers who send only after an answer are all queued.
func (dest *destination) ripe() bool {
	return len(dest.queue) == 0 || len(dest.queue) >= worthwhile || len(dest.pending) <= len(dest.queue)
}

func (r *Router) drain(dest *destination) (requests []*api.Request, probe bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	requests = make([]*api.Request, 0, len(dest.queue))
	for _, a := range dest.queue {
		if !dest.settled(a) {
			a.sent = true
			requests = append(requests, &a.req)
		}
	}
	clear(dest.queue)
	// A node that never got the requests owes nothing, unless it is asked.
	probe = dest.probe || len(dest.queue) > 0
	dest.queue, dest.probe, dest.gathering = dest.queue[:0], false, false
	return requests, probe
}

// frameLength returns how many of requests go in the next frame.
func frameLength(requests []*api.Request) int {
	size := 0
	for i, req := range requests {
		size += req.SizeVT()
		if size > frameBytes && i > 0 {
			return i
		}
	}
	return len(requests)
}

func (r *Router) receive(dest *destination, stream Stream) error {
	for {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		r.deliver(dest, frame)
	}
}

func (r *Router) deliver(dest *destination, frame *api.Responses) {
	r.mu.Lock()
	defer r.unlock()
	now := monotonic()
	if !frame.Stalled {
		r.ids.observe(frame.UnixMilli, now)
		dest.hear(now)
	}
	for _, resp := range frame.Responses {
		if a := dest.pending[resp.Tag]; a != nil {
			r.answered(a, resp, now)
		}
	}
	if dest.gathering {
		r.rouse(dest)
	}
	if !frame.Stalled && len(dest.pending) > 0 {
		dest.expect(now)
	}
}
