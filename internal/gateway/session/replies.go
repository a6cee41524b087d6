package session

import (
	"context"
	"io"
	"runtime"
	"slices"
	"sync"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
)

const (
	frameBytes = 256 << 10

	// With unreadResponses waiting for the reader, Send waits too. On a node that is short
	// of memory it does so from crowdedResponses.
	unreadResponses, crowdedResponses = 32 << 10, 64
)

// replies holds responses until Recv takes them.
type replies struct {
	queue fifo[reply]
	// queued is the sum of the queue's costs.
	queued int
	ready  chan struct{} // wakes Recv
	room   chan struct{} // wakes Send

	// reading keeps the frames of Recv and Flush in order, and guards the rest. Recv's caller
	// holds it from the start, and gives it up only while it waits inside Recv.
	reading sync.Mutex
	// sending is the cost of the frame that has been taken and has yet to leave.
	sending int
	// unsent is the outlet that has that frame, if Flush took it.
	unsent Outlet
	// frame is the memory of each frame that Flush takes.
	frame api.Responses
}

type reply struct {
	resp *api.Response
	// cost is what the session's client has been charged for it.
	cost int
}

// nextFrame takes one frame's responses, and returns them in spare's memory if they fit.
func (r *replies) nextFrame(spare []*api.Response) []*api.Response {
	if r.queue.len() >= crowdedResponses {
		signal(r.room)
	}
	responses := slices.Grow(spare[:0], r.queue.len())
	for r.queue.len() > 0 && (r.sending == 0 || r.sending+r.queue.first().cost <= frameBytes) {
		next := r.queue.pop()
		responses = append(responses, next.resp)
		r.sending, r.queued = r.sending+next.cost, r.queued-next.cost
	}
	return responses
}

// respond queues the response to req, which has the given encoded size.
func (s *Session) respond(req *api.Request, resp *api.Response, size int) {
	if !s.ended {
		resp.Tag = req.Tag
		cost := admission.ResponseCost(size)
		s.replies.queue.push(reply{resp, cost})
		s.replies.queued += cost
	}
}

// full reports whether even a refusal has no room.
func (s *Session) full() bool {
	unread := s.replies.queue.len()
	return unread >= unreadResponses || unread >= crowdedResponses && s.controller.Crowded()
}

// awaitRoom gives up the lock while it waits.
func (s *Session) awaitRoom() error {
	for s.full() {
		signal(s.replies.ready)
		s.mu.Unlock()
		s.client.Start()
		err := s.await(s.replies.room)
		s.mu.Lock()
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) await(c chan struct{}) error {
	select {
	case <-c:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// Recv waits for the next frame. The first comes at once. A frame counts against the
// node's memory until the next call.
func (s *Session) Recv() (*api.Responses, error) {
	r := &s.replies
	for {
		if r.unsent != nil {
			r.unsent.AwaitLeft()
			r.unsent = nil
		}
		s.release()
		if frame, err := s.take(s.cfg.Store.Working(), nil); frame != nil || err != nil {
			return frame, err
		}
		r.reading.Unlock()
		err := s.await(r.ready)
		r.reading.Lock()
		if err != nil {
			return nil, err
		}
		runtime.Gosched() // whoever woke us may be part way through a burst
	}
}

// release frees the memory of the frame that has left.
func (s *Session) release() {
	if r := &s.replies; r.sending > 0 {
		s.client.Release(r.sending)
		r.sending = 0
	}
}

// take returns nil if there is nothing to send. It uses frame's memory, unless that is nil.
func (s *Session) take(working bool, frame *api.Responses) (*api.Responses, error) {
	now := s.cfg.Store.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if due := s.keepalives.take(); !due && s.replies.queue.len() == 0 && !s.client.WindowGrew() {
		if s.lastSent && s.requests == 0 {
			return nil, io.EOF
		}
		return nil, nil
	}
	if frame == nil {
		frame = new(api.Responses)
	}
	s.keepalives.lastFrame = monotonic()
	*frame = api.Responses{Stalled: !working, Responses: s.replies.nextFrame(frame.Responses), Clock: s.sample, UnixMilli: now.UnixMilli()}
	frame.SpareWindow, frame.Parked = s.client.Window()
	frame.TimeoutMillis, frame.Slow = TimeoutMillis(s.timeout()), s.cfg.Slow != nil && s.cfg.Slow()
	s.sample = nil
	return frame, nil
}
