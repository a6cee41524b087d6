package session

import (
	"context"
	"io"
	"runtime"

	"tallybrook.example/leasekeeper/api"
)

const (
	frameBytes = 256 << 10

	// With unreadBytes waiting for the reader, requests are refused, and results
	// above smallResult are dropped. With unreadResponses, Send waits.
	unreadBytes     = 16 << 20
	smallResult     = 256
	unreadResponses = streamRequests

	// On a crowded node these limits apply instead. They leave room for small
	// results, so streams that are not read cannot stop all the others.
	crowdedBytes     = 64 << 10
	crowdedResponses = 256

	// replyOverhead is the memory of a response beyond its encoding.
	replyOverhead = 128
)

// replies holds responses until Recv takes them.
type replies struct {
	budget *Budget
	queue  fifo[reply]
	bytes  int
	// charged is this stream's part of Budget.unread: the queue, and sending, which
	// is the frame that the reader has taken and not come back from.
	charged, sending int
	ended            bool          // nothing is charged any more
	ready            chan struct{} // wakes Recv
	room             chan struct{} // wakes Send
}

type reply struct {
	resp *api.Response
	size int
}

// limit names the limit that leaves no room for a result of the given size. It is
// empty if there is room.
func (r *replies) limit(size int) string {
	switch {
	case r.bytes >= unreadBytes:
		return streamUnreadLimit
	case r.bytes+size > crowdedBytes && r.budget.crowded():
		return nodeUnreadLimit
	}
	return ""
}

// full reports whether even a refusal has no room.
func (r *replies) full() bool {
	return r.queue.len() >= unreadResponses || (r.queue.len() >= crowdedResponses && r.budget.crowded())
}

// charge counts unread bytes against the node.
func (r *replies) charge(bytes int) {
	if !r.ended && bytes != 0 {
		r.charged += bytes
		r.budget.unread.Add(int64(bytes))
	}
}

// end gives back all that was charged.
func (r *replies) end() {
	r.charge(-r.charged)
	r.ended = true
}

// add queues the response to req, or a refusal if it has no room.
func (r *replies) add(req *api.Request, resp *api.Response, size int) {
	if limit := r.limit(size); limit != "" && size > smallResult {
		resp, size = r.budget.Overloaded(limit), 0
		if req.Id != nil {
			resp = Refusal(api.Code_CODE_OUTCOME_UNKNOWN, "the result was dropped at the limit of "+limit+": retry with the same ID")
		}
	}
	resp.Tag = req.Tag
	r.queue.push(reply{resp, size})
	r.bytes += size
	r.charge(size + replyOverhead)
}

func (r *replies) flush() {
	if r.queue.len() > 0 {
		signal(r.ready)
	}
}

// nextFrame takes one frame's responses. They stay charged until noteSent.
func (r *replies) nextFrame() []*api.Response {
	if r.queue.len() >= crowdedResponses {
		signal(r.room)
	}
	responses := make([]*api.Response, 0, r.queue.len())
	for size := 0; r.queue.len() > 0 && (size == 0 || size+r.queue.first().size <= frameBytes); {
		next := r.queue.pop()
		responses = append(responses, next.resp)
		size += next.size + replyOverhead // A refusal's size is given as zero.
		r.bytes -= next.size
		r.sending += next.size + replyOverhead
	}
	return responses
}

func (r *replies) noteSent() {
	r.charge(-r.sending)
	r.sending = 0
}

// respond queues a response, and wakes Recv unless more are about to follow.
func (s *Session) respond(req *api.Request, resp *api.Response, size int) {
	s.replies.add(req, resp, size)
	if !s.crew.watching || s.replies.bytes >= frameBytes {
		s.replies.flush()
	}
}

// awaitRoom gives up the lock while it waits.
func (s *Session) awaitRoom() error {
	for s.replies.full() {
		s.startWork()
		s.replies.flush()
		s.mu.Unlock()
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

// Recv waits for the next frame. The first comes at once.
func (s *Session) Recv() (*api.Responses, error) {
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
	s.replies.noteSent()
	if due := s.beats.take(working); !due && s.replies.queue.len() == 0 {
		if s.lastSent && s.requests == 0 {
			return nil, io.EOF
		}
		return nil, nil
	}
	s.beats.lastFrame = monotonic()
	return &api.Responses{Stalled: !working, Responses: s.replies.nextFrame()}, nil
}
