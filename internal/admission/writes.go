package admission

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	minLongWindow, maxLongWindow = 1 << 20, 8 << 20
	// A long write is slow when it takes queueDelay more than the quickest recent write.
	queueDelay = 60 * time.Millisecond
	// The quickest is forgotten after quickestFor, since the nearest majority may have changed.
	quickestFor = 30 * time.Second
	// One that is slow even in the smallest window is followed by a rest of restFactor times
	// the excess. maxLongRest lets the next start before it would be refused.
	restFactor, maxLongRest = 3, 400 * time.Millisecond
	// restoreWindow lets a holder load 16 MB a second even if each commit takes a quarter of a second.
	restoreWindow = 4 << 20
)

// longWindow bounds the bytes of a node's long writes in flight, by the delay that they cause.
// Every other client's write waits behind them on five nodes, so any fixed size is either too
// slow for a fast cluster or a second's work for a slow one. Its zero value is the smallest.
type longWindow struct {
	extra      int64
	quickest   time.Duration
	quickestAt clock.Mono
	restUntil  clock.Mono
	restoring  bool
}

// hasRoom reports whether a long write may start beside so many bytes of others.
func (w *longWindow) hasRoom(inFlight int64, now clock.Mono) bool {
	if w.restoring {
		return inFlight < max(w.size(), restoreWindow)
	}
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

// SetRestoring says whether the cluster is being restored. It then refuses every client, so long
// writes delay nobody, and need not rest. They still wait while this node or its peers have a backlog.
func (c *Controller) SetRestoring(restoring bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queues.long.restoring = restoring
}
