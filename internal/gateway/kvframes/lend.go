package kvframes

import (
	"errors"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/driver"
	"tallybrook.example/leasekeeper/internal/gateway/session"
	"tallybrook.example/leasekeeper/internal/net/framed"
)

// longestLentFrame is the longest that the driver decodes. A longer one could have to wait for
// its turn in rpc.Decode, and would hold up other clients in any case.
const longestLentFrame = 64 << 10

// errNoRoom ends a loan because the session would make its sender wait.
var errNoRoom = errors.New("the session has no room")

// lentStream is a stream while the node's driver moves its frames. It implements framed.Borrower and session.Outlet.
type lentStream struct {
	*framed.Loan
	stream *serverStream
	// left has the requests that were decoded, and for which the session then had no room.
	left []*api.Request
}

// Drive implements session.Drivable.
func (s *serverStream) Drive(ends session.Ends) error {
	for s.ends = ends; ; {
		left, err := s.lend()
		if len(left) > 0 {
			err = ends.Session.Send(&api.Requests{Requests: left})
		} else if err == nil {
			err = s.takeOne()
		}
		if err != nil {
			return err
		}
	}
}

// takeOne waits for a frame, and then for the session to have room for it.
func (s *serverStream) takeOne() error {
	defer s.in.done()
	body, err := s.awaitMessage()
	if err == nil {
		err = s.decode(body)
	}
	if err != nil {
		return err
	}
	defer s.frame.reset()
	return s.ends.Session.SendIn(&s.frame.Requests, s.frame.memory)
}

// decode fills the stream's frame with the requests that the session does not refuse unread.
func (s *serverStream) decode(body []byte) error {
	if err := s.frame.decode(s.ends.Session.Shed(body)); err != nil {
		return err
	}
	s.ends.Name(&s.frame.Requests)
	return nil
}

// lend leaves the stream to the driver for as long as nothing has to wait. It returns any requests
// that the driver had decoded by then, and could not queue.
func (s *serverStream) lend() (left []*api.Request, err error) {
	loan := s.in.conn.NewLoan(s.driver, driver.Client)
	if loan == nil {
		return nil, nil
	}
	lent := &lentStream{Loan: loan, stream: s}
	s.ends.Session.Divert(lent)
	defer s.ends.Session.Divert(nil)
	if err = loan.Serve(lent); errors.Is(err, errNoRoom) || errors.Is(err, framed.ErrTooLong) {
		return lent.left, nil
	}
	return nil, err
}

func (l *lentStream) Take() (size, requests int, err error) {
	s, frame := l.stream, &l.stream.frame.Requests
	if s.ends.Session.Full() {
		return 0, 0, errNoRoom
	}
	k, body, err := s.in.nextUpTo(longestLentFrame)
	switch {
	case errors.Is(err, framed.ErrDry) || errors.Is(err, framed.ErrTooLong):
		return 0, 0, err
	case err != nil || k != kindMessage:
		return 0, 0, s.hangUp()
	}
	if err := s.decode(body); err != nil {
		return 0, 0, err
	}
	defer s.frame.reset()
	requests = s.ends.Session.Queue(frame, s.frame.memory)
	if l.Wake(); requests < len(frame.Requests) {
		l.left = slices.Clone(frame.Requests[requests:])
		return len(body), requests, errNoRoom
	}
	return len(body), requests, nil
}

func (l *lentStream) Flush(now clock.Mono) clock.Mono { return l.stream.ends.Session.Flush(l, now) }

func (l *lentStream) Offer(frame *api.Responses) (left bool) {
	s := l.stream
	s.offering = true
	err := s.ends.Send(frame)
	if s.offering = false; err != nil {
		s.in.conn.Close()
	}
	return s.in.conn.Backlog() == 0
}

func (l *lentStream) AwaitLeft() {
	_ = l.stream.in.conn.AwaitBacklog(0) // The stream's reader learns of a failure too, and ends the stream.
}
