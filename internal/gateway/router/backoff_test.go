package router

import (
	"runtime"
	"testing"
	"weak"

	"tallybrook.example/leasekeeper/api"
)

func TestAnAnsweredCallKeepsNoResponseBehindOneThatSleeps(t *testing.T) {
	r := New(Config{})
	dest, now := r.destination(1), monotonic()
	longSleeper := func() *call {
		c := &call{req: new(api.Request), index: len(r.calls), done: func(*api.Response, error) {}}
		r.calls = append(r.calls, c)
		for range longBackOffs + 1 {
			r.backOff(c, dest, now)
		}
		return c
	}
	oldest, answered := longSleeper(), longSleeper()

	r.mu.Lock()
	r.finish(answered, new(api.Response), nil)
	response := weak.Make(answered.resp)
	r.unlock()

	if runtime.GC(); response.Value() != nil {
		t.Error("the response is still in memory")
	}
	runtime.KeepAlive(answered) // as an attempt in a stream's queue would
	if dest.sleepers.Len() != 1 || dest.sleepers.Front().Value != oldest {
		t.Errorf("%d calls are listed as asleep, and only the oldest is", dest.sleepers.Len())
	}
}
