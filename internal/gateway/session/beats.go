package session

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const beatEvery = 50 * time.Millisecond

// beats decides when a frame goes although it has no responses, to show whether the
// node works.
type beats struct {
	greet     bool // the first frame has yet to go
	due       bool
	armed     bool
	timer     *time.Timer
	lastFrame clock.Mono
}

// take reports whether a frame must go now.
func (b *beats) take() bool {
	due := b.greet || b.due
	b.greet, b.due = false, false
	return due
}

func (s *Session) startBeats() {
	b := &s.beats
	if b.armed || s.requests == 0 {
		return
	}
	if b.armed = true; b.timer == nil {
		b.timer = time.AfterFunc(beatEvery, s.onBeat)
	} else {
		b.timer.Reset(beatEvery)
	}
}

func (s *Session) onBeat() {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := &s.beats
	b.armed = s.requests > 0 && s.ctx.Err() == nil
	if !b.armed {
		return
	}
	wait := b.lastFrame.Add(beatEvery).Sub(monotonic())
	if wait <= 0 {
		wait, b.due = beatEvery, true
		signal(s.replies.ready)
	}
	b.timer.Reset(wait)
}
