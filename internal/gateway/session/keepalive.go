package session

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const keepaliveEvery = 50 * time.Millisecond

// keepalives decides when a frame goes although it has no responses, to show whether the
// node works.
type keepalives struct {
	greet     bool // the first frame has yet to go
	due       bool
	armed     bool
	timer     *time.Timer
	lastFrame clock.Mono
}

// take reports whether a frame must go now.
func (b *keepalives) take() bool {
	due := b.greet || b.due
	b.greet, b.due = false, false
	return due
}

func (s *Session) startKeepalives() {
	b := &s.keepalives
	if b.armed || s.requests == 0 {
		return
	}
	if b.armed = true; b.timer == nil {
		b.timer = time.AfterFunc(keepaliveEvery, s.onKeepalive)
	} else {
		b.timer.Reset(keepaliveEvery)
	}
}

func (s *Session) onKeepalive() {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := &s.keepalives
	b.armed = s.requests > 0 && s.ctx.Err() == nil
	if !b.armed {
		return
	}
	wait := b.lastFrame.Add(keepaliveEvery).Sub(monotonic())
	if wait <= 0 {
		wait, b.due = keepaliveEvery, true
		signal(s.replies.ready)
	}
	b.timer.Reset(wait)
}
