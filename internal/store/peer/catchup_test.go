package peer

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/rules/health"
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
