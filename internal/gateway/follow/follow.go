// Package follow runs a change feed over the network. The Go client follows a feed with it, and
// so does a node on behalf of other callers. Package feed makes the decisions.
package follow

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/rules/feed"
)

const (
	locateTimeout = 3 * time.Second
	// locateEvery is the least time between two requests for the list of nodes.
	locateEvery = time.Second
	// keepaliveEvery is how long a feed that is connected goes with no mark before it delivers an empty response.
	keepaliveEvery = 2 * time.Second
	// roomTimeout is how long a new feed waits for a node to have room for it.
	roomTimeout = 5 * time.Second
)

// Cluster is how a feed reaches the nodes.
type Cluster struct {
	ID string
	// Locate answers a request for cached routes, and lists every node.
	Locate func(context.Context, *api.LocateRequest) (*api.LocateResponse, error)
	// Pull starts a call, which ends with the context.
	Pull func(ctx context.Context, node ranges.NodeID, addr string) (api.Feed_PullClient, error)
	// BufferBytes is about how much may be on its way from all the nodes together.
	BufferBytes int
	// OpenWindow, if set in place of that, lets each call's window follow its traffic. It returns a claim to nothing yet.
	// delivered rises by the bytes that the feed's consumer takes. end ends the call and releases the claim, and
	// the feed makes the call again once its consumer reads.
	OpenWindow func(delivered func() int64, end func()) Claim
	// Reserve, if set, waits for room for an announced response. Its error ends the feed.
	Reserve ReserveFunc
}

// follower is one feed. Its calls have goroutines of their own, and the rest belongs to Run's.
type follower struct {
	Cluster
	began   time.Time
	request *api.FeedRequest
	tracker *feed.Tracker
	deliver func(*api.FeedResponse) error

	addrs    map[ranges.NodeID]string
	calls    map[ranges.NodeID]*call
	detours  detours
	turns    turns
	patience *patience
	events   chan event
	work     sync.WaitGroup
	// delivered is as in window.
	delivered atomic.Int64
	// refusedBy has the nodes that have refused the caller's certificate since any node last answered.
	refusedBy map[ranges.NodeID]bool
	// nodes brings the answer to a request for the list of nodes. The next may be made at locateAt.
	nodes       chan *api.LocateResponse
	locateAt    clock.Mono
	keepaliveAt clock.Mono
	// giveUpAt ends the wait for room. A feed that has had a mark or a change waits for as long as it takes.
	giveUpAt clock.Mono
}

// Run gives a feed's responses to deliver, which may take as long as it likes. It retries through
// every fault, and returns only the error of ctx, Reserve or deliver, or one of the final statuses of the Feed service.
// Before its first mark it can also end with ResourceExhausted.
func Run(ctx context.Context, cluster Cluster, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
	tracker, err := feed.NewTracker(cluster.ID, req)
	if err != nil {
		return Status(err)
	}
	f := &follower{
		Cluster: cluster, request: req, tracker: tracker, deliver: deliver,
		began: time.Now(), keepaliveAt: clock.Mono(keepaliveEvery), giveUpAt: clock.Mono(roomTimeout),
		detours: detours{failures: map[ranges.NodeID]int{}}, turns: newTurns(), patience: newPatience(),
		calls: map[ranges.NodeID]*call{}, refusedBy: map[ranges.NodeID]bool{}, events: make(chan event), nodes: make(chan *api.LocateResponse),
	}
	defer f.work.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := f.learnRoutes(ctx); err != nil {
		return err
	}
	ticker := time.NewTicker(feed.StepEvery)
	defer ticker.Stop()
	for err == nil {
		if err = f.step(ctx); err != nil {
			break
		}
		select {
		case e := <-f.events:
			err = f.takeEvents(ctx, e)
		case answer := <-f.nodes:
			f.learnNodes(answer)
		case <-ticker.C:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (f *follower) now() clock.Mono { return clock.Mono(time.Since(f.began)) }

func (f *follower) locate(ctx context.Context, span keys.Span) (*api.LocateResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	return f.Locate(ctx, &api.LocateRequest{Key: span.Start, End: span.End, Cached: true, Limit: 1})
}

// learnRoutes waits for the list of nodes, and takes as many of the span's routes as come with it.
func (f *follower) learnRoutes(ctx context.Context) error {
	for rest := (keys.Span{Start: f.request.GetStart(), End: f.request.GetEnd()}); ; {
		answer, err := f.locate(ctx, rest)
		switch {
		case status.Code(err) == codes.PermissionDenied:
			return err
		case err != nil:
			select {
			case <-time.After(locateEvery):
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		f.learnNodes(answer)
		page, _ := routes.Decode(answer.Routes) // The tracker can do without.
		if f.tracker.Learn(page); len(page.End) == 0 || !rest.Contains(page.End) || string(page.End) == string(rest.Start) {
			return nil
		}
		rest.Start = page.End
	}
}

func (f *follower) learnNodes(answer *api.LocateResponse) {
	var nodes []ranges.NodeID
	f.addrs = map[ranges.NodeID]string{}
	for _, node := range answer.Nodes {
		nodes, f.addrs[ranges.NodeID(node.Id)] = append(nodes, ranges.NodeID(node.Id)), node.Addr
	}
	f.tracker.SetNodes(nodes)
}

// refreshNodes follows any trouble, since a node may have moved or left, or some keys may be only on new ones.
func (f *follower) refreshNodes(ctx context.Context) {
	if f.now() < f.locateAt {
		return
	}
	f.locateAt = f.now().Add(locateEvery)
	f.work.Go(func() {
		start := f.request.GetStart()
		if answer, err := f.locate(ctx, keys.Span{Start: start, End: keys.Next(start)}); err == nil {
			select {
			case f.nodes <- answer:
			case <-ctx.Done():
			}
		}
	})
}

func (f *follower) step(ctx context.Context) error {
	sends, mark, err := f.tracker.Step(f.now())
	if err != nil {
		return Status(err)
	}
	for _, send := range sends {
		if f.calls[send.Node] == nil {
			f.calls[send.Node] = f.startCall(ctx, send.Node)
		}
		f.calls[send.Node].send(send.Request)
	}
	if mark == nil && f.now() < f.keepaliveAt {
		return nil
	}
	if mark == nil && !f.tracker.Connected() {
		f.keepaliveAt = f.now().Add(feed.StepEvery)
		f.refreshNodes(ctx)
		return nil
	}
	f.keepaliveAt = f.now().Add(keepaliveEvery)
	if mark != nil {
		f.giveUpAt = clock.Never
	}
	return f.deliver(&api.FeedResponse{Mark: mark})
}

// takeEvents takes e, and about one more from each call that has one waiting.
func (f *follower) takeEvents(ctx context.Context, e event) error {
	for more := len(f.calls); ; more-- {
		if err := f.take(ctx, e); err != nil || more == 0 {
			return err
		}
		select {
		case e = <-f.events:
		default:
			return nil
		}
	}
}

func (f *follower) take(ctx context.Context, e event) error {
	if e.err != nil {
		if err := f.final(e.node, e.err); err != nil {
			return err
		}
		delete(f.calls, e.node)
		f.detours.failed(e.node)
		f.tracker.Fail(e.node, f.now())
		f.refreshNodes(ctx)
		return nil
	}
	defer e.release()
	f.detours.answered(f.calls[e.node])
	clear(f.refusedBy)
	if f.tracker.Receive(e.node, e.response); len(e.response.Changes) == 0 {
		return nil
	}
	f.giveUpAt = clock.Never
	resp := &api.FeedResponse{Changes: make([]*api.Change, len(e.response.Changes))}
	for i, pulled := range e.response.Changes {
		resp.Changes[i] = pulled.Change
	}
	return f.deliver(resp)
}

// final returns the error that ends the feed, if every other node would end a call in the same way.
func (f *follower) final(node ranges.NodeID, err error) error {
	if noRoom, ok := errors.AsType[noRoomError](err); ok {
		return noRoom.error
	}
	switch code := status.Code(err); {
	case code == codes.InvalidArgument, code == codes.PermissionDenied, code == codes.DataLoss:
		return err
	case code == codes.ResourceExhausted && f.now() > f.giveUpAt:
		return err
	case CertificateRefused(err):
		// One node alone may have the wrong authority.
		if f.refusedBy[node] = true; 2*len(f.refusedBy) > len(f.addrs) {
			return status.Errorf(codes.PermissionDenied, "permission denied: most nodes refuse the certificate, which may have expired or been revoked, or be from another authority: %v", err)
		}
	}
	return nil
}
