package peer

import (
	"testing"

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

func TestAReturnedNodeAwaitsPingsWhileTheyKeepComing(t *testing.T) {
	l := &Link{returnedAt: 1}
	l.Latest.Flags, l.Latest.Work.Leases = health.Behind, 1
	s := &Set{loop: new(loop.Loop), Links: Links{l}}
	for range 3 * PingTime / health.Tick {
		if s.loop.Now = s.loop.Now.Add(health.Tick); !s.AwaitsPings() {
			t.Fatalf("it gave up after %v", s.loop.Now.Mono.Sub(l.returnedAt))
		}
		s.NotePing()
	}
	if s.loop.Now = s.loop.Now.Add(health.Silence); s.AwaitsPings() {
		t.Error("it awaits pings that have stopped")
	}
	if s.NotePing(); s.AwaitsPings() {
		t.Error("a ping with no return holds its campaigns back")
	}
}
