package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// A call is given up after silence with no response, which is five missed surveys.
	silence = time.Second
	// slowestLink, in bytes a second, sets the time that is allowed for a large response.
	slowestLink = 64 << 10
	// A response of over AnnouncedBytes is announced, so that a slow link is not taken for silence.
	AnnouncedBytes = 32 << 10
)

// IsAsking reports whether req is the empty request by which a node says that it has room for an offered response.
func IsAsking(req *api.PullRequest) bool { return req.SizeVT() == 0 }

// noRoomError is a failure of Cluster.Reserve.
type noRoomError struct{ error }

// event is a call's next response, or the error that has ended it.
type event struct {
	node     ranges.NodeID
	response *api.PullResponse
	err      error
	// release must follow the delivery of a response.
	release func()
}

// call is one Pull call. Requests queue here, so that the feed never waits for a node.
type call struct {
	// entry is the node at addr, which passes the call on unless it is node.
	node, entry ranges.NodeID
	addr        string
	// firstCredit is the size at which its window starts.
	firstCredit int
	// These are the feed's.
	patience  *patience
	turns     turns
	delivered *atomic.Int64

	mu     sync.Mutex
	queue  []*api.PullRequest
	queued chan struct{}
}

// startCall returns a call whose last event is an error, unless ctx ends first.
func (f *follower) startCall(ctx context.Context, node ranges.NodeID) *call {
	entry := f.detours.entry(node)
	c := &call{node: node, entry: entry, addr: f.addrs[entry], patience: f.patience, turns: f.turns, delivered: &f.delivered, queued: make(chan struct{}, 1)}
	c.firstCredit = min(max(f.BufferBytes/max(len(f.addrs), 1), minWindow), maxWindow)
	report := func(ctx context.Context, e event) (taken bool) {
		select {
		case f.events <- e:
			return true
		case <-ctx.Done():
			return false
		}
	}
	failed := func(err error) { report(ctx, event{node: node, err: err}) }
	f.work.Go(func() {
		if err := c.run(ctx, f.Cluster, report, func() { f.work.Go(func() { failed(errLate) }) }); !errors.Is(err, errLate) {
			failed(err)
		}
	})
	return c
}

func (c *call) send(req *api.PullRequest) {
	if req.Feed != nil {
		req.Credit = uint32(c.firstCredit)
	}
	c.mu.Lock()
	c.queue = append(c.queue, req)
	c.mu.Unlock()
	select {
	case c.queued <- struct{}{}:
	default:
	}
}

// run returns errLate if it has called late, after which it reports nothing.
func (c *call) run(ctx context.Context, cluster Cluster, report func(context.Context, event) bool, late func()) error {
	if c.addr == "" {
		return fmt.Errorf("the address of node %d is not known yet", c.entry)
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opening := c.patience.open(c.node, late, cancel)
	var resp *api.PullResponse
	stream, err := c.open(ctx, cluster)
	if err == nil {
		sending.Go(func() { c.keepSending(ctx, stream) })
		resp, err = stream.Recv()
	}
	if opening.end(err == nil) {
		return errLate
	}
	if err != nil {
		return err
	}
	watchdog := time.AfterFunc(silence, cancel)
	defer watchdog.Stop()

	var claim Claim
	if cluster.OpenWindow != nil {
		claim = cluster.OpenWindow(c.delivered.Load, cancel)
		defer claim.Release()
	}
	window := newWindow(c.firstCredit, claim, c.delivered)
	// room is for the response that comes next.
	room := noReservation
	defer func() { room.release() }()
	for offered := false; err == nil; resp, err = stream.Recv() {
		watchdog.Stop() // A slow consumer is not the node's fault.
		switch {
		case resp.NextBytes == 0:
			size := resp.SizeVT() // The feed may change the response.
			if room.arrived(); !report(ctx, event{node: c.node, response: resp, release: room.release}) {
				return ctx.Err()
			}
			room = noReservation
			if req := window.take(size, int(resp.ReturnedCredit)); req != nil {
				c.send(req)
			}
		case resp.NextBytes > AnnouncedBytes && cluster.Reserve != nil && !offered:
			if room, err = c.turns.reserve(ctx, cluster.Reserve, int(resp.NextBytes)); err != nil {
				return cmp.Or[error](ctx.Err(), noRoomError{err})
			}
			if resp.Offered {
				window.starved = true
				c.send(new(api.PullRequest))
			}
		}
		// An offer may have waited long for its turn, so its node must show that it still works.
		if offered = resp.Offered; offered {
			watchdog.Reset(silence)
		} else {
			watchdog.Reset(silence + time.Duration(resp.NextBytes)*time.Second/slowestLink)
		}
	}
	return err
}

// keepSending leaves a broken stream's error for Recv to report.
func (c *call) keepSending(ctx context.Context, stream api.Feed_PullClient) {
	for {
		select {
		case <-c.queued:
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		queue := c.queue
		c.queue = nil
		c.mu.Unlock()
		for _, req := range queue {
			if stream.Send(req) != nil {
				return
			}
		}
	}
}
