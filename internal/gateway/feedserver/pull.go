package feedserver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/store/changes"
)

const (
	// gather is the least time between the steps of a session that is keeping up. A busy node
	// would otherwise wake it, and send a response, for every write.
	gather = 15 * time.Millisecond
	// maxRest keeps a session on a busy node from pausing for so long that its caller gives it up.
	maxRest = 300 * time.Millisecond
	// maxResponse is the most that one step can have to send.
	maxResponse = 9 << 20
	// A session that waits for memory shows every keepaliveEvery that it is alive.
	keepaliveEvery = 400 * time.Millisecond
)

// pull is one call of Pull.
type pull struct {
	server   *Server
	stream   api.Feed_PullServer
	feed     *api.FeedRequest
	session  *changes.Session
	requests chan *api.PullRequest
	// credit is how many more bytes the caller has room for. One response may take it below zero.
	credit int64
	// returned is the credit that has been given up since the last response.
	returned int64
	// asks means that the caller is a node which asks for each offered response once it has room
	// for it. unasked counts those that it has yet to ask for.
	asks    bool
	unasked int

	caller quota.Caller
	// memory is the session's.
	memory *quota.Claim
	stop   context.CancelCauseFunc
}

var errUnasked = status.Error(codes.Unavailable, "the node needed the memory of a response that the feed was not ready for")

// Pull implements api.FeedServer.
func (s *Server) Pull(stream api.Feed_PullServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if first.Feed == nil {
		return status.Error(codes.InvalidArgument, "the first request must say which feed it is for")
	}
	if err := s.admit(stream.Context(), first.Feed); err != nil {
		return err
	}
	if to := metadata.ValueFromIncomingContext(stream.Context(), follow.RelayHeader); len(to) > 0 {
		return s.relay(stream, first, to[0])
	}
	p := &pull{server: s, stream: stream, feed: first.Feed, requests: make(chan *api.PullRequest)}
	if p.session, err = s.cfg.Changes.NewSession(first.Feed); err != nil {
		return follow.Status(err)
	}
	defer p.session.Close()
	p.caller, p.asks = s.puller(stream.Context())
	p.memory = s.cfg.Budget.sessions.Open(p.caller)
	defer p.memory.Release()

	ctx, stop := context.WithCancelCause(stream.Context())
	defer stop(nil)
	p.stop = stop
	go func() { stop(p.receive(ctx)) }()
	for err = p.take(first); err == nil; {
		err = p.turn(ctx)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (p *pull) receive(ctx context.Context) error {
	for {
		req, err := p.stream.Recv()
		if err != nil {
			return err
		}
		select {
		case p.requests <- req:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (p *pull) take(req *api.PullRequest) error {
	p.credit += int64(req.Credit)
	if most := int64(req.MaxCredit); most > 0 && p.credit > most {
		p.credit, p.returned = most, p.returned+p.credit-most
	}
	if follow.IsAsking(req) {
		p.unasked--
	}
	if err := p.session.Subscribe(req); err != nil {
		return follow.Status(err)
	}
	return p.memory.Resize(p.session.Memory())
}

// turn takes one step of the session, and waits until the next is due.
func (p *pull) turn(ctx context.Context) error {
	if p.credit <= 0 {
		return p.wait(ctx, nil, nil)
	}
	caughtUp, err := p.step(ctx)
	if err != nil {
		return err
	}
	if !caughtUp {
		return p.pause(ctx, 0)
	}
	if err := p.pause(ctx, gather); err != nil {
		return err
	}
	return p.wait(ctx, p.session.Appended(), time.After(p.session.Idle()))
}

// step reads on in the history, and sends what it finds.
func (p *pull) step(ctx context.Context) (caughtUp bool, _ error) {
	room, err := p.awaitRoom(ctx)
	if err != nil {
		return false, err
	}
	defer room.Release()
	pacer := p.server.cfg.Admission.NewPacer()
	resp, caughtUp, err := p.session.Step()
	if err != nil {
		return false, follow.Status(err)
	}
	if resp != nil {
		resp.ReturnedCredit, p.returned = uint32(p.returned), 0
	}
	size := resp.SizeVT()
	if err := cmp.Or(room.Resize(min(size, maxResponse)), p.memory.Resize(p.session.Memory())); err != nil {
		return false, err
	}
	resting, stopResting := context.WithTimeout(ctx, maxRest)
	_ = pacer.Yield(resting) // The waits that follow notice the end of the call.
	stopResting()
	if resp == nil {
		return caughtUp, nil
	}
	if err := p.announce(ctx, size); err != nil {
		return false, err
	}
	// A feed can outlast its caller's certificate.
	if err := p.server.admit(p.stream.Context(), p.feed); err != nil {
		return false, err
	}
	p.credit -= int64(size)
	return caughtUp, p.stream.Send(resp)
}

// awaitRoom claims the memory for a step, whose size is known only afterwards.
func (p *pull) awaitRoom(ctx context.Context) (*quota.Claim, error) {
	read := p.server.cfg.Budget.read
	if room, err := read.Try(p.caller, maxResponse); err == nil {
		return room, nil
	}
	var keepalives sync.WaitGroup
	defer keepalives.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keepalives.Go(func() {
		for {
			select {
			case <-time.After(keepaliveEvery):
				_ = p.stream.Send(&api.PullResponse{NextBytes: 1}) // A stream that fails ends ctx.
			case <-ctx.Done():
				return
			}
		}
	})
	return read.Await(ctx, p.caller, maxResponse)
}

// announce precedes a response.
func (p *pull) announce(ctx context.Context, size int) error {
	if size <= follow.AnnouncedBytes {
		return nil
	}
	if p.asks && p.credit < int64(size) {
		if err := p.offer(ctx, size); err != nil {
			return err
		}
	}
	return p.stream.Send(&api.PullResponse{NextBytes: uint32(size)})
}

// offer waits until the caller asks for a large response, or gives credit for it.
func (p *pull) offer(ctx context.Context, size int) error {
	err := p.stream.Send(&api.PullResponse{NextBytes: uint32(size), Offered: true})
	defer p.server.cfg.Budget.gatherers.Await(quota.Link{Moved: func() int64 { return 0 }, Cut: func() { p.stop(errUnasked) }})()
	for p.unasked++; err == nil && p.unasked > 0 && p.credit < int64(size); {
		err = p.wait(ctx, nil, nil)
	}
	return err
}

// pause takes the requests that come in the given time.
func (p *pull) pause(ctx context.Context, d time.Duration) error {
	for over := time.After(d); ; {
		select {
		case req := <-p.requests:
			if err := p.take(req); err != nil {
				return err
			}
		case <-over:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// wait returns after a request, or when one of the channels is ready.
func (p *pull) wait(ctx context.Context, appended <-chan struct{}, due <-chan time.Time) error {
	select {
	case req := <-p.requests:
		return p.take(req)
	case <-appended:
	case <-due:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
