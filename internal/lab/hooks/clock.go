package hooks

import (
	"runtime"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/clock"
)

// Clock returns the node's clock. A skew offsets its wall reading, and a freeze
// stops its monotonic one.
func (h *Hooks) Clock() clock.Clock { return skewed{h} }

type skewed struct{ hooks *Hooks }

func (s skewed) Now() clock.Time {
	now := s.hooks.clock.Now()
	now.Wall = now.Wall.Add(s.hooks.present.Load().Skew)
	return now
}

// stoppable is a clock whose monotonic reading can be stopped, and then goes on from
// where it was. No reader sees it jump or go back. One goroutine stops and starts it.
type stoppable struct {
	inner clock.Clock
	// setting is nil while it is being changed.
	setting atomic.Pointer[setting]
}

type setting struct {
	// lost is how long the clock has been stopped for, up to its last start.
	lost time.Duration
	// limit is the reading at which it has stopped, or clock.Never.
	limit clock.Mono
}

func (s *setting) read(inner clock.Mono) clock.Mono { return min(inner.Add(-s.lost), s.limit) }

func newStoppable(inner clock.Clock) *stoppable {
	c := &stoppable{inner: inner}
	c.setting.Store(&setting{limit: clock.Never})
	return c
}

// Now takes no lock, since benchmarks run through it.
func (c *stoppable) Now() clock.Time {
	for {
		// A whole freeze can pass between any two of these steps.
		s := c.setting.Load()
		if now := c.inner.Now(); s != nil && s == c.setting.Load() {
			now.Mono = s.read(now.Mono)
			return now
		}
		runtime.Gosched()
	}
}

func (c *stoppable) setStopped(stopped bool) {
	was := c.setting.Load()
	if stopped == (was.limit != clock.Never) {
		return
	}
	// Or a reader could get a later time than the one at which we stop.
	c.setting.Store(nil)
	inner := c.inner.Now().Mono
	next := &setting{lost: inner.Sub(was.read(inner)), limit: clock.Never}
	if stopped {
		next.limit = was.read(inner)
	}
	c.setting.Store(next)
}
