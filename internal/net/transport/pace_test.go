package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

// pump moves chunks through p for so long, tells moved of each, and returns their rate.
func pump(t *testing.T, p *pacer, lasting time.Duration, moved func()) float64 {
	bytes := 0
	for began := time.Now(); time.Since(began) < lasting; bytes += chunkBytes {
		if err := p.wait(t.Context(), chunkBytes); err != nil {
			t.Fatal(err)
		}
		moved()
	}
	return float64(bytes) / lasting.Seconds()
}

func TestSnapshotsFindTheRateThatADiskCanSpare(t *testing.T) {
	// The slowest disk takes 100 ms for toleratedBytes alone, and its queue grows until the next revision.
	for capacity, limit := range map[float64]time.Duration{20e6: 115 * time.Millisecond, 125e6: 45 * time.Millisecond, 500e6: 40 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			// The disk takes any amount into its queue, as the page cache does.
			freeAt := time.Now()
			queued := func() time.Duration { return max(time.Until(freeAt), 0) }
			var longest time.Duration
			write := func() {
				freeAt = time.Now().Add(queued() + time.Duration(chunkBytes/capacity*float64(time.Second)))
				longest = max(longest, queued())
			}
			p := newPacer(0, queued)
			pump(t, p, 5*time.Second, write)
			longest = 0
			if reached := pump(t, p, 5*time.Second, write); reached < 0.8*capacity || longest > limit {
				t.Errorf("a disk of %.0f MB/s was given %.0f MB/s, and had a queue of %v", capacity/1e6, reached/1e6, longest)
			}
		})
	}
}

func TestTheRateOfSnapshotsUnderADelayThatTheyDoNotCause(t *testing.T) {
	for name, c := range map[string]struct {
		delay       time.Duration
		limit       int
		least, most float64
	}{
		"a moderate delay slows them in proportion": {delay: 40 * time.Millisecond, least: 40e6, most: 55e6},
		"no delay stops them":                       {delay: time.Minute, least: 0.95 * minRate, most: 1.05 * minRate},
		"the operator's limit holds":                {limit: 100e6, least: 95e6, most: 101e6},
		"it holds below the least rate too":         {delay: time.Minute, limit: 1e6, least: 0.95e6, most: 1.05e6},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPacer(c.limit, func() time.Duration { return c.delay })
			pump(t, p, 3*time.Second, func() {})
			if reached := pump(t, p, 3*time.Second, func() {}); reached < c.least || reached > c.most {
				t.Errorf("%s: they reached %.1f MB/s", name, reached/1e6)
			}
		})
	}
}

func TestTheRateOfSnapshotsRisesOnlyWhileItIsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(0, func() time.Duration { return 0 })
		pump(t, p, time.Minute, func() { time.Sleep(10 * time.Millisecond) })
		if limit := p.limiter.Limit(); limit != startRate {
			t.Errorf("a trickle has taken the limit to %.0f", limit)
		}
		pump(t, p, time.Second, func() {})
		time.Sleep(spellGap)
		pump(t, p, time.Millisecond, func() {})
		if limit := p.limiter.Limit(); limit != startRate {
			t.Errorf("a new spell has begun at %.0f", limit)
		}
	})
}
