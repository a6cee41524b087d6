package feedserver

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/rules/feed"
)

// maxStarting bounds the feeds of one audience that have had no mark. The rest wait, so the watches
// of a range that is down take little from those of other ranges.
const maxStarting = 64

// audience is all the watches of one range, or of one span that crosses ranges. Every feed reads the
// whole history of its sources, so thousands of watches cannot have one each.
type audience struct {
	span  keys.Span
	place *quota.Claim
	// starting has a value for each feed that counts against maxStarting.
	starting chan struct{}
	// members is guarded by Server.mu.
	members int

	mu sync.Mutex
	// shared is nil until a watch wants it. stop ends it, and waits for that.
	shared *sharedFeed
	stop   func()
}

type audienceKey struct{ start, end string }

func keyOf(span keys.Span) audienceKey { return audienceKey{string(span.Start), string(span.End)} }

// Watch is Run for etcd's watches, which may be thousands. A request that sets InOrder must have a
// cursor and set nothing else but its span. Its changes have no TransactionId or BeforeStart.
func (s *Server) Watch(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
	if err := s.admit(ctx, req); err != nil {
		return err
	}
	filter, _, err := feed.Check(req)
	if err != nil {
		return follow.Status(err)
	}
	w := &watch{Server: s, caller: quota.CallerOf(ctx), deliver: s.checking(ctx, req, deliver)}
	place, err := s.cfg.Budget.watches.Try(w.caller, 1)
	if err != nil {
		return err
	}
	defer place.Release()
	if private, err := s.cfg.Budget.private.Try(w.caller, 1); err == nil {
		defer private.Release()
		return s.gather(ctx, w.caller, req, w.deliver)
	}
	if w.audience, err = s.enter(w.caller, s.rangeAround(ctx, filter.Span)); err != nil {
		return err
	}
	defer s.leave(w.audience)
	if !req.InOrder {
		return w.followAlone(ctx, req, w.deliver)
	}
	w.position = position{span: filter.Span, ahead: map[string]int64{}}
	if w.position.cursor, err = feed.ParseCursor(req.Cursor); err != nil {
		return follow.Status(err)
	}
	return w.run(ctx)
}

// rangeAround returns the span of the range that has all of span, or else span. It may be out of date.
func (s *Server) rangeAround(ctx context.Context, span keys.Span) keys.Span {
	// Without a route, only watches of the same span share a feed.
	answer, _ := s.cfg.Cluster.Locate(ctx, &api.LocateRequest{Key: span.Start, End: keys.Next(span.Start), Cached: true, Limit: 1})
	if page, _ := routes.Decode(answer.GetRoutes()); len(page.Routes) == 1 {
		if whole := (keys.Span{Start: page.Routes[0].Start, End: page.End}); whole.Covers(span) {
			return whole
		}
	}
	return span
}

// enter counts a member of span's audience, until leave. A new audience is at the caller's expense.
func (s *Server) enter(caller quota.Caller, span keys.Span) (*audience, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.audiences[keyOf(span)]
	if a == nil {
		place, err := s.cfg.Budget.shared.Try(caller, 1)
		if err != nil {
			return nil, err
		}
		a = &audience{span: span, place: place, starting: make(chan struct{}, maxStarting), stop: func() {}}
		s.audiences[keyOf(span)] = a
	}
	a.members++
	return a, nil
}

func (s *Server) leave(a *audience) {
	s.mu.Lock()
	a.members--
	last := a.members == 0
	if last {
		delete(s.audiences, keyOf(a.span))
	}
	s.mu.Unlock()
	if last {
		a.stop()
		a.place.Release()
	}
}

// watch is one call of Watch.
type watch struct {
	*Server
	caller   quota.Caller
	deliver  func(*api.FeedResponse) error
	audience *audience
	position position
}

// errCaughtUp ends a watch's own feed once it can read the shared one.
var errCaughtUp = errors.New("caught up")

// run reads the shared feed whenever that has what the watch needs next, and otherwise a feed of its own.
func (w *watch) run(ctx context.Context) error {
	for {
		if err := w.followShared(ctx); err != nil {
			return err
		}
		if err := w.catchUp(ctx); !errors.Is(err, errCaughtUp) {
			return err
		}
	}
}

// followShared returns nil once the shared feed is of no more use.
func (w *watch) followShared(ctx context.Context) (err error) {
	shared := w.sharedFeed()
	for number, ok := shared.join(w.position.cursor); ok && err == nil; number++ {
		resp := shared.read(ctx, number)
		if resp == nil {
			break
		}
		if resp = w.position.take(resp); resp != nil {
			err = w.deliverShared(ctx, resp)
		}
	}
	return err
}

// deliverShared counts a large response, since a slow consumer keeps it after the shared feed has let it go.
func (w *watch) deliverShared(ctx context.Context, resp *api.FeedResponse) error {
	if size := resp.SizeVT(); size > follow.AnnouncedBytes {
		release, err := w.cfg.Budget.gather(ctx, w.caller, size)
		if err != nil {
			return err
		}
		defer release()
	}
	return w.deliver(resp)
}

func (w *watch) catchUp(ctx context.Context) error {
	at := &w.position
	req := &api.FeedRequest{Start: at.span.Start, End: at.span.End, Cursor: at.cursor.String(), InOrder: true, MaxLagMillis: uint32(feed.MinLag.Milliseconds())}
	return w.followAlone(ctx, req, func(resp *api.FeedResponse) error {
		if resp = at.take(resp); resp == nil {
			return nil
		}
		if err := w.deliver(resp); err != nil || resp.Mark == nil {
			return err
		}
		if _, ok := w.sharedFeed().join(at.cursor); ok {
			return errCaughtUp
		}
		return nil
	})
}

// followAlone runs a feed for this watch only, once it is its turn.
func (w *watch) followAlone(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
	select {
	case w.audience.starting <- struct{}{}:
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
	started := sync.OnceFunc(func() { <-w.audience.starting })
	defer started()
	place, err := w.cfg.Budget.unshared.Await(ctx, w.caller, 1)
	if err != nil {
		return err
	}
	defer place.Release()
	return w.gather(ctx, w.caller, req, func(resp *api.FeedResponse) error {
		if resp.Mark != nil || len(resp.Changes) > 0 {
			started() // A slow consumer must not keep its turn.
		}
		return deliver(resp)
	})
}

// sharedFeed returns the audience's feed, and starts it at this watch's expense if it is not running.
// It has no caller's rights, since each watch gets only its own span.
func (w *watch) sharedFeed() *sharedFeed {
	a, server, caller := w.audience, w.Server, w.caller
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.shared != nil && !a.shared.hasEnded() {
		return a.shared
	}
	a.stop()
	shared := newSharedFeed(server.cfg.Budget.kept.Open(caller))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		defer shared.end()
		_ = server.gather(ctx, caller, &api.FeedRequest{Start: a.span.Start, End: a.span.End, InOrder: true}, func(resp *api.FeedResponse) error {
			shared.add(resp)
			return nil
		}) // A watch that the error concerns gets it from its own feed.
	})
	a.shared, a.stop = shared, func() { cancel(); running.Wait() }
	return shared
}
