package quota

import (
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/net/rpc"
)

const (
	// unreadBytes has room for 128 full windows.
	unreadBytes = 128 * rpc.StreamWindow
	// unreadReviews in a row must find a stream behind. A busy one is often between two reads.
	unreadReviews = 4
)

// unread counts what gRPC may have buffered for one stream whose handler does not keep up with it. gRPC takes a
// window's worth unasked, and does not say how much. So this counts all that the connection has received since
// the stream was last found waiting, less the stream's own messages, and cuts the connection if that has no room.
type unread struct {
	link  Link
	claim *Claim
	// waiting means that the handler has had every message, or that Inbox.waiting counts the stream.
	waiting atomic.Bool
	// read adds up the messages so far.
	read atomic.Int64

	mu sync.Mutex
	// reviews is nil while the stream is waiting or has ended.
	reviews *time.Timer
	ended   bool
	behind  int
	// others is what the link had moved beside the stream's messages, when the stream was last found waiting.
	others int64
}

// newUnread returns nil for a connection that cannot be measured.
func newUnread(link Link, claim *Claim) *unread {
	if link.Moved == nil {
		return nil
	}
	// The first window may have come with the call.
	u := &unread{link: link, claim: claim, others: max(link.Moved()-rpc.StreamWindow, 0)}
	u.took(0)
	return u
}

// asks precedes each read.
func (u *unread) asks() {
	if u != nil {
		u.waiting.Store(true)
	}
}

// took follows each read.
func (u *unread) took(size int) {
	if u == nil {
		return
	}
	u.read.Add(int64(size))
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.waiting.Store(false); u.reviews == nil && !u.ended {
		u.reviews = time.AfterFunc(reviewEvery, u.review)
	}
}

func (u *unread) review() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended {
		return
	}
	if u.waiting.Load() {
		u.reviews, u.behind, u.others = nil, 0, u.link.Moved()-u.read.Load()
		u.claim.Release()
		return
	}
	buffered := min(max(u.link.Moved()-u.others-u.read.Load(), 0), rpc.StreamWindow)
	if u.behind++; u.behind >= unreadReviews && u.claim.Resize(int(buffered)) != nil {
		u.link.Cut()
	}
	u.reviews.Reset(reviewEvery)
}

func (u *unread) end() {
	if u == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended = true; u.reviews != nil {
		u.reviews.Stop()
	}
	u.claim.Release()
}
