package sim

import (
	"context"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	serving "tallybrook.example/leasekeeper/internal/gateway/session"
)

// streamSession stands for the server's session.Session.
type streamSession struct {
	// connection is nil until the first frame arrives.
	connection *admission.Client
	caller     uint32
	// owed counts the requests that have no response yet, and forwarded those of them that the server's router has.
	owed, forwarded uint32
	next            *api.Responses
	flushing, armed bool
}

// serve passes a frame's requests to the server's admission controller.
func (s *stream) serve(frame *api.Requests) {
	session, controller := &s.session, s.server.store.Server.Admission()
	if session.connection == nil || len(frame.Requests) == 0 {
		s.flushSoon()
	}
	if session.connection == nil {
		session.connection = controller.NewClient(nil)
	}
	if frame.SampleClock {
		session.next.Clock = s.server.store.Server.SampleClock()
	}
	for _, req := range frame.Requests {
		if session.owed++; s.process == nil {
			req.Caller = session.caller
		}
		s.server.admitOn(session.connection, req, func(resp *api.Response) { s.served(req, resp) })
	}
	s.keepAlive()
}

// served takes the store's answer, and forwards the request if it belongs elsewhere and asked for that.
func (s *stream) served(req *api.Request, resp *api.Response) {
	code := resp.Error.GetCode()
	elsewhere := code == api.Code_CODE_NOT_HOLDER || req.Unrouted && code == api.Code_CODE_WRONG_RANGE
	if !elsewhere || !req.Forward || s.process == s.server {
		s.respond(req, resp)
		return
	}
	s.session.forwarded++
	s.server.StartWorker(func() {
		s.server.forwarder().Forward(context.Background(), req, resp.Error, func(resp *api.Response, err error) {
			s.session.forwarded--
			s.respond(req, responseOf(resp, err))
		})
	})
}

func (s *stream) respond(req *api.Request, resp *api.Response) {
	resp.Tag = req.Tag
	s.session.owed--
	s.session.next.Responses = append(s.session.next.Responses, resp)
	s.flushSoon()
}

// keepAlive sends frames for as long as responses are owed.
func (s *stream) keepAlive() {
	session := &s.session
	if session.armed || session.owed == 0 {
		return
	}
	session.armed = true
	s.after(serving.KeepaliveEvery, func() {
		if !s.checkServer() {
			return
		}
		s.server.do(func() {
			if session.armed = false; session.owed > 0 {
				s.flushSoon()
				s.keepAlive()
			}
		})
	})
}

func (s *stream) flushSoon() {
	if !s.session.flushing {
		s.session.flushing = true
		s.server.StartWorker(s.flush)
	}
}

func (s *stream) flush() {
	session := &s.session
	frame, received := session.next, new(api.Responses)
	session.next, session.flushing = new(api.Responses), false
	frame.Stalled, frame.UnixMilli = !s.server.store.Server.Working(), s.server.store.Server.Now().UnixMilli()
	frame.SpareWindow, frame.Parked = session.connection.Window()
	frame.Slow = s.server.store.Peers.Published.Slow.Load()
	frame.TimeoutMillis = serving.TimeoutMillis(s.server.store.Peers.Heartbeats.Timeout())
	frame.Parked += session.forwarded
	if limit := s.routing.window; limit != 0 {
		frame.SpareWindow = min(frame.SpareWindow, limit)
	}
	s.send(&s.down, frame, received, func() {
		s.do(func() {
			if !s.closed {
				s.end.Deliver(received)
			}
		})
	})
}
