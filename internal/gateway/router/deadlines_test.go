package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

// slowHost has a clock that only its timers and slowContext advance, and a directory that never answers.
type slowHost struct {
	Host
	now    clock.Mono
	timers []hostTimer
}

type hostTimer struct {
	at  clock.Mono
	run func()
}

func (h *slowHost) Now() clock.Time                                           { return clock.Time{Mono: h.now} }
func (*slowHost) Int64N(n int64) int64                                        { return n / 2 }
func (*slowHost) Locate(*api.LocateRequest, func(*api.LocateResponse, error)) {}

func (h *slowHost) After(d time.Duration, run func()) {
	h.timers = append(h.timers, hostTimer{h.now.Add(d), run})
}

func (h *slowHost) runUntil(end clock.Mono) {
	for len(h.timers) > 0 && h.now < end {
		next := h.timers[0]
		h.timers, h.now = slices.Delete(h.timers, 0, 1), max(h.now, next.at)
		next.run()
	}
}

// slowContext makes each look at a call take 10 µs, as on a machine that is short of CPU.
type slowContext struct {
	context.Context
	host *slowHost
}

func (c slowContext) Err() error {
	c.host.now = c.host.now.Add(10 * time.Microsecond)
	return nil
}

func TestCallsEndOnTimeWhileAPassOverABacklogTakesASecond(t *testing.T) {
	h := &slowHost{now: clock.Mono(time.Hour)}
	r := New(Config{Host: h, Timeout: time.Minute})
	defer r.Close()
	for i := range 20 * sweepSlice {
		r.Start(slowContext{t.Context(), h}, readOf(fmt.Sprint(i)), func(*api.Response, error) {})
	}
	// The longest of these are more than one turn of the wheel away.
	const calls, gap, slice = 60, 130 * time.Millisecond, 3 * sweepSlice * 10 * time.Microsecond
	began, ended := h.now, 0
	for i := range calls {
		limit := time.Duration(i+1) * gap
		r.StartWithin(limit, readOf("timed"), func(_ *api.Response, err error) {
			ended++
			if late := h.now.Sub(began) - limit; late < 0 || late > 2*slice || !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a call of %v ended %v late with %v", limit, late, err)
			}
		})
	}
	if h.runUntil(began.Add(calls*gap + time.Second)); ended != calls {
		t.Errorf("%d of %d calls have ended", ended, calls)
	}
}

func TestAStartedCallEndsAtItsContextsDeadlineHoweverFar(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		limits := map[string]time.Duration{"near": 50 * time.Millisecond, "far": 30 * time.Second, "never": time.Duration(clock.Never)}
		began := time.Now()
		for key, limit := range limits {
			n.start(limit, readOf(key))
		}
		ended := func(key string, at time.Duration) bool {
			time.Sleep(at - time.Since(began))
			n.mu.Lock()
			defer n.mu.Unlock()
			return errors.Is(n.failures[key], context.DeadlineExceeded)
		}
		for _, key := range []string{"near", "far"} {
			if ended(key, limits[key]-time.Millisecond) || !ended(key, limits[key]+sweepEvery+time.Millisecond) {
				t.Errorf("the %s call did not end within a sweep of its deadline", key)
			}
		}
		if ended("never", time.Minute) {
			t.Error("a call with the longest timeout has ended")
		}
	})
}
