package session

import (
	"time"

	"tallybrook.example/leasekeeper/internal/clock"
)

const beatEvery = 100 * time.Millisecond

// beats decides when a frame goes although it has no responses, to show that the
// node works.
type beats struct {
	greet     bool // the first frame has yet to go
	due       bool
	armed     bool
	timer     *time.Timer
	lastFrame clock.Mono
}

// take reports whether a frame must go now. A node that is not working skips its beat.
func (b *beats) take(working bool) bool {
	due := b.greet || (b.due && working)
	b.greet, b.due = false, false
	return due
}

func (s *Session) startBeats() {
	if b := &s.beats; !b.armed && s.requests > 0 {
		b.armed = true
		arm(&b.timer, beatEvery, s.onBeat)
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
