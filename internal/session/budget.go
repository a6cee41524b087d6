package session

import (
	"fmt"
	"sync/atomic"

	"tallybrook.example/leasekeeper/api"
)

// A failover parks everything that a range is sent for about 1.1 s. For the
// busiest merchant that is 27,500 requests, perhaps all from one client.
const (
	streamRequests = 32 << 10
	streamBytes    = 64 << 20
	nodeRequests   = 2 * streamRequests
	nodeBytes      = 4 * streamBytes
	// nodeUnread is where all streams' unread responses make the node crowded.
	nodeUnread = 256 << 20
)

// The limits as refusals name them. NodeLimit is that of Budget.Take.
var (
	NodeLimit         = fmt.Sprintf("%d requests or %d MiB in flight on a node", nodeRequests, nodeBytes>>20)
	streamLimit       = fmt.Sprintf("%d requests or %d MiB in flight on a stream", streamRequests, streamBytes>>20)
	backlogLimit      = fmt.Sprintf("%v of backlog on a stream", maxQueueWait)
	nodeUnreadLimit   = fmt.Sprintf("%d MiB of unread responses on a node", nodeUnread>>20)
	streamUnreadLimit = fmt.Sprintf("%d MiB of unread responses on a stream", unreadBytes>>20)
)

// Budget bounds the requests that a node has taken and not yet answered, and
// the responses that are unread. The zero value is ready, and is safe for concurrent use.
type Budget struct {
	// Refused, if set, is told of each request that a limit leaves no room for.
	Refused func()

	// working counts the workers that are running a request or giving way.
	working                 atomic.Int64
	requests, bytes, unread atomic.Int64
}

func (b *Budget) crowded() bool { return b.unread.Load() >= nodeUnread }

// Take reports whether there is room for a request of the given size. If there
// is, the caller must Return it.
func (b *Budget) Take(size int) bool {
	requests, bytes := b.requests.Add(1), b.bytes.Add(int64(size))
	if requests > nodeRequests || bytes > nodeBytes {
		b.Return(size)
		return false
	}
	return true
}

// Return undoes Take.
func (b *Budget) Return(size int) {
	b.requests.Add(-1)
	b.bytes.Add(-int64(size))
}

// Refusal returns a response that carries an error.
func Refusal(code api.Code, message string) *api.Response {
	return &api.Response{Error: &api.Error{Code: code, Message: message}}
}

// Overloaded returns the answer to a request for which a limit leaves no room.
func (b *Budget) Overloaded(limit string) *api.Response {
	if b.Refused != nil {
		b.Refused()
	}
	return Refusal(api.Code_CODE_OVERLOADED, "overloaded at the limit of "+limit+": retry after backing off")
}
