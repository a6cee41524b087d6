package session

import (
	"context"
	"io"
	"runtime"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
)

const (
	beatEvery  = 100 * time.Millisecond
	frameBytes = 256 << 10

	// With unreadBytes waiting for the reader, requests are refused, and results
	// above smallResult are dropped. With unreadResponses, Send waits.
	unreadBytes     = 16 << 20
	smallResult     = 256
	unreadResponses = streamRequests
)

// outbox holds responses until Recv takes them.
type outbox struct {
	queue fifo[reply]
	bytes int
	ready chan struct{} // wakes Recv
	room  chan struct{} // wakes Send

	greet     bool // the first frame has yet to go
	beatDue   bool
	beating   bool // beat is armed
	beat      *time.Timer
	lastFrame clock.Mono
}

type reply struct {
	resp *api.Response
	size int
}

func (o *outbox) full() bool { return o.bytes >= unreadBytes }

func (s *Session) post(req *api.Request, resp *api.Response, size int) {
	o := &s.outbox
	if o.full() && size > smallResult {
		resp, size = Overloaded(), 0
		if req.Id != nil {
			resp = Refusal(api.Code_CODE_OUTCOME_UNKNOWN, "too many responses are unread: retry with the same ID")
		}
	}
	resp.Tag = req.Tag
	o.queue.push(reply{resp, size})
	o.bytes += size
	if !s.crew.watching || o.bytes >= frameBytes {
		s.flush()
	}
}

func (s *Session) flush() {
	if s.outbox.queue.len() > 0 {
		signal(s.outbox.ready)
	}
}

// awaitRoom gives up the lock while it waits.
func (s *Session) awaitRoom() error {
	for s.outbox.queue.len() >= unreadResponses {
		s.startWork()
		s.flush()
		s.mu.Unlock()
		err := s.await(s.outbox.room)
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

func (s *Session) startBeats() {
	if o := &s.outbox; !o.beating && s.requests > 0 {
		o.beating = true
		arm(&o.beat, beatEvery, s.onBeat)
	}
}

func (s *Session) onBeat() {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.outbox
	if o.beating = s.requests > 0 && s.ctx.Err() == nil; !o.beating {
		return
	}
	wait := o.lastFrame.Add(beatEvery).Sub(monotonic())
	if wait <= 0 {
		wait, o.beatDue = beatEvery, true
		signal(o.ready)
	}
	o.beat.Reset(wait)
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
		if err := s.await(s.outbox.ready); err != nil {
			return nil, err
		}
		runtime.Gosched() // whoever woke us may be part way through a burst
	}
}

// take returns nil if there is nothing to send.
func (s *Session) take(working bool) (*api.Responses, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.outbox
	due := o.greet || (o.beatDue && working)
	o.greet, o.beatDue = false, false
	if o.queue.len() == 0 && !due {
		if s.lastSent && s.requests == 0 {
			return nil, io.EOF
		}
		return nil, nil
	}
	if o.queue.len() >= unreadResponses {
		signal(o.room)
	}
	frame := &api.Responses{Stalled: !working, Responses: make([]*api.Response, 0, o.queue.len())}
	for size := 0; o.queue.len() > 0 && (size == 0 || size+o.queue.first().size <= frameBytes); {
		next := o.queue.pop()
		frame.Responses = append(frame.Responses, next.resp)
		size += next.size
		o.bytes -= next.size
	}
	o.lastFrame = monotonic()
	return frame, nil
}
