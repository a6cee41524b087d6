package sim

import (
	"errors"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/router"
)

// retransmitAfter is TCP's least timeout.
const retransmitAfter = 200 * time.Millisecond

var errStreamBroken = errors.New("the stream is broken")

// stream carries frames between a router and a process, in order, as TCP would. It implements router.HostedStream.
type stream struct {
	*routerHost
	end    router.StreamEnd
	target *machine
	// server is nil if the node was down when the stream was opened.
	server *process
	// resets means that the router is told if the server is gone. Otherwise it hears nothing, as after a loss of power.
	resets        bool
	woken, closed bool
	up, down      pipe
	session       streamSession
}

// pipe is one direction of a stream.
type pipe struct {
	from, to *machine
	// unsent has the delivery of each frame that has been lost, or is behind one that has.
	unsent    []func()
	arrivedAt time.Duration
}

// Open implements router.Host.
func (h *routerHost) Open(node ranges.NodeID, end router.StreamEnd) router.HostedStream {
	h.routing.streams++
	target := h.nodes[node-1]
	return &stream{
		routerHost: h, end: end, target: target, server: h.find(node), resets: h.chance(0.5),
		up: pipe{from: h.site, to: target}, down: pipe{from: target, to: h.site},
		session: streamSession{caller: uint32(h.routing.streams), next: new(api.Responses)},
	}
}

// Wake implements router.HostedStream. Other requests can join the frame for a moment.
func (s *stream) Wake() {
	if !s.woken {
		s.woken = true
		s.After(s.between(0, localDelay), s.sendRequests)
	}
}

// HangUp implements router.HostedStream. Requests that are already on their way may still arrive, and apply.
func (s *stream) HangUp(why error) {
	s.After(0, func() {
		if !s.closed {
			s.closed = true
			s.end.Close(why)
		}
	})
}

func (s *stream) sendRequests() {
	if s.woken = false; s.closed {
		return
	}
	frame := s.end.Take()
	if frame == nil {
		return
	}
	if s.process == nil {
		s.routing.requests += len(frame.Requests)
	}
	received := new(api.Requests)
	s.send(&s.up, frame, received, func() {
		if s.checkServer() {
			s.server.do(func() { s.serve(received) })
		}
	})
}

// checkServer reports whether the server is still there. If it is not, the stream breaks or stays silent.
func (s *stream) checkServer() bool {
	switch {
	case s.server != nil && !s.server.stopped:
		return true
	case s.resets:
		s.after(s.network.distance(s.region, s.target.region), func() { s.HangUp(errStreamBroken) })
	case s.process != nil:
		// A node's transport ends a silent connection. A client's router must do that itself.
		s.after(redialTime, func() { s.HangUp(errStreamBroken) })
	}
	return false
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// send copies frame into received, so that the two ends share no memory, and calls deliver when it arrives.
func (s *stream) send(p *pipe, frame, received message, deliver func()) {
	encoded, err := frame.MarshalVT()
	must(err)
	must(received.UnmarshalVT(encoded))
	s.record(encoded)
	if p.unsent = append(p.unsent, deliver); len(p.unsent) == 1 {
		s.transmit(p, s.now)
	}
}

// transmit tries to send all that has been waiting in p since the given time.
func (s *stream) transmit(p *pipe, since time.Duration) {
	var h harm
	if s.site == nil {
		h.delay = s.network.distance(s.region, s.target.region)
	} else if s.site != s.target {
		h = s.network.route(p.from, p.to)
	}
	if s.chance(h.loss) {
		if s.process != nil && s.now-since >= redialTime {
			s.HangUp(errStreamBroken)
		}
		if !s.closed {
			s.after(retransmitAfter, func() { s.transmit(p, since) })
		}
		return
	}
	p.arrivedAt = max(p.arrivedAt, s.now+h.delay+s.between(0, h.jitter))
	for _, deliver := range p.unsent {
		s.after(p.arrivedAt-s.now, deliver)
	}
	p.unsent = nil
}
