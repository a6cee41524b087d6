package router

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/rpc"
	"tallybrook.example/leasekeeper/internal/session"
)

const (
	// silence is how long a node may owe a frame. A working one sends its first
	// 100 ms after a request arrives, so this leaves 50 ms at a round trip of 150.
	silence    = 300 * time.Millisecond
	probeEvery = 100 * time.Millisecond

	// While answers are awaited, frames that are not worthwhile go at least
	// frameGap apart. A frame costs both ends a wake-up, which is dearer than
	// many requests.
	frameGap   = time.Millisecond
	worthwhile = 32
	frameBytes = 256 << 10
	// A node's requests come from its busy clients once in a round of this length, and
	// are spread over every other node.
	nodeFrameGap = 2 * time.Millisecond

	// fewLinks are not worth a search for nodes that have left.
	fewLinks = 256
)

// link is the way to one node.
type link struct {
	node         ranges.NodeID
	addr, region string

	pending   map[uint64]*attempt // by tag, sent or not
	queue     []*attempt          // to send; those no longer pending are skipped
	probe     bool                // send a frame even if it is empty
	open      bool                // a goroutine is running the stream
	gathering bool                // that goroutine is waiting for the queue to be ripe
	wake      chan struct{}       // wakes that goroutine
	repeats   credit

	// owed is since when the node has owed a sign that it works, or zero.
	owed clock.Mono
	// suspect holds from lost, when it fell silent or its stream broke, to back.
	suspect             bool
	lost, back          clock.Mono
	probed, readdressed clock.Mono
}

func (r *Router) link(node ranges.NodeID) *link {
	l := r.links[node]
	if l == nil {
		l = &link{node: node, pending: map[uint64]*attempt{}, wake: make(chan struct{}, 1)}
		r.links[node] = l
	}
	return l
}

// forgetDeparted drops the links that have no stream and are in no route. That reads
// every route, so it waits until the links have doubled.
func (r *Router) forgetDeparted() {
	if len(r.links) < max(2*r.linksKept, fewLinks) {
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
	maps.DeleteFunc(r.links, func(node ranges.NodeID, l *link) bool { return !l.open && !named[node] })
	r.linksKept = len(r.links)
}

// heard reports whether l is free of suspicion. If not, it asks for a sign of
// life, so a suspect is probed only while it is wanted and no request waits on it.
func (r *Router) heard(l *link, now clock.Mono) bool {
	if l.suspect && now.Sub(l.probed) >= probeEvery {
		l.probe, l.probed = true, now
		r.rouse(l)
	}
	return !l.suspect
}

func (l *link) checkSilence(now clock.Mono, paused bool) {
	switch {
	case l.owed == 0:
	case paused:
		// Its frames may be waiting in our socket.
		l.owed = max(l.owed, now.Add(ownPause-silence))
	case now.Sub(l.owed) > silence:
		l.lose(now)
	}
	if l.suspect {
		l.queue = slices.DeleteFunc(l.queue, l.settled) // nothing else may be draining it
	}
}

func (l *link) lose(now clock.Mono) {
	if !l.suspect {
		l.suspect, l.lost = true, now
	}
}

func (l *link) settled(a *attempt) bool { return l.pending[a.req.Tag] == nil }

func (r *Router) enqueue(l *link, a *attempt) {
	l.pending[a.req.Tag] = a
	l.queue = append(l.queue, a)
	if l.owed == 0 {
		l.owed = a.at
	}
	r.rouse(l)
}

func (r *Router) rouse(l *link) {
	if !l.open {
		l.open = true
		go r.run(l, l.addr)
	}
	if l.gathering && !l.ripe() {
		return
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// run carries l's requests until its stream breaks, and then retries them.
func (r *Router) run(l *link, addr string) {
	err := r.carry(l, addr)
	r.mu.Lock()
	defer r.unlock()
	now := monotonic()
	l.lose(now)
	why, refusal := fault{code: api.Code_CODE_UNAVAILABLE, message: err.Error(), node: l.node}, rpc.Refusal(err)
	if refusal != nil {
		why.code, why.message = refusal.Code, refusal.Message
	}
	broken := l.pending
	l.pending, l.queue, l.open, l.owed = map[uint64]*attempt{}, nil, false, 0
	for _, a := range broken {
		c, awaited := a.call, a.call.current == a
		a.sent = a.sent && refusal == nil // A stream that was refused was never read.
		a.abandon()
		if awaited {
			c.fault = why
			c.noteTried(l.node)
			r.retry(c, now)
		}
	}
}

func (r *Router) carry(l *link, addr string) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	stream, err := r.open(ctx, l.node, addr)
	if err != nil {
		return err
	}
	received := make(chan error, 1)
	go func() {
		received <- r.receive(l, stream)
		cancel()
	}()
	r.transmit(ctx, l, stream)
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
func (r *Router) transmit(ctx context.Context, l *link, stream Stream) {
	var lastFrame clock.Mono
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		if l.node != r.cfg.Node {
			r.gather(l, lastFrame)
		}
		requests, probe := r.drain(l)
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
func (r *Router) gather(l *link, lastFrame clock.Mono) {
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
	gathering := !l.ripe()
	if l.gathering = gathering; gathering {
		select {
		case <-l.wake: // for requests that are already queued
		default:
		}
	}
	r.mu.Unlock()
	if gathering {
		select {
		case <-l.wake:
		case <-time.After(wait):
		}
	}
}

// ripe reports whether waiting would add nothing to the next frame. When no
// answers are awaited, callers who send only after an answer are all queued.
func (l *link) ripe() bool {
	return len(l.queue) == 0 || len(l.queue) >= worthwhile || len(l.pending) <= len(l.queue)
}

func (r *Router) drain(l *link) (requests []*api.Request, probe bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	requests = make([]*api.Request, 0, len(l.queue))
	for _, a := range l.queue {
		if !l.settled(a) {
			a.sent = true
			requests = append(requests, &a.req)
		}
	}
	clear(l.queue)
	// A node that never got the requests owes nothing, unless it is asked.
	probe = l.probe || len(l.queue) > 0
	l.queue, l.probe, l.gathering = l.queue[:0], false, false
	return requests, probe
}

// frameLength returns how many of requests go in the next frame.
func frameLength(requests []*api.Request) int {
	size := 0
	for i, req := range requests {
		if size += req.SizeVT(); size > frameBytes && i > 0 {
			return i
		}
	}
	return len(requests)
}

func (r *Router) receive(l *link, stream Stream) error {
	for {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		r.deliver(l, frame)
	}
}

func (r *Router) deliver(l *link, frame *api.Responses) {
	r.mu.Lock()
	defer r.unlock()
	now := monotonic()
	if !frame.Stalled {
		r.ids.observe(frame.UnixMilli, now)
		if l.suspect {
			l.suspect, l.back = false, now
		}
	}
	for _, resp := range frame.Responses {
		if a := l.pending[resp.Tag]; a != nil {
			r.answered(a, resp, now)
		}
	}
	if l.gathering {
		r.rouse(l)
	}
	if !frame.Stalled {
		l.owed = 0
		if len(l.pending) > 0 {
			l.owed = now
		}
	}
}
