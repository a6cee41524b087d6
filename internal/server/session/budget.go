package session

import (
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
)

// Budget bounds the requests that a node has taken and not yet answered. The
// zero value is ready, and is safe for concurrent use.
type Budget struct {
	requests, bytes atomic.Int64
}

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

// Overloaded returns the answer to a request for which there is no room.
func Overloaded() *api.Response {
	return Refusal(api.Code_CODE_OVERLOADED, "the node has too much to do: retry after backing off")
}
