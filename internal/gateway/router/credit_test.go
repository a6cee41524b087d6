package router

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
)

func TestANodeHoldsBackOnlyTheCallersThatAreBeingRefused(t *testing.T) {
	const flooding, steady, unnamed = 1, 3, 0
	r := New(Config{})
	dest, now := r.destination(1), monotonic()
	dest.repeats.spent = maxRepeats
	callFrom := func(caller uint32) *call {
		c := &call{req: &api.Request{Caller: caller}, index: len(r.calls)}
		r.calls = append(r.calls, c)
		return c
	}
	r.backOff(callFrom(flooding), dest, now)
	for caller, want := range map[uint32]bool{flooding: true, steady: false, unnamed: true} {
		if got := r.throttled(callFrom(caller), dest, now); got != want {
			t.Errorf("caller %d: held back is %v", caller, got)
		}
	}
	for len(r.calls) > 0 {
		r.finish(r.calls[0], nil, nil)
	}
	if len(r.overloaded) != 0 {
		t.Errorf("calls that have ended still count: %v", r.overloaded)
	}
}
