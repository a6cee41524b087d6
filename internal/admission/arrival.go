package admission

import "sync"

// CallOverhead is the memory of a unary call beyond its request, most of it a goroutine's stack.
const CallOverhead = 8 << 10

const largeCall = CallOverhead + largeRequest

// arrivals is what Arrivals hold. Large calls cannot take the room of small ones.
type arrivals struct {
	mu           sync.Mutex
	small, large shares
}

// Arrival counts the memory of one unary call, from before its request is read until it is
// answered. Reserve and the queues see a request only once it has been decoded, and by its
// encoded size, so this has limits of its own. Neither is below Reserve's.
type Arrival struct {
	memory *memory
	caller CallerID
	bytes  int64
}

// Arrive begins a call, which must be ended with End.
func (c *Controller) Arrive(caller CallerID) Arrival {
	return Arrival{memory: &c.memory, caller: caller}
}

// pool returns where a call of the given size counts, with the limit there and the spare room beyond it.
func (m *memory) pool(bytes int64) (pool *shares, limit, spare int64) {
	if bytes >= largeCall {
		return &m.arrivals.large, m.half / 2, m.half / 4
	}
	return &m.arrivals.small, m.half, m.half / 8
}

// Claim adds to the call's memory, or returns false and gives all of it back. The last call to
// be let in may pass the limit, so any one has room, however small the budget.
func (a *Arrival) Claim(bytes int) bool {
	if bytes == 0 && a.bytes > 0 {
		return true
	}
	want := max(a.bytes, CallOverhead) + int64(bytes)
	a.memory.arrivals.mu.Lock()
	defer a.memory.arrivals.mu.Unlock()
	a.release()
	pool, limit, spare := a.memory.pool(want)
	if pool.total >= pool.limitFor(a.caller, limit, spare) && !pool.entitled(a.caller, want) {
		return false
	}
	pool.add(a.caller, want)
	a.bytes = want
	return true
}

// Large reports whether the call takes the room of large ones.
func (a *Arrival) Large() bool { return a.bytes >= largeCall }

// End gives the call's memory back.
func (a *Arrival) End() {
	a.memory.arrivals.mu.Lock()
	defer a.memory.arrivals.mu.Unlock()
	a.release()
}

func (a *Arrival) release() {
	if a.bytes > 0 {
		pool, _, _ := a.memory.pool(a.bytes)
		pool.add(a.caller, -a.bytes)
		a.bytes = 0
	}
}

// ShortOfRoomToArrive reports whether large calls are being kept out by those that are in flight.
func (c *Controller) ShortOfRoomToArrive() bool {
	c.memory.arrivals.mu.Lock()
	defer c.memory.arrivals.mu.Unlock()
	pool, limit, _ := c.memory.pool(largeCall)
	return pool.total >= limit
}
