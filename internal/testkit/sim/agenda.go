package sim

import "time"

// agenda is virtual time. Events at one instant run in the order that they were added.
type agenda struct {
	// now is the true time since the run began.
	now time.Duration
	// events is a binary heap. container/heap would allocate for each.
	events []event
	added  uint64
}

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

func (a *agenda) after(d time.Duration, run func()) {
	a.added++
	a.events = append(a.events, event{a.now + max(d, 0), a.added, run})
	for h, i := a.events, len(a.events)-1; i > 0 && h[i].before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
}

func (a *agenda) every(d time.Duration, run func()) {
	a.after(d, func() {
		run()
		a.every(d, run)
	})
}

func (a *agenda) take() event {
	first, last := a.events[0], len(a.events)-1
	a.events[0], a.events[last] = a.events[last], event{}
	a.events = a.events[:last]
	for h, i := a.events, 0; ; {
		child := 2*i + 1
		if child+1 < len(h) && h[child+1].before(&h[child]) {
			child++
		}
		if child >= len(h) || !h[child].before(&h[i]) {
			return first
		}
		h[i], h[child], i = h[child], h[i], child
	}
}

// advance runs all that is due within d.
func (a *agenda) advance(d time.Duration) {
	end := a.now + d
	for len(a.events) > 0 && a.events[0].at <= end {
		e := a.take()
		a.now = e.at
		e.run()
	}
	a.now = end
}

// await advances by steps until done, and reports false if limit passes first.
func (a *agenda) await(limit, step time.Duration, done func() bool) bool {
	for end := a.now + limit; !done(); a.advance(min(step, end-a.now)) {
		if a.now >= end {
			return false
		}
	}
	return true
}
