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

	// On a crowded node these limits apply instead. They leave room for small
	// results, so streams that are not read cannot stop all the others.
	crowdedBytes     = 64 << 10
	crowdedResponses = 256

	// replyOverhead is the memory of a response beyond its encoding.
	replyOverhead = 128
)

// outbox holds responses until Recv takes them.
type outbox struct {
	queue fifo[reply]
	bytes int
	// charged is this stream's part of Budget.unread: the queue, and sending, which
	// is the frame that the reader has taken and not come back from.
	charged, sending int
	ready            chan struct{} // wakes Recv
	room             chan struct{} // wakes Send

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

// unreadLimit names the limit that leaves no room for a result of the given
// size. It is empty if there is room.
func (s *Session) unreadLimit(size int) string {
	switch {
	case s.outbox.bytes >= unreadBytes:
		return streamUnreadLimit
	case s.outbox.bytes+size > crowdedBytes && s.cfg.Budget.crowded():
		return nodeUnreadLimit
	}
	return ""
}

// charge counts unread bytes against the node, or once the session has ended,
// gives them all back.
func (s *Session) charge(bytes int) {
	if s.ended {
		bytes = -s.outbox.charged
	}
	if bytes != 0 {
		s.outbox.charged += bytes
		s.cfg.Budget.unread.Add(int64(bytes))
	}
}

func (s *Session) post(req *api.Request, resp *api.Response, size int) {
	o := &s.outbox
	if limit := s.unreadLimit(size); limit != "" && size > smallResult {
		resp, size = s.cfg.Budget.Overloaded(limit), 0
		if req.Id != nil {
			resp = Refusal(api.Code_CODE_OUTCOME_UNKNOWN, "the result was dropped at the limit of "+limit+": retry with the same ID")
		}
	}
	resp.Tag = req.Tag
	o.queue.push(reply{resp, size})
	o.bytes += size
	s.charge(size + replyOverhead)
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
	for q := &s.outbox.queue; q.len() >= unreadResponses || (q.len() >= crowdedResponses && s.cfg.Budget.crowded()); {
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
	s.charge(-o.sending)
	o.sending = 0
	due := o.greet || (o.beatDue && working)
	o.greet, o.beatDue = false, false
	if o.queue.len() == 0 && !due {
		if s.lastSent && s.requests == 0 {
			return nil, io.EOF
		}
		return nil, nil
	}
	if o.queue.len() >= crowdedResponses {
		signal(o.room)
	}
	frame := &api.Responses{Stalled: !working, Responses: make([]*api.Response, 0, o.queue.len())}
	for size := 0; o.queue.len() > 0 && (size == 0 || size+o.queue.first().size <= frameBytes); {
		next := o.queue.pop()
		frame.Responses = append(frame.Responses, next.resp)
		size += next.size + replyOverhead // A refusal's size is given as zero.
		o.bytes -= next.size
		o.sending += next.size + replyOverhead
	}
	o.lastFrame = monotonic()
	return frame, nil
}
