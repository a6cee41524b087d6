package admission

// CallOverhead is the memory of a unary call beyond its request, most of it a goroutine's stack.
const CallOverhead = 8 << 10

// Arrival counts the memory of one unary call, from before its request is read until it is
// answered. Reserve and the queues see a request only once it has been decoded, and by its
// encoded size, so this has limits of its own. Large calls cannot take the room of small ones.
type Arrival struct {
	controller *Controller
	bytes      int64
}

// Arrive begins a call. The caller must End it.
func (c *Controller) Arrive() Arrival { return Arrival{controller: c} }

// Claim adds to the call's memory, or returns false and gives all of it back. The last call to
// be let in may pass the limit, so any one has room, however small the budget.
func (a *Arrival) Claim(bytes int) bool {
	if bytes == 0 && a.bytes > 0 {
		return true
	}
	m, want := &a.controller.memory, max(a.bytes, CallOverhead)+int64(bytes)
	a.End()
	pool, limit := m.arrivals(want)
	for others := pool.Load(); others < limit; others = pool.Load() {
		if pool.CompareAndSwap(others, others+want) {
			a.bytes = want
			return true
		}
	}
	return false
}

// End gives the call's memory back.
func (a *Arrival) End() {
	pool, _ := a.controller.memory.arrivals(a.bytes)
	pool.Add(-a.bytes)
	a.bytes = 0
}
