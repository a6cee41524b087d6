package driver

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// agenda lists the sources that one step must call, now or at a time of their choosing.
type agenda struct {
	// ready is in the order of arrival, so that a step which runs out of time starves nobody.
	ready []*entry
	// timed has every entry that has a time, and some that no longer do. None is due before earliest.
	timed    []*entry
	earliest clock.Mono
}

// entry is a source's place in one agenda.
type entry struct {
	source *Source
	// ready and timed say which of the lists have it.
	ready, timed bool
	at           clock.Mono
}

func (a *agenda) add(e *entry) {
	if !e.ready {
		e.ready, a.ready = true, append(a.ready, e)
	}
}

// schedule replaces the entry's time.
func (a *agenda) schedule(e *entry, at, now clock.Mono) {
	switch e.at = at; {
	case at <= now:
		a.add(e)
	case at != clock.Never:
		if a.earliest = min(a.due(), at); !e.timed {
			e.timed, a.timed = true, append(a.timed, e)
		}
	}
}

// behind reports whether some source is waiting for its call.
func (a *agenda) behind() bool { return len(a.ready) > 0 }

// due returns a time before which no source has asked to be called.
func (a *agenda) due() clock.Mono {
	if len(a.timed) == 0 {
		return clock.Never
	}
	return a.earliest
}

// serve calls each source that is due once, for as long as a step may take. call returns the source's next time.
func (a *agenda) serve(call func(s *Source, now clock.Mono) (again clock.Mono)) {
	if len(a.ready)+len(a.timed) == 0 {
		return
	}
	now := clock.Monotonic()
	if timed := a.timed; a.due() <= now {
		a.timed = timed[:0]
		for _, e := range timed {
			e.timed = false
			a.schedule(e, e.at, now)
		}
		clear(timed[len(a.timed):])
	}
	served := 0
	for count, ends := len(a.ready), now.Add(stepBudget); served < count && now < ends; served++ {
		e := a.ready[served]
		again := call(e.source, now)
		e.ready = false
		a.schedule(e, again, now)
		now = clock.Monotonic()
	}
	a.ready = slices.Delete(a.ready, 0, served)
}
