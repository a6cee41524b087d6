package quota

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/net/rpc/pace"
)

const (
	// unreadBytes has room for 128 full windows.
	unreadBytes = 128 * rpc.StreamWindow
	// unreadReviews in a row must find a stream behind. A busy one is often between two reads.
	unreadReviews = 4
)

// unreads counts what gRPC may have buffered for streams whose handlers do not keep up with them, and cuts a
// connection for which that has no room. gRPC takes a window's worth for each stream unasked, and does not say
// how much. But it cannot have more than the connection has received since the stream last had to wait.
type unreads struct {
	quota *Quota

	mu    sync.Mutex
	conns map[*pace.Conn]*unreadConn
}

// unreadConn is a connection with streams that are behind.
type unreadConn struct {
	claim   *Claim
	streams int
	// sum adds up their bounds, and since is the least of their own.
	sum, since int64
}

// unread follows one stream.
type unread struct {
	all    *unreads
	conn   *pace.Conn
	caller Caller
	// waiting means that the handler has had every message, or that Inbox.waiting counts the stream.
	waiting atomic.Bool
	// read adds up the messages after since.
	read atomic.Int64

	mu sync.Mutex
	// reviews is nil while the stream is waiting.
	reviews *time.Timer
	ended   bool
	behind  int
	// since is what the connection had received when the stream began, or was last found waiting.
	since int64
	// bound is its part of its connection's sum, once counted is set.
	bound   int64
	counted bool
}

// follow returns nil for a connection that cannot be measured.
func (all *unreads) follow(call context.Context) *unread {
	conn := pace.ConnOf(call)
	if conn == nil {
		return nil
	}
	u := &unread{all: all, conn: conn, caller: CallerOf(call), since: conn.Received.Load()}
	u.took(0)
	return u
}

// count gives a stream its latest bound, and reports whether there is room. It needs the stream's lock, as forget does.
func (all *unreads) count(u *unread) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	c, received := all.conns[u.conn], u.conn.Received.Load()
	if c == nil {
		c = &unreadConn{claim: all.quota.Open(u.caller), since: received}
		all.conns[u.conn] = c
	}
	if !u.counted {
		u.counted, c.since = true, min(c.since, u.since)
		c.streams++
	}
	bound := min(max(received-u.since-u.read.Load(), 0), rpc.StreamWindow)
	c.sum, u.bound = c.sum+bound-u.bound, bound
	return c.claim.Resize(int(min(c.sum, received-c.since))) == nil
}

func (all *unreads) forget(u *unread) {
	if !u.counted {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	c := all.conns[u.conn]
	c.sum, u.bound, u.counted = c.sum-u.bound, 0, false
	if c.streams--; c.streams == 0 {
		c.claim.Release()
		delete(all.conns, u.conn)
	}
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
		u.reviews, u.behind, u.since = nil, 0, u.conn.Received.Load()
		u.read.Store(0)
		u.all.forget(u)
		return
	}
	if u.behind++; u.behind >= unreadReviews && !u.all.count(u) {
		u.conn.Close()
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
	u.all.forget(u)
}
