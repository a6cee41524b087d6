package hooks

import (
	"runtime"
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// Clock returns the node's clock. A skew offsets its wall reading, and a freeze
// stops one reading or both.
func (h *Hooks) Clock() clock.Clock { return skewed{h} }

type skewed struct{ hooks *Hooks }

func (s skewed) Now() clock.Time {
	now := s.hooks.clock.Now()
	now.Wall = now.Wall.Add(s.hooks.present.Load().Skew)
	return now
}

// stoppable is a clock whose two readings can each be stopped, and then go on from
// where they were. No reader sees one jump or go back. One goroutine stops and starts it.
type stoppable struct {
	inner clock.Clock
	// setting is nil while it is being changed.
	setting atomic.Pointer[setting]
}

type setting struct {
	mono hand[clock.Mono]
	wall hand[clock.Wall]
}

// hand is how one reading differs from the true clock's.
type hand[T clock.Mono | clock.Wall] struct {
	// lost is how long it has been stopped for, up to its last start.
	lost T
	// at is its reading while it is stopped.
	at      T
	stopped bool
}

func (h hand[T]) read(inner T) T {
	if h.stopped {
		return h.at
	}
	return inner - h.lost
}

// set returns the hand stopped or running, with its reading at inner unchanged.
func (h hand[T]) set(stopped bool, inner T) hand[T] {
	now := h.read(inner)
	return hand[T]{lost: inner - now, at: now, stopped: stopped}
}

func newStoppable(inner clock.Clock) *stoppable {
	c := &stoppable{inner: inner}
	c.setting.Store(new(setting))
	return c
}

// Now takes no lock, since benchmarks run through it.
func (c *stoppable) Now() clock.Time {
	for {
		// A whole freeze can pass between any two of these steps.
		s := c.setting.Load()
		if now := c.inner.Now(); s != nil && s == c.setting.Load() {
			return clock.Time{Mono: s.mono.read(now.Mono), Wall: s.wall.read(now.Wall)}
		}
		runtime.Gosched()
	}
}

func (c *stoppable) setStopped(mono, wall bool) {
	was := c.setting.Load()
	if mono == was.mono.stopped && wall == was.wall.stopped {
		return
	}
	// Or a reader could get a later time than the one at which we stop.
	c.setting.Store(nil)
	inner := c.inner.Now()
	c.setting.Store(&setting{was.mono.set(mono, inner.Mono), was.wall.set(wall, inner.Wall)})
}
