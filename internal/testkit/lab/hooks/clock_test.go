package hooks

import (
	"sync"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// steppingClock moves on by one at each reading.
type steppingClock struct{ atomic.Int64 }

func (c *steppingClock) Now() clock.Time {
	n := c.Add(1)
	return clock.Time{Wall: clock.Wall(n), Mono: clock.Mono(n)}
}

func TestStoppedClockGoesOnFromWhereItWas(t *testing.T) {
	inner := new(steppingClock)
	c := newStoppable(inner)
	for range 2 {
		c.setStopped(true, false)
		before := c.Now()
		inner.Add(1000)
		c.setStopped(true, false) // As when another fault is set meanwhile.
		if now := c.Now(); now.Mono != before.Mono || now.Wall.Sub(before.Wall) < 1000 {
			t.Fatalf("while stopped, it went from %+v to %+v", before, now)
		}
		c.setStopped(false, false)
		if now := c.Now(); now.Mono != before.Mono+1 {
			t.Fatalf("it stopped at %d, and went on with %d", before.Mono, now.Mono)
		}
	}
}

func TestAFrozenMachinesWallClockStaysBehind(t *testing.T) {
	inner := new(steppingClock)
	c := newStoppable(inner)
	for range 2 {
		c.setStopped(true, true)
		before := c.Now()
		inner.Add(1000)
		if now := c.Now(); now != before {
			t.Fatalf("while stopped, it went from %+v to %+v", before, now)
		}
		c.setStopped(false, false)
		if now := c.Now(); now != before.Add(1) {
			t.Fatalf("it stopped at %+v, and went on with %+v", before, now)
		}
	}
}

func TestStoppingNeverTurnsAReaderBack(t *testing.T) {
	var (
		c       = newStoppable(new(steppingClock))
		done    atomic.Bool
		readers sync.WaitGroup
	)
	for range 2 {
		readers.Go(func() {
			for last := c.Now().Mono; !done.Load(); {
				now := c.Now().Mono
				if now < last {
					t.Errorf("it read %d and then %d", last, now)
					return
				}
				last = now
			}
		})
	}
	for i := range 200_000 {
		c.setStopped(i%2 == 0, false)
	}
	done.Store(true)
	readers.Wait()
}
