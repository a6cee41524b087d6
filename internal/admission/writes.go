package admission

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// minWrites carries 500 slow writes a second. Below that the delay is not of this node's
	// writes' making. maxWrites is what the busiest range is owed after a failover.
	minWrites, maxWrites = 128, 8192
	// A write is slow from slowWrite, which is 100 ms beyond the longest round trip that the
	// defaults allow for. Each quicker one raises the limit by growth.
	slowWrite = 250 * time.Millisecond
	growth    = 0.125
)

// writeLimit bounds how many writes a node has in flight while it is short of CPU.
//
// Nearly all of a write's cost comes after it has started, and falls on five nodes. So the
// gate alone lets in seconds of work each time that it opens, and renewals queue behind that.
// Like TCP's congestion window, the limit falls while writes are slow and rises with each one
// that is quick. Slow writes count only while the node is short of CPU, since
// holding others back does nothing for a write that waits out a failover.
type writeLimit struct {
	inFlight int
	// withheld is how far the limit is below maxWrites.
	withheld float64
	shrunkAt clock.Mono
}

func (w *writeLimit) limit() float64 { return maxWrites - w.withheld }

func (w *writeLimit) hasRoom() bool { return float64(w.inFlight) < w.limit() }

// finished follows a write that was in flight. A slow one lowers the limit to as many as would
// have made it quick. One that started before the last such step says nothing of the present
// limit, and heeding it would take one episode of delay for many.
func (w *writeLimit) finished(shortOfCPU bool, started, now clock.Mono) {
	switch took := now.Sub(started); {
	case !shortOfCPU || took <= slowWrite:
		w.withheld = max(w.withheld-growth, 0)
	case started > w.shrunkAt:
		share := min(float64(slowWrite)/float64(took), 0.75)
		w.withheld, w.shrunkAt = maxWrites-max(min(w.limit(), float64(w.inFlight))*share, minWrites), now
	}
}

const (
	minLongWindow, maxLongWindow = 1 << 20, 8 << 20
	// A long write is slow when it takes queueDelay more than the quickest recent write.
	queueDelay = 60 * time.Millisecond
	// The quickest is forgotten after quickestFor, since the nearest majority may have changed.
	quickestFor = 30 * time.Second
	// One that is slow even in the smallest window is followed by a rest of restFactor times
	// the excess. maxLongRest lets the next start before it would be refused.
	restFactor, maxLongRest = 3, longWait * 4 / 5
)

// longWindow bounds the bytes of a node's long writes in flight, by the delay that they cause.
// Every other client's write waits behind them on five nodes, so any fixed size is either too
// slow for a fast cluster or a second's work for a slow one. Its zero value is the smallest.
type longWindow struct {
	extra      int64
	quickest   time.Duration
	quickestAt clock.Mono
	restUntil  clock.Mono
}

// hasRoom reports whether a long write may start beside so many bytes of others.
func (w *longWindow) hasRoom(inFlight int64, now clock.Mono) bool {
	return inFlight < w.size() && now >= w.restUntil
}

func (w *longWindow) size() int64 { return minLongWindow + w.extra }

// finished follows each write. bytes is zero unless it was long.
func (w *longWindow) finished(bytes int64, took time.Duration, now clock.Mono) {
	if w.quickestAt == 0 || took <= w.quickest || now.Sub(w.quickestAt) > quickestFor {
		w.quickest, w.quickestAt = took, now
	}
	switch excess := took - w.quickest - queueDelay; {
	case excess <= 0:
		w.extra = min(w.extra+bytes/8, maxLongWindow-minLongWindow)
	case w.extra > 0:
		w.extra = max(w.extra-bytes, 0)
	default:
		// Many small ones share the window, and so share the rest.
		rest := min(restFactor*excess, maxLongRest) * time.Duration(min(bytes, minLongWindow)) / minLongWindow
		w.restUntil = max(w.restUntil, now.Add(rest))
	}
}
