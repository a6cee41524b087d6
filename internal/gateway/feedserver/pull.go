package feedserver

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/store/changes"
)

const (
	// gather is the least time between the steps of a session that is keeping up. A busy node
	// would otherwise wake it, and send a response, for every write.
	gather = 15 * time.Millisecond
	// maxRest keeps a session on a busy node from pausing for so long that its caller gives it up.
	maxRest = 300 * time.Millisecond
	// A response of over announcedBytes is announced, so that its caller does not take a slow link for silence.
	announcedBytes = 32 << 10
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
}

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
		return sessionStatus(err)
	}
	defer p.session.Close()

	ctx, stop := context.WithCancelCause(stream.Context())
	defer stop(nil)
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
	if err := p.session.Subscribe(req); err != nil {
		return sessionStatus(err)
	}
	return nil
}

// turn takes one step of the session, and waits until the next is due.
func (p *pull) turn(ctx context.Context) error {
	if p.credit <= 0 {
		return p.wait(ctx, nil, nil)
	}
	pacer := p.server.cfg.Admission.NewPacer()
	resp, caughtUp, err := p.session.Step()
	if err != nil {
		return sessionStatus(err)
	}
	resting, stopResting := context.WithTimeout(ctx, maxRest)
	_ = pacer.Yield(resting) // The waits below notice the end of the call.
	stopResting()
	if err := p.send(resp); err != nil {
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

func (p *pull) send(resp *api.PullResponse) error {
	if resp == nil {
		return nil
	}
	// A feed can outlast its caller's certificate.
	if err := p.server.admit(p.stream.Context(), p.feed); err != nil {
		return err
	}
	size := resp.SizeVT()
	if p.credit -= int64(size); size > announcedBytes {
		if err := p.stream.Send(&api.PullResponse{NextBytes: uint32(size)}); err != nil {
			return err
		}
	}
	return p.stream.Send(resp)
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

func sessionStatus(err error) error {
	if errors.Is(err, changes.ErrTooManyFeeds) {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	return follow.Status(err)
}
