package admission

import (
	"math"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// A caller's window is how many unanswered requests it may have at a node: as many as the node
// has answered for it in the last WindowTime, plus its part of SpareWindow. So the node always has
// work, and never more than it will soon finish, whatever a request costs. The rest of a backlog
// waits at the caller, where it costs the node nothing.
//
// A distant caller adds the answers of one round trip, since that many are only on their way.
//
// A write that waits long for a slow follower counts as several answers, by twice its time from leaving the queue. Or the window would hold a caller
// below its own rate for as long as that lasted. The node tells those as part of the spare window, unless it has had a long queue itself.
//
// A parked request takes no room, since it waits for something other than this node's work.
const (
	// WindowTime is above the longest round trip that the defaults allow for, or replication alone
	// would fill a window.
	WindowTime = 200 * time.Millisecond
	// SpareWindow lets a caller that has been quiet send a burst.
	SpareWindow = 512
	// longestCredited bounds that time, since a window that followed a flood's would grow for ever.
	longestCredited = 600 * time.Millisecond
	// For waryFor after it has had a long queue, a node counts no request as earned. Its callers may all have
	// backlogs, and each would take the whole of SpareWindow before it heard that the others had.
	waryFor = 2 * time.Second
)

// Recent counts events, and forgets them exponentially. At a steady rate it has those of one WindowTime.
type Recent struct {
	count float64
	at    clock.Mono
}

// Count returns the count as of now.
func (r *Recent) Count(now clock.Mono) float64 {
	// Shorter steps would change the count by too little to be worth the exponential.
	if elapsed := now.Sub(r.at); elapsed >= time.Millisecond {
		r.count, r.at = r.count*math.Exp(-float64(elapsed)/float64(WindowTime)), now
	}
	return r.count
}

// Add adds n, which may be negative.
func (r *Recent) Add(n float64, now clock.Mono) { r.count = r.Count(now) + n }

// windows is what a node knows of all its callers' windows together. It changes only under the
// controller's lock, and its atomic counts may be read without it.
type windows struct {
	// open counts the requests that take room in a window, and callers those who have any.
	open    int
	callers atomic.Int64
	// unearned is how far open is above the answers of the last WindowTime. Only those requests use
	// up SpareWindow, so a node that answers promptly has all of it to offer, however much it serves.
	unearned atomic.Int64
	answers  Recent
	// delayedAt is when a request last left a long queue, or zero.
	delayedAt clock.Mono
	// fullSince is since when unearned has been above SpareWindow, or zero.
	fullSince atomic.Int64
}

// spare returns each caller's part of SpareWindow: all that is unused, and at least an equal share.
func (w *windows) spare() int {
	return int(max(SpareWindow-w.unearned.Load(), SpareWindow/max(w.callers.Load(), 1), 1))
}

// standing says how a ticket counts in its caller's window.
type standing uint8

const (
	uncounted standing = iota
	open
	parked
)

// stand changes how the ticket counts. A request of the system class never does.
func (t *Ticket) stand(s standing, now clock.Mono) {
	if t.class != system && s != t.standing {
		t.count(-1)
		t.standing = s
		t.count(1)
		t.client.controller.windows.review(now)
	}
}

func (t *Ticket) count(n int) {
	cl, w := t.client, &t.client.controller.windows
	switch t.standing {
	case uncounted:
	case parked:
		cl.parked.Add(int64(n))
	case open:
		had := t.caller.open > 0
		if t.caller.open += n; had != (t.caller.open > 0) {
			w.callers.Add(int64(n))
			cl.openCallers += n
		}
		cl.open += n
		w.open += n
	}
}

func (w *windows) wary(now clock.Mono) bool {
	return w.delayedAt != 0 && now.Sub(w.delayedAt) <= waryFor
}

// earn counts the answer to a request that is being finished.
func (t *Ticket) earn(now clock.Mono) {
	cl, w, extra := t.client, &t.client.controller.windows, 0.0
	if t.ran && t.class.writes() && !w.wary(now) {
		extra = max(2*float64(min(now.Sub(t.since), longestCredited))/float64(WindowTime)-1, 0)
	}
	if t.standing == open {
		w.answers.Add(1+extra, now)
	}
	cl.answers.Add(1+extra, now)
	if extra > 0 || cl.extraWindow.Load() > 0 {
		cl.slowWrites.Add(extra, now)
		cl.extraWindow.Store(int64(cl.slowWrites.Count(now)) / int64(max(cl.openCallers, 1)))
	}
}

// review follows a change in the open requests.
func (w *windows) review(now clock.Mono) {
	unearned := int64(w.open)
	if !w.wary(now) {
		unearned = max(unearned-int64(w.answers.Count(now)), 0)
	}
	if unearned == w.unearned.Load() {
		return
	}
	if w.unearned.Store(unearned); unearned <= SpareWindow {
		w.fullSince.Store(0)
	} else if w.fullSince.Load() == 0 {
		w.fullSince.Store(int64(now))
	}
}

// Window returns what the client's next frame must tell it: its part of the spare window, and
// how many of its requests are parked.
func (cl *Client) Window() (spare, parked uint32) {
	count := cl.parked.Load()
	cl.toldParked.Store(count)
	return uint32(cl.controller.windows.spare() + int(cl.extraWindow.Load())), uint32(count)
}

// WindowGrew reports whether so many requests have been parked since the last call to Window
// that the client may be holding others back needlessly.
func (cl *Client) WindowGrew() bool {
	untold := cl.parked.Load() - cl.toldParked.Load()
	return untold > 0 && untold >= int64(cl.controller.windows.spare()/4)
}

// Room returns how many more requests the client may add, if the node is enforcing windows.
//
// It does that only once it has been full for WindowTime. A sender that keeps no window, as in
// release 0.2, sends all that a failover has held up at once, and is best served by a queue.
func (cl *Client) Room() (room int, enforced bool) {
	c := cl.controller
	since := clock.Mono(c.windows.fullSince.Load())
	if since == 0 {
		return 0, false
	}
	now := c.now()
	if now.Sub(since) < WindowTime {
		return 0, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// A sender that keeps its window does so by older counts than these, and may be far away. So it is allowed twice as much.
	limit := 2 * (c.windows.spare()*max(cl.openCallers, 1) + int(cl.answers.Count(now)))
	return max(limit-cl.open, 0), true
}
