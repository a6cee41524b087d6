package router

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

var stampsBegin = clock.Time{Wall: 1e18, Mono: 1}

func TestSampleIsTimedFromTheFirstFrameThatAskedForIt(t *testing.T) {
	var s stamper
	if !s.ask(stampsBegin) || s.ask(stampsBegin.Add(time.Second)) || s.stamp(stampsBegin, clock.ThisMachine()).Sample != nil {
		t.Fatal("it must ask once, and give no sample until it is answered")
	}
	s.hear(&api.ClockSample{NodeId: 3, Process: 7, Nanos: 55})
	got := s.stamp(stampsBegin.Add(2*time.Second), clock.ThisMachine())
	if sample := got.GetSample(); sample.GetNodeId() != 3 || sample.GetProcess() != 7 || sample.GetNanos() != 55 || got.ElapsedNanos < int64(2*time.Second) {
		t.Errorf("got %v", got)
	}
}

func TestStamperFollowsARestartedNode(t *testing.T) {
	var s stamper
	s.ask(stampsBegin)
	s.hear(&api.ClockSample{NodeId: 3, Process: 7, Nanos: 55})
	s.ask(stampsBegin.Add(time.Second))
	s.breakOff()
	s.hear(&api.ClockSample{NodeId: 3, Process: 9, Nanos: 1}) // Nobody asked for this one.
	if !s.ask(stampsBegin.Add(2 * time.Second)) {
		t.Fatal("it does not ask on the new stream")
	}
	s.hear(&api.ClockSample{NodeId: 3, Process: 8, Nanos: 22})
	if got := s.stamp(stampsBegin.Add(3*time.Second), clock.ThisMachine()).GetSample(); got.GetProcess() != 8 || got.GetNanos() != 22 {
		t.Errorf("it stamps from %v", got)
	}
}

func TestAStampWithNoSampleStillHasTheWallClock(t *testing.T) {
	var s stamper
	if got := s.stamp(stampsBegin, clock.ThisMachine()); got.GetWallNanos() != int64(stampsBegin.Wall) {
		t.Errorf("got %v", got)
	}
}

func TestANodeThatIsBehindItsCallerDoesNotStampForIt(t *testing.T) {
	own, now := &api.Stamp{Sample: &api.ClockSample{}}, stampsBegin.Wall
	for ahead, passedOn := range map[time.Duration]bool{-time.Hour: false, 100 * time.Millisecond: false, 101 * time.Millisecond: true} {
		given := &api.Stamp{Sample: &api.ClockSample{}, WallNanos: int64(now.Add(ahead))}
		if got := stampOnward(given, own, now); (got.Sample == nil && got.WallNanos == given.WallNanos) != passedOn {
			t.Errorf("for a caller that is %v ahead, it sends %v", ahead, got)
		}
	}
	if got := stampOnward(nil, own, now); got != own {
		t.Errorf("for a caller with no stamp, it sends %v", got)
	}
}
