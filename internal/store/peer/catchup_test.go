package peer

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

func TestTheCatchUpWindowGrowsByWhatLandsUntilTheFollowerIsBusy(t *testing.T) {
	var w CatchUpWindow
	w.Sent(100, 1)
	w.Sent(2*maxCatchUpWindow, 2)
	if w.echoed(1, health.AtEase); w.extra != 100 {
		t.Errorf("it grew by %d, after 100 bytes had landed", w.extra)
	}
	if w.echoed(2, health.AtEase); w.extra != maxCatchUpWindow {
		t.Errorf("it grew by %d, want the most that it may", w.extra)
	}
	if w.echoed(3, health.Busy); w.extra != 0 {
		t.Errorf("it stays %d above its least for a busy follower", w.extra)
	}
}

func TestPingsAreAwaitedOnlyFromAPeerThatHasJustReturnedAndOwesThem(t *testing.T) {
	const now, long = clock.Mono(time.Hour), time.Minute
	for _, c := range []struct {
		name string
		// returned and lastFrame say how long ago those were.
		returned, lastFrame time.Duration
		flags               health.Flags
		leases              int
		want                bool
	}{
		{"a peer that has just returned", PingTime - 1, long, health.Behind, 1, true},
		{"one that has had its time", PingTime, long, health.Behind, 1, false},
		{"one that is still silent, but whose frames have begun to come", long, health.Tick - 1, health.Behind, 1, true},
		{"one whose frames have stopped again", long, health.Tick, health.Behind, 1, false},
		{"one that has no leases, as in a cold start", 0, 0, health.Behind, 0, false},
		{"one that owes this node nothing", 0, 0, 0, 1, false},
	} {
		l := &Link{returnedAt: now.Add(-c.returned)}
		l.LatestAt, l.Latest.Flags, l.Latest.Work.Leases = now.Add(-c.lastFrame), c.flags, c.leases
		s := &Set{loop: new(loop.Loop), Links: Links{new(Link), l}}
		if s.loop.Now.Mono = now; s.AwaitsPings() != c.want {
			t.Errorf("%s: got %t", c.name, !c.want)
		}
	}
}
