package session

import (
	"context"
	"io"
	"runtime"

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
	// sending is the cost of the frame that the reader has taken and not come back from.
	// Only the reader uses it.
	sending int
	ready   chan struct{} // wakes Recv
	room    chan struct{} // wakes Send
}

type reply struct {
	resp *api.Response
	// cost is what the session's client has been charged for it.
	cost int
}

// nextFrame takes one frame's responses.
func (r *replies) nextFrame() []*api.Response {
	if r.queue.len() >= crowdedResponses {
		signal(r.room)
	}
	responses := make([]*api.Response, 0, r.queue.len())
	for r.queue.len() > 0 && (r.sending == 0 || r.sending+r.queue.first().cost <= frameBytes) {
		next := r.queue.pop()
		responses = append(responses, next.resp)
		r.sending += next.cost
	}
	return responses
}

// respond queues the response to req, which has the given encoded size.
func (s *Session) respond(req *api.Request, resp *api.Response, size int) {
	if !s.ended {
		resp.Tag = req.Tag
		s.replies.queue.push(reply{resp, admission.ResponseCost(size)})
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
	s.client.Release(s.replies.sending)
	s.replies.sending = 0
	for {
		frame, err := s.take(s.cfg.Store.Working())
		if err != nil {
			return nil, err
		}
		if frame != nil {
			frame.UnixMilli = s.cfg.Store.Now().UnixMilli()
			return frame, nil
		}
		if err := s.await(s.replies.ready); err != nil {
			return nil, err
		}
		runtime.Gosched() // whoever woke us may be part way through a burst
	}
}

// take returns nil if there is nothing to send.
func (s *Session) take(working bool) (*api.Responses, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if due := s.beats.take(); !due && s.replies.queue.len() == 0 {
		if s.lastSent && s.requests == 0 {
			return nil, io.EOF
		}
		return nil, nil
	}
	s.beats.lastFrame = monotonic()
	frame := &api.Responses{Stalled: !working, Responses: s.replies.nextFrame(), Clock: s.sample}
	s.sample = nil
	return frame, nil
}
