package admission

import (
	"sync"
	"sync/atomic"
)

// CallOverhead is the memory of a unary call beyond its request, most of it a goroutine's stack.
const CallOverhead = 8 << 10

// arrivals is what Arrivals hold. Large calls cannot take the room of small ones.
type arrivals struct {
	small atomic.Int64

	// mu guards the rest.
	mu    sync.Mutex
	large int64
	// byCaller has each connection's part of large.
	byCaller map[string]int64
}

// Arrival counts the memory of one unary call, from before its request is read until it is
// answered. Reserve and the queues see a request only once it has been decoded, and by its
// encoded size, so this has limits of its own. Neither is below Reserve's.
type Arrival struct {
	memory *memory
	caller string
	bytes  int64
}

// Arrive begins a call, on the connection that caller names. The caller must End it.
func (c *Controller) Arrive(caller string) Arrival {
	return Arrival{memory: &c.memory, caller: caller}
}

func isLargeCall(bytes int64) bool { return bytes >= CallOverhead+largeRequest }

// Claim adds to the call's memory, or returns false and gives all of it back. The last call to
// be let in may pass the limit, so any one has room, however small the budget.
func (a *Arrival) Claim(bytes int) bool {
	if bytes == 0 && a.bytes > 0 {
		return true
	}
	want, claim := max(a.bytes, CallOverhead)+int64(bytes), a.claimSmall
	if a.End(); isLargeCall(want) {
		claim = a.claimLarge
	}
	if !claim(want) {
		return false
	}
	a.bytes = want
	return true
}

func (a *Arrival) claimSmall(bytes int64) bool {
	pool := &a.memory.arrivals.small
	for others := pool.Load(); others < a.memory.half; others = pool.Load() {
		if pool.CompareAndSwap(others, others+bytes) {
			return true
		}
	}
	return false
}

// claimLarge keeps further room for connections that hold little. A slow sender's calls hold
// their memory for as long as their bytes take, and would otherwise shut all others out.
func (a *Arrival) claimLarge(bytes int64) bool {
	pool, limit := &a.memory.arrivals, a.memory.half/2
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if pool.byCaller[a.caller] < limit/8 {
		limit += limit / 2
	}
	if pool.large >= limit {
		return false
	}
	if pool.byCaller == nil {
		pool.byCaller = map[string]int64{}
	}
	pool.large += bytes
	pool.byCaller[a.caller] += bytes
	return true
}

// End gives the call's memory back.
func (a *Arrival) End() {
	pool, bytes := &a.memory.arrivals, a.bytes
	if a.bytes = 0; !isLargeCall(bytes) {
		pool.small.Add(-bytes)
		return
	}
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.large -= bytes
	if pool.byCaller[a.caller] -= bytes; pool.byCaller[a.caller] == 0 {
		delete(pool.byCaller, a.caller)
	}
}
