package session

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

// Drivable is a stream that can move its frames to and from its session by itself, on a node's driver.
type Drivable interface {
	// Drive is called in place of the stream's Recv. It passes every frame to the session, and
	// returns why it has stopped. Another goroutine must meanwhile send what Session.Recv returns.
	Drive(Ends) error
}

// Ends are what a stream's server does with each frame. Neither function may wait for anything but the stream.
type Ends struct {
	Session *Session
	// Name says who sent a frame's requests, and must come before the session gets them.
	Name func(*api.Requests)
	// Send passes one of the session's frames to the stream.
	Send func(*api.Responses) error
}

// Outlet takes a session's frames on behalf of a caller that serves many sessions from one
// goroutine, and so may wait for none of them.
type Outlet interface {
	// Wake asks for a call to Flush. Any goroutine may call it, and it must not block.
	Wake()
	// Offer sends a frame without waiting, and keeps none of its memory. It reports false if
	// some of its bytes have yet to leave.
	Offer(*api.Responses) (left bool)
	// AwaitLeft returns once those bytes have left, or never will.
	AwaitLeft()
}

// Divert has the session wake out, and not the goroutine in Recv, when it has something to send.
// That goroutine must stay, since it still sends whatever Flush cannot. A nil out ends the diversion.
func (s *Session) Divert(out Outlet) {
	if out != nil {
		s.outlet.Store(&out)
		return
	}
	s.outlet.Store(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepalives.due = s.keepalives.due || s.requests > 0
	signal(s.replies.ready) // The outlet may have been woken for something that it never sent.
	s.startKeepalives()
}

// wake tells whoever sends the session's frames that there is something to send.
func (s *Session) wake() {
	if out := s.outlet.Load(); out != nil {
		(*out).Wake()
	} else {
		signal(s.replies.ready)
	}
}

// Full reports whether Send would wait.
func (s *Session) Full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.full()
}

// Memory holds a request's messages, though not its keys and values.
type Memory interface {
	// Free lets another request have the memory. It is called once the request has succeeded, or
	// admission has refused it. After any other failure, or if it was forwarded, the memory is left to the collector.
	Free()
}

// Memories has the Memory of each of a frame's requests, or nil. It may be shorter than the frame.
type Memories []Memory

func (m Memories) of(request int) Memory {
	if request < len(m) {
		return m[request]
	}
	return nil
}

// Queue is Send for a diverted session. It stops where Send would wait, and returns how many of
// the frame's requests it has taken. It wakes no worker, so the caller must see to it that the
// controller's RunQueued or Start follows, and then Flush.
func (s *Session) Queue(frame *api.Requests, memory Memories) (taken int) {
	s.noteFrame(frame)
	now := s.client.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.requests == 0 {
		// The caller has been owed nothing until now, so its wait for a sign of life starts here.
		s.keepalives.lastFrame = monotonic()
	}
	for ; taken < len(frame.Requests) && !s.full(); taken++ {
		s.accept(frame.Requests[taken], memory.of(taken), now)
	}
	return taken
}

// Flush is Recv for a diverted session. It offers out at most one frame, and returns when it must
// be called again even if out has not been woken, by the system's clock.
func (s *Session) Flush(out Outlet, now clock.Mono) (again clock.Mono) {
	r := &s.replies
	s.mu.Lock()
	again = clock.Never
	if s.requests > 0 {
		if again = s.keepalives.lastFrame.Add(KeepaliveEvery); again <= now || r.queue.len() > 0 {
			again, s.keepalives.due = now.Add(KeepaliveEvery), true
		}
	}
	due := s.keepalives.due || r.queue.len() > 0 || s.client.WindowGrew()
	// Encoding and encrypting more than a frame would hold up the caller's other sessions.
	brief := r.queued <= frameBytes
	s.mu.Unlock()
	if due && (!brief || !s.offer(out)) {
		signal(r.ready)
	}
	return again
}

// offer reports false if it leaves anything for Recv to do.
func (s *Session) offer(out Outlet) bool {
	r := &s.replies
	if !r.reading.TryLock() {
		return false
	}
	defer r.reading.Unlock()
	if r.unsent != nil {
		return false
	}
	frame, err := s.take(s.cfg.Store.Working(), &r.frame)
	if frame == nil {
		return err == nil
	}
	left := out.Offer(frame)
	clear(frame.Responses)
	if left {
		s.release()
	} else {
		r.unsent = out
	}
	return left
}
