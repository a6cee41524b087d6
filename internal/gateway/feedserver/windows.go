package feedserver

import (
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
)

// shortageLasts is how long a refusal counts as a shortage. A window that needs room asks twice in that time.
const shortageLasts = time.Second

// windows divides memory among the calls of feeds. While a window cannot grow, it ends the calls
// that hold some for a consumer that has stopped. Their feeds go on, as after any broken call.
type windows struct {
	bytes     *quota.Quota
	laggards  quota.Laggards
	refusedAt atomic.Pointer[time.Time]
}

func newWindows(bytes *quota.Quota) *windows {
	w := &windows{bytes: bytes}
	w.refusedAt.Store(new(time.Time))
	w.laggards.Short = func() bool { return time.Since(*w.refusedAt.Load()) < shortageLasts }
	return w
}

// open takes a link that moves with the feed's consumer, and whose cut ends the call.
func (w *windows) open(caller quota.Caller, link quota.Link) follow.Claim {
	return &windowClaim{windows: w, claim: w.bytes.Open(caller), link: link}
}

// windowClaim belongs to its call's goroutine.
type windowClaim struct {
	windows *windows
	claim   *quota.Claim
	link    quota.Link
	// done is set while the claim holds memory.
	done func()
}

func (c *windowClaim) Resize(bytes int) error {
	if err := c.claim.Resize(bytes); err != nil {
		c.windows.refusedAt.Store(new(time.Now()))
		return err
	}
	switch {
	case bytes > 0 && c.done == nil:
		c.done = c.windows.laggards.Await(c.link)
	case bytes == 0 && c.done != nil:
		c.done()
		c.done = nil
	}
	return nil
}

func (c *windowClaim) Release() { _ = c.Resize(0) } // It does not grow.
