package follow

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
)

const (
	// A call's window is between these. The upper one is gRPC's own.
	minWindow, maxWindow = 128 << 10, 4 << 20
	// A window that has a claim is resized this often, to what its call carries in that time. That
	// is several round trips, so one that holds its call back grows.
	resizeEvery = 500 * time.Millisecond
)

// Claim is memory that a call holds.
type Claim interface {
	// Resize fails only if there is no room to grow.
	Resize(bytes int) error
	Release()
}

// window decides how much a node may send ahead of what has been delivered. It belongs to its call's goroutine.
type window struct {
	size int
	// outstanding is the credit that the node has, or has spent on responses that have yet to be taken.
	outstanding int
	// claim covers what is beyond minWindow. Without one the size is fixed.
	claim Claim
	// delivered counts the bytes of all the feed's calls.
	delivered *atomic.Int64

	period
}

// period is the time since a window was last resized.
type period struct {
	began           time.Time
	deliveredBefore int64
	taken           int64
	// starved means that a response has had to wait for want of credit.
	starved bool
}

func newWindow(size int, claim Claim, delivered *atomic.Int64) *window {
	return &window{size, size, claim, delivered, period{began: time.Now(), deliveredBefore: delivered.Load()}}
}

// take counts a response that the feed has taken, and returns the request that is due, or nil.
func (w *window) take(bytes, returned int) *api.PullRequest {
	w.outstanding -= bytes + returned
	w.taken += int64(bytes)
	w.delivered.Add(int64(bytes))
	before := w.size
	if w.claim != nil && time.Since(w.began) >= resizeEvery {
		w.resize()
	}
	switch spare := w.size - w.outstanding; {
	case spare >= w.size/4:
		w.outstanding = w.size
		return &api.PullRequest{Credit: uint32(spare)}
	case spare < 0 && w.size < before:
		return &api.PullRequest{MaxCredit: uint32(w.size)}
	}
	return nil
}

func (w *window) resize() {
	delivered, carried := w.delivered.Load(), w.taken
	if w.starved {
		// Such calls take turns, so what one has carried says little of what the consumer can take.
		carried = delivered - w.deliveredBefore
	}
	wanted := int(float64(carried) * resizeEvery.Seconds() / time.Since(w.began).Seconds())
	// It at most doubles, since a slow consumer looks fast until its buffers are full.
	wanted = min(max(wanted, minWindow), 2*w.size, maxWindow)
	if w.claim.Resize(max(wanted, w.outstanding)-minWindow) == nil {
		w.size = wanted
	}
	w.period = period{began: time.Now(), deliveredBefore: delivered}
}
