package router

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestANodeIsLeftAsSoonAsItsPeersWouldReplaceIt(t *testing.T) {
	const start, ms = clock.Mono(time.Hour), time.Millisecond
	for name, c := range map[string]struct {
		told uint32
		trip time.Duration
		// away is how long it was suspect, and since is how long ago that ended.
		away, since, want time.Duration
	}{
		"it tells of no timeout":         {want: silence},
		"it tells of a short one":        {told: 100, want: 90 * ms},
		"it is far":                      {told: 100, trip: 75 * ms, want: 165 * ms},
		"it is very far":                 {told: 100, trip: 300 * ms, want: silence},
		"it was left, and was only slow": {told: 100, away: 20 * ms, want: silence},
		"that was long ago":              {told: 100, away: 20 * ms, since: falseAlarmMemory, want: 90 * ms},
		"it had really failed":           {told: 100, away: time.Second, want: 90 * ms},
	} {
		var l liveness
		if c.away > 0 {
			l.lose(start)
		}
		l.hear(start.Add(c.away))
		now := start.Add(c.away + c.since)
		l.noteTimeout(c.told, c.trip, now)
		l.expect(now)
		if l.checkSilence(0, now.Add(c.want), false); l.suspect {
			t.Errorf("%s: it is left within %v", name, c.want)
		}
		if l.checkSilence(0, now.Add(c.want+ms), false); !l.suspect {
			t.Errorf("%s: it is not left after %v", name, c.want)
		}
	}
}
