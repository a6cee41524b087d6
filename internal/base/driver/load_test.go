package driver

import (
	"math"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestWhenWorkGathers(t *testing.T) {
	for _, c := range []struct {
		name string
		// These are the requests a millisecond while the driver answers at once, and while it gathers. Each has a frame.
		prompt, gathered float64
		// peers is the other frames, and unseen the share of the requests that came through gRPC.
		peers, unseen float64
		// want is how many of 100 reviews end with the driver gathering.
		want int
	}{
		{name: "an idle node", peers: 0.14},
		{name: "a light load", prompt: 1, gathered: 1, peers: 0.4},
		{name: "the peak", prompt: 4.4, gathered: 4.4, peers: 1, want: 100},
		{name: "a node that only follows", peers: 2, want: 100},
		{name: "one caller that waits for each answer", prompt: 10, gathered: 2, want: 3},
		{name: "one of those on gRPC", prompt: 5, gathered: 1, unseen: 1, want: 3},
		{name: "so many of those that they keep the node busy", prompt: 60, gathered: 50, want: 100},
	} {
		t.Run(c.name, func(t *testing.T) {
			var r rhythm
			got := 0
			for review := range 100 {
				requests := c.prompt
				if r.gathers {
					requests = c.gathered
				}
				if r.review(clock.Mono(1).Add(time.Duration(review)*reviewEvery), rates{1000 * (requests + c.peers), 1000 * requests * (1 - c.unseen)}); r.gathers {
					got++
				}
			}
			if got != c.want {
				t.Errorf("it gathered after %d reviews, want %d", got, c.want)
			}
		})
	}
}

func TestHowMuchIsHandedBack(t *testing.T) {
	for _, c := range []struct {
		name       string
		load       load
		busy, want float64
	}{
		{"a driver that keeps up", load{requests: 1000, backlogged: 100}, tooBusy, 0},
		{"one that never rests", load{requests: 1000, backlogged: 100}, 1, 1 - hasRoom},
		{"a standing queue", load{requests: 1000, backlogged: 900}, 0.3, 1},
		{"a burst", load{requests: 1000, backlogged: 899}, 0.3, 0},
		{"a few long requests, which always go to workers", load{requests: 5, backlogged: 5}, 0.1, 0},
	} {
		if got := c.load.excess(c.busy); math.Abs(got-c.want) > 1e-9 {
			t.Errorf("%s: got %v, want %v", c.name, got, c.want)
		}
	}
}

func TestAStepThatRunsOutOfTimeStarvesNobody(t *testing.T) {
	var a agenda
	for fd := range 3 {
		a.add(&entry{source: &Source{fd: fd}})
	}
	var order []int
	for range 6 {
		a.serve(func(s *Source, now clock.Mono) clock.Mono {
			order = append(order, s.fd)
			time.Sleep(stepBudget)
			return now
		})
	}
	if want := []int{0, 1, 2, 0, 1, 2}; !slices.Equal(order, want) {
		t.Errorf("six steps called %v, want %v", order, want)
	}
}

func TestASourceIsCalledAtTheTimeThatItLastAskedFor(t *testing.T) {
	var a agenda
	soon, putOff, cancelled := &entry{source: new(Source)}, &entry{source: new(Source)}, &entry{source: new(Source)}
	now := clock.Monotonic()
	for _, e := range []*entry{putOff, soon, cancelled} {
		a.schedule(e, now.Add(tick), now)
	}
	a.schedule(putOff, now.Add(time.Hour), now)
	a.schedule(cancelled, clock.Never, now)
	time.Sleep(tick)
	var called []*Source
	a.serve(func(s *Source, _ clock.Mono) clock.Mono {
		called = append(called, s)
		return clock.Never
	})
	if !slices.Equal(called, []*Source{soon.source}) || a.due() != now.Add(time.Hour) {
		t.Errorf("%d sources were called, and the next is due in %v", len(called), a.due().Sub(now))
	}
}

func TestAPassMovesToTheEndOfTheRound(t *testing.T) {
	const began, every = clock.Mono(time.Hour), time.Millisecond
	for name, c := range map[string]struct{ roundEnds, want clock.Mono }{
		"no round":                   {0, began.Add(every)},
		"a round that is overdue":    {began - 1, began.Add(every)},
		"one that ends before it":    {began.Add(every / 2), began.Add(every / 2)},
		"one that ends just after":   {began.Add(every + every/4), began.Add(every + every/4)},
		"one that ends a pass later": {began.Add(2 * every), began.Add(every)},
	} {
		if got := nextPass(began, c.roundEnds, every); got != c.want {
			t.Errorf("%s: the next pass is after %v, want %v", name, got.Sub(began), c.want.Sub(began))
		}
	}
}
