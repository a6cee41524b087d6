package system

import (
	"testing"
	"time"
)

func TestARestEndsOnATick(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ now, about, want time.Duration }{
		{1002 * ms, 90 * ms, 98 * ms},
		{1002 * ms, 110 * ms, 98 * ms},
		{1070 * ms, 100 * ms, 130 * ms},
		{1002 * ms, 950 * ms, 998 * ms},
		{1001 * ms, 50 * ms, 49 * ms},
		{1051 * ms, 50 * ms, 49 * ms},
	} {
		if got := untilTick(c.now, c.about); got != c.want {
			t.Errorf("a rest of about %v from %v takes %v, want %v", c.about, c.now, got, c.want)
		}
	}
}
