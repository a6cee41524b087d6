package rpc

import (
	"bytes"
	"time"
)

// gRPC's Go client sizes its receive window by pings. It sends one whenever data arrives and none is unanswered, and
// sets the window to twice what arrives before the answer, but only if that shows a new best bandwidth.
//
// Answering at once has two costs. Nearly every reply causes a ping and its answer, which doubles a call's
// packets. And one early burst sets a best bandwidth that a busy client never sees again, so its window stays
// at 64 KiB just when it has a backlog. A server therefore answers these pings late. A window that limits the
// client then always shows as a new best, unless the client takes twice sizingDelay to renew it.
const sizingDelay = 100 * time.Millisecond

const (
	pingFrame = 0x6
	ackFlag   = 0x1
)

// sizingAnswer answers such a ping, which has a payload of its own. Keepalive pings have another, and are never delayed.
var sizingAnswer = []byte{2: 8, 3: pingFrame, 4: ackFlag, frameHeaderBytes: 2, 4, 16, 16, 9, 14, 7, 7}

// heldAnswer says whether a connection owes a sizingAnswer.
type heldAnswer uint8

const (
	noAnswerHeld heldAnswer = iota
	answerHeld
	// answerDue means that the delay ended while no frame could be written.
	answerDue
)

// writeHoldingAnswer writes p, apart from a sizingAnswer in it. At most one is held, since a client that
// sizes its window never has two pings unanswered. The caller holds mu.
func (s *speaker) writeHoldingAnswer(p []byte) (int, error) {
	at := -1
	if s.held == noAnswerHeld {
		at = s.written.find(p, sizingAnswer)
	}
	if at < 0 {
		defer s.answerIfDue()
		return s.write(p)
	}
	s.held = answerHeld
	time.AfterFunc(sizingDelay, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.held = answerDue
		s.answerIfDue()
	})
	if at > 0 {
		if n, err := s.write(p[:at]); err != nil {
			return n, err
		}
	}
	if end := at + len(sizingAnswer); end < len(p) {
		n, err := s.write(p[end:])
		return end + n, err
	}
	return len(p), nil
}

func (s *speaker) answerIfDue() {
	if s.held == answerDue && s.written.allowsFrame() {
		s.held = noAnswerHeld
		_, _ = s.write(sizingAnswer) // gRPC finds a broken connection by itself.
	}
}

// find returns where the given frame starts in p, which comes next on the connection, or -1. The same bytes
// inside another frame do not count.
func (f *framePosition) find(p, frame []byte) int {
	ahead, at := *f, 0
	for at < len(p) {
		if ahead.seen == 0 && ahead.rest == 0 && bytes.HasPrefix(p[at:], frame) {
			return at
		}
		step := ahead.rest
		if step == 0 {
			step = frameHeaderBytes - ahead.seen
		}
		ahead.advance(p[at:min(at+step, len(p))])
		at += step
	}
	return -1
}
