package cli

import (
	"testing"
	"time"
)

func TestGCPercent(t *testing.T) {
	const live, headroom = 64 << 20, 256 << 20
	for _, c := range []struct {
		name      string
		allocated uint64
		want      int
	}{{"idle", 1 << 20, 50}, {"busy", 64 << 20, 200}, {"past the headroom", 4 << 30, 400}} {
		if got := gcPercent(c.allocated, live, headroom); got != c.want {
			t.Errorf("%s: got %d, want %d", c.name, got, c.want)
		}
	}
}

func TestANodeThatIsShortOfCPUKeepsHalfOfItsHeadroom(t *testing.T) {
	const live, headroom = 64 << 20, 256 << 20
	for _, c := range []struct {
		name          string
		allocated     uint64
		sinceShortage time.Duration
		want          int
	}{{"in a lull", 1 << 20, gcShortageMemory - 1, 200}, {"afterwards", 1 << 20, gcShortageMemory, 50}, {"in a flood", 4 << 30, 0, 400}} {
		if got := gcPercent(plannedFor(c.allocated, headroom, c.sinceShortage), live, headroom); got != c.want {
			t.Errorf("%s: got %d, want %d", c.name, got, c.want)
		}
	}
}
