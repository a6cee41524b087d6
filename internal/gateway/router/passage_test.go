package router

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestPassageCountsQueuesButNotLargeValues(t *testing.T) {
	var dest destination
	now := clock.Time{Mono: 1}
	expect := func(when string, want time.Duration) {
		t.Helper()
		if got := dest.passage(now.Mono); got != want {
			t.Errorf("%s: the passage is %v, want %v", when, got, want)
		}
	}
	ask := func() {
		dest.stamper.ask(now)
		dest.owed, now = now.Mono, now.Add(time.Second)
	}
	hear := func(responses ...*api.Response) {
		frame := &api.Responses{Clock: &api.ClockSample{Nanos: 1}, Responses: responses}
		dest.notePassage(frame, now.Mono)
		dest.stamper.hear(frame.Clock)
		now = now.Add(time.Millisecond)
	}

	ask()
	expect("while a sample is awaited", time.Second)
	hear()
	expect("once it has come, though its requests have no answer", 0)
	ask()
	hear(&api.Response{Routes: make([]byte, frameBytes)})
	ask()
	expect("behind a large value", 0)
	hear()
	dest.queue, now = []*attempt{{at: now.Mono}}, now.Add(time.Second)
	expect("while the stream takes no more requests", time.Second)
}
