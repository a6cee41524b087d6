package quota

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// cutAfter returns when a link is cut in a lasting shortage, or 0 if it outlasts five minutes.
// acked is what its peer has acknowledged after each time, beyond the 9 MB that it took at once.
func cutAfter(t *testing.T, full bool, acked func(time.Duration) int64) (after time.Duration) {
	synctest.Test(t, func(*testing.T) {
		var cut atomic.Int64
		began, laggards := time.Now(), Laggards{Short: func() bool { return true }, Grace: StallTime}
		peer := func() (int64, bool) { return 9<<20 + acked(time.Since(began)), full }
		done := laggards.Await(outgoing(peer, nil, func() { cut.Store(int64(time.Since(began))) }))
		time.Sleep(5 * time.Minute)
		done()
		after = time.Duration(cut.Load())
	})
	return after
}

// These are Linux's steps for a reader at 100 KB/s whose receive buffer has grown to 9 MB.
const step, stepEvery = 640 << 10, 6500 * time.Millisecond

func TestASteadyReaderWhoseKernelAcknowledgesInStepsIsNotCut(t *testing.T) {
	for name, acked := range map[string]func(time.Duration) int64{
		"at 100 KB/s": func(d time.Duration) int64 { return int64(d/stepEvery) * step },
		"that slows to the least speed": func(d time.Duration) int64 {
			if d < stepEvery {
				return 0
			}
			if d < stepEvery+reviewEvery {
				return 1 << 10 // A review can fall within a step.
			}
			return step + int64((d-stepEvery)/(step/progressBytes*StallTime))*step
		},
	} {
		if after := cutAfter(t, true, acked); after != 0 {
			t.Errorf("a reader %s was cut off after %v", name, after)
		}
	}
}

func TestAReaderThatStopsIsCut(t *testing.T) {
	never := func(time.Duration) int64 { return 0 }
	for name, test := range map[string]struct {
		full   bool
		acked  func(time.Duration) int64
		within time.Duration
	}{
		"with room in its buffer": {false, never, StallTime + reviewEvery},
		"with a full buffer":      {true, never, Patience - reviewEvery},
		"from a high speed":       {true, func(d time.Duration) int64 { return int64(min(d, time.Minute) / 100) }, time.Minute + Patience},
		"after a step":            {true, func(d time.Duration) int64 { return min(int64(d/stepEvery), 1) * step }, stepEvery + 34*time.Second},
		"after a huge step":       {true, func(d time.Duration) int64 { return min(int64(d/stepEvery), 1) << 30 }, stepEvery + 52*time.Second},
		"but for a trickle":       {true, func(d time.Duration) int64 { return int64(d/(2*time.Second)) << 10 }, Patience},
	} {
		if after := cutAfter(t, test.full, test.acked); after == 0 || after > test.within {
			t.Errorf("a reader that stops %s was cut off after %v", name, after)
		}
	}
}

func TestAShortageThatPassesCutsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		laggards := Laggards{Short: func() bool { return time.Since(began)%StallTime != 0 }, Grace: StallTime}
		defer laggards.Await(Link{Moved: func() int64 { return 0 }, Cut: func() { t.Error("a link was cut") }})()
		time.Sleep(time.Minute)
	})
}
