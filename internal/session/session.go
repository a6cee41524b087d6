// Package session runs one stream of requests against a store. It is what lies
// behind KV.Stream, and also how a node's router reaches its own store.
//
// Every request gets one response. A slow read does not hold up the others, the
// store never waits for the stream's reader, and memory is bounded whatever the
// reader does. While responses are owed and the store is working, frames come
// at least every 100 ms.
package session

import (
	"context"
	"runtime"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
)

// maxQueueWait is how far behind the workers may be before new requests are
// refused. Counts alone cannot tell a backlog from requests that are parked.
const maxQueueWait = 200 * time.Millisecond

// Store is the part of a node's store that serves requests.
type Store interface {
	// Submit calls done exactly once. It may wait on the disk.
	Submit(req *api.Request, done func(*api.Response))
	Working() bool
	Now() clock.Wall
}

// Config connects a Session to its node.
type Config struct {
	Store Store
	// Budget may be shared with other sessions.
	Budget *Budget
	// Forward, if set, takes over a request that asks to be forwarded, once the
	// store has named another holder. It calls done exactly once.
	Forward func(ctx context.Context, req *api.Request, redirect *api.Error, done func(*api.Response))
}

// Session takes frames from one goroutine and gives frames to one goroutine.
type Session struct {
	cfg Config
	ctx context.Context

	mu       sync.Mutex // never held across a call to the store
	requests int        // taken and not answered
	bytes    int        // their size
	lastSent bool       // CloseSend has been called
	crew     crew
	replies  replies
	beats    beats
}

// job is a request that has been taken.
type job struct {
	req    *api.Request
	size   int
	queued clock.Mono
	// redirect is the store's answer, when what is left is to forward.
	redirect *api.Error
}

// New starts a session, which ends when ctx does.
func New(ctx context.Context, cfg Config) *Session {
	s := &Session{cfg: cfg, ctx: ctx}
	s.crew.wake.L, s.crew.busyWorkers = &s.mu, max(2, runtime.GOMAXPROCS(0)/2)
	s.replies = replies{budget: cfg.Budget, ready: make(chan struct{}, 1), room: make(chan struct{}, 1)}
	s.beats.greet = true
	context.AfterFunc(ctx, s.dismiss)
	return s
}

// Send takes a frame of requests. It waits only while so many responses are
// unread that even a refusal has no room.
func (s *Session) Send(frame *api.Requests) error {
	now := monotonic()
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(frame.Requests) == 0 {
		s.beats.due = true
		signal(s.replies.ready)
	}
	for _, req := range frame.Requests {
		if err := s.awaitRoom(); err != nil {
			return err
		}
		j := job{req: req, size: req.SizeVT(), queued: now}
		if limit := s.reserve(j); limit == "" {
			s.crew.queue.push(j)
		} else {
			s.respond(req, s.cfg.Budget.Overloaded(limit), 0)
		}
	}
	s.startWork()
	s.startBeats()
	return nil
}

// CloseSend makes Recv return io.EOF after the last response.
func (s *Session) CloseSend() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastSent = true
	signal(s.replies.ready)
}

// reserve counts j as in flight, or else names the limit that leaves no room for it.
func (s *Session) reserve(j job) (limit string) {
	switch {
	case s.crew.queue.len() > 0 && j.queued.Sub(s.crew.queue.first().queued) > maxQueueWait:
		return backlogLimit
	case s.requests >= streamRequests || s.bytes+j.size > streamBytes:
		return streamLimit
	case !s.cfg.Budget.Take(j.size):
		return NodeLimit
	}
	s.requests++
	s.bytes += j.size
	return ""
}

// run is called by a worker, without the lock.
func (s *Session) run(j job) {
	if j.redirect != nil {
		s.cfg.Forward(s.ctx, j.req, j.redirect, func(resp *api.Response) { s.answer(j, resp) })
		return
	}
	s.cfg.Store.Submit(j.req, func(resp *api.Response) {
		if j.req.Forward && s.cfg.Forward != nil && resp.Error.GetCode() == api.Code_CODE_NOT_HOLDER {
			// This may be the store's loop, which must not wait for the router.
			s.requeue(job{req: j.req, size: j.size, queued: monotonic(), redirect: resp.Error})
			return
		}
		s.answer(j, resp)
	})
}

func (s *Session) requeue(j job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.crew.queue.push(j)
	s.startWork()
}

func (s *Session) answer(j job, resp *api.Response) {
	size := resp.SizeVT()
	s.cfg.Budget.Return(j.size)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests--
	s.bytes -= j.size
	s.respond(j.req, resp, size)
}

func monotonic() clock.Mono { return clock.System{}.Now().Mono }

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
