package follow

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// A call is given up after silence with no response, which is five missed surveys.
	// The first response must also wait for a connection.
	silence, firstSilence = time.Second, 2 * time.Second
	// slowestLink, in bytes a second, sets the time that is allowed for a large response.
	slowestLink = 64 << 10
	// A call's window is between these. The upper one is gRPC's own.
	minWindow, maxWindow = 128 << 10, 4 << 20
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
	// window is how many bytes the node may send ahead of what has been delivered.
	window int
	turns  turns

	mu     sync.Mutex
	queue  []*api.PullRequest
	queued chan struct{}
}

// startCall returns a call whose last event is an error, unless ctx ends first.
func (f *follower) startCall(ctx context.Context, node ranges.NodeID) *call {
	entry := f.detours.entry(node)
	c := &call{node: node, entry: entry, addr: f.addrs[entry], window: min(max(f.BufferBytes/max(len(f.addrs), 1), minWindow), maxWindow), turns: f.turns, queued: make(chan struct{}, 1)}
	report := func(e event) (taken bool) {
		select {
		case f.events <- e:
			return true
		case <-ctx.Done():
			return false
		}
	}
	f.work.Go(func() { report(event{node: node, err: c.run(ctx, f.Cluster, report)}) })
	return c
}

func (c *call) send(req *api.PullRequest) {
	if req.Feed != nil {
		req.Credit = uint32(c.window)
	}
	c.mu.Lock()
	c.queue = append(c.queue, req)
	c.mu.Unlock()
	select {
	case c.queued <- struct{}{}:
	default:
	}
}

func (c *call) run(ctx context.Context, cluster Cluster, report func(event) bool) error {
	if c.addr == "" {
		return fmt.Errorf("the address of node %d is not known yet", c.entry)
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(firstSilence, cancel)
	defer watchdog.Stop()
	stream, err := c.open(ctx, cluster)
	if err != nil {
		return err
	}
	sending.Go(func() { c.keepSending(ctx, stream) })

	// room is for the response that comes next.
	room := noReservation
	defer func() { room.release() }()
	for consumed, first, offered := 0, true, false; ; first = false {
		resp, err := stream.Recv()
		if err == nil && first {
			err = c.checkSender(stream)
		}
		if err != nil {
			return err
		}
		watchdog.Stop() // A slow consumer is not the node's fault.
		switch {
		case resp.NextBytes == 0:
			consumed += resp.SizeVT()
			if room.arrived(); !report(event{node: c.node, response: resp, release: room.release}) {
				return ctx.Err()
			}
			room = noReservation
		case resp.NextBytes > AnnouncedBytes && cluster.Reserve != nil && !offered:
			if room, err = c.turns.reserve(ctx, cluster.Reserve, int(resp.NextBytes)); err != nil {
				return cmp.Or[error](ctx.Err(), noRoomError{err})
			}
			if resp.Offered {
				c.send(new(api.PullRequest))
			}
		}
		if consumed >= c.window/4 {
			c.send(&api.PullRequest{Credit: uint32(consumed)})
			consumed = 0
		}
		// An offer may have waited long for its turn, so its node must show that it still works.
		if offered = resp.Offered; offered {
			watchdog.Reset(silence)
		} else {
			watchdog.Reset(silence + time.Duration(resp.NextBytes)*time.Second/slowestLink)
		}
	}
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
