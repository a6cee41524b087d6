package admission

import (
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/rules/batch"
)

const (
	// A failover parks all that the busiest merchant is sent for about a second, which is
	// 25,000 requests. Half of minBudget holds them.
	minBudget, maxBudget = 96 << 20, 512 << 20

	// requestOverhead and responseOverhead are the memory of each beyond its encoding.
	requestOverhead, responseOverhead = 512, 128

	// A client's requests stop running while it has clientUnread bytes of responses to read.
	// Results that were already on their way are kept up to twice that.
	clientUnread = 16 << 20
	// crowdedUnread applies instead once all the memory for responses is in use. It leaves
	// room for small results, so callers that do not read cannot stop those that do.
	crowdedUnread = 16 << 10
	// A result of up to smallResult is always kept, since a refusal would be no smaller.
	smallResult = 256
)

// Budget returns Config.Memory for a process that may use limit bytes in all.
func Budget(limit int64) int64 { return min(max(limit/16, minBudget), maxBudget) }

// memory counts requests from their arrival to their answer, and responses from then until
// they have been sent. Each kind has half of the budget.
type memory struct {
	half int64
	// requests is guarded by the controller's lock. unread changes only under it.
	requests int64
	unread   atomic.Int64
	// working is what long requests hold while they run, and is guarded by the lock too.
	working int64
	// reserved, under the lock as well, is the part of requests that Reserve has counted.
	reserved shares
	// gathered is the part of unread that is held by calls which have more requests to send.
	gathered atomic.Int64
	arrivals arrivals
}

// takes reports whether there is room for a request, whose caller already has held bytes in
// flight in its class. The last half is for callers that use little, and the last quarter for
// small requests, so that no caller can fill the node against the others.
func (m *memory) takes(k class, size, held int64) bool {
	switch total := m.requests + size; {
	case k == system:
		return held+size <= m.half
	case total <= m.half/2:
		return true
	case held+size > m.half/8:
		return false
	case k.long():
		return total <= m.half*3/4
	default:
		return total <= m.half
	}
}

// keeps reports whether there is room for a finished result, beside its client's unread ones.
func (m *memory) keeps(size int, unread int64) bool {
	return size <= smallResult || unread+int64(size) <= crowdedUnread || unread < max(2*clientUnread, m.half/4) && !m.crowded()
}

func (m *memory) crowded() bool { return m.unread.Load() >= m.half }

// roomForLong leaves half of the memory for responses to ordinary requests.
func (m *memory) roomForLong() bool { return m.unread.Load() < m.half/2 }

// runsLong is roomForLong for a request that waits its turn. What has been gathered is not held
// against it, since the request may be the very one that would let that memory go.
func (m *memory) runsLong() bool { return m.unread.Load()-m.gathered.Load() < m.half/2 }

// Crowded reports whether all the memory for responses is in use.
func (c *Controller) Crowded() bool { return c.memory.crowded() }

// ShortOfRoomToRespond reports whether long requests are being kept waiting by responses that have not been read.
func (c *Controller) ShortOfRoomToRespond() bool { return !c.memory.runsLong() }

// reading reports whether the client has read enough of its responses to be given more.
func (cl *Client) reading() bool {
	unread := cl.unread.Load()
	return unread < crowdedUnread || unread < clientUnread && !cl.controller.memory.crowded()
}

// HasRoom reports whether a finished result of the given size may be kept for the client.
func (cl *Client) HasRoom(size int) bool { return cl.controller.memory.keeps(size, cl.unread.Load()) }

// HasRoom is the client's, for a caller that has nothing unread.
func (c *Controller) HasRoom(size int) bool { return c.memory.keeps(size, 0) }

// HasRoom is the client's for the ticket's result. One that Ran has counted has its room already.
func (t *Ticket) HasRoom(size int) bool { return t.held > 0 || t.client.HasRoom(size) }

// ResponseCost returns what a response of the given encoded size counts for.
func ResponseCost(size int) int { return size + responseOverhead }

// Hold counts bytes of responses against the client, until Release.
func (cl *Client) Hold(bytes int) { cl.Release(-bytes) }

// Release undoes Hold, or the charge that Ticket.Finish made.
func (cl *Client) Release(bytes int) {
	if bytes == 0 {
		return
	}
	c := cl.controller
	c.mu.Lock()
	defer c.mu.Unlock()
	cl.charge(-int64(bytes))
	if c.queues.waiting > 0 {
		c.queues.review(cl)
		c.dispatch()
	}
}

// charge does nothing once the client has gone, since Close gave back all that it held.
func (cl *Client) charge(bytes int64) {
	if !cl.gone.Load() {
		cl.unread.Add(bytes)
		cl.controller.memory.unread.Add(bytes)
		if cl.gathers.Load() {
			cl.controller.memory.gathered.Add(bytes)
		}
	}
}

// Gather is Hold for a result that is still being put together, and may yet be refused.
// A client that uses it must use Hold for nothing else.
func (cl *Client) Gather(bytes int) bool {
	// One such result always has room, however small the budget.
	alone := cl.unread.Load()+clientUnread > cl.controller.memory.unread.Load()
	if !alone && !cl.controller.memory.roomForLong() {
		cl.controller.CountRefusal(NoRoomForResponse)
		return false
	}
	cl.gathers.Store(true)
	cl.Hold(bytes)
	return true
}

// work counts what a long request holds while it runs, or refuses it. The number of those that
// run follows the cores and not the memory, and each can hold a whole range.
//
// Only the others' memory counts against it, so one always has room, and the largest gives way last.
func (t *Ticket) work(held int64) error {
	if held <= max(t.working, batch.MaxResultBytes) {
		return nil
	}
	c := t.client.controller
	c.mu.Lock()
	defer c.mu.Unlock()
	others := c.memory.working - t.working
	if others >= c.memory.half/2 {
		c.memory.working, t.working = others, 0
		return noRoomToWork
	}
	c.memory.working, t.working = others+held, held
	return nil
}

// Reserve counts a request of the given size that waits outside the queues, as one does
// while the node routes it. If there is room, Unreserve must follow.
func (c *Controller) Reserve(caller CallerID, size int) *Refusal {
	// The request needs room again when it reaches its queue, perhaps on this node.
	limit, refusal := c.memory.half*3/4, noRoomForRequest
	if size >= largeRequest {
		limit, refusal = c.memory.half/2, noRoomForLarge
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.memory.requests+int64(size) > c.memory.reserved.limitFor(caller, limit, c.memory.half/8) && !c.memory.reserved.entitled(caller, int64(size)) {
		return refusal
	}
	c.memory.reserved.add(caller, int64(size))
	c.memory.requests += int64(size)
	return nil
}

// Unreserve undoes Reserve.
func (c *Controller) Unreserve(caller CallerID, size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.memory.reserved.add(caller, -int64(size))
	c.memory.requests -= int64(size)
}

func noRoom(k class) *Refusal {
	if k.long() {
		return noRoomForLarge
	}
	return noRoomForRequest
}
