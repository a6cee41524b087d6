package admission

import (
	"errors"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// A request that is not long may read this much, which takes about a millisecond. A list
	// of 100 entries fits, unless many of them are of the largest kind.
	quickKeys, quickBytes = 2048, 256 << 10
	// A write that has passed over this many deleted keys or bytes, which takes about 50 ms,
	// gives way to any write that waits for the same range. Limits on live data are the batch's.
	maxDeletedKeys, maxDeletedBytes = 250_000, 64 << 20

	// signalAt is how many bytes of responses are worth sending although more will follow.
	signalAt = 256 << 10
	// Clients that take turns on a full node each get their answers one by one, and a frame for
	// each would cost as much as the requests. So the answer to a request that has queued for
	// longQueue, with more behind it, waits for the frame that its client is sent in any case.
	longQueue = WindowTime / 2
)

// ErrLong stops a request that has used up the allowance of its class. Lengthen comes next.
var ErrLong = errors.New("the request must run again as a long one")

// Job is what a ticket is for. Each time that it is queued, one of its methods is called.
type Job interface {
	// Run may wait on the disk.
	Run()
	// Refuse must not block.
	Refuse(*Refusal)
}

// Ticket is one request's claim on the node, from Client.Add to Finish. Whoever has the
// request may call its methods, and must not once it has passed the request on.
//
// The methods that the store calls also take a nil Ticket, for a request that bypasses admission.
type Ticket struct {
	client   *Client
	caller   *caller
	job      Job
	class    class
	standing standing
	// size is the request's memory, window its part of its flow's, and held that of its result.
	size, window, held int64
	// working is its part of memory.working.
	working int64
	hasSlot bool
	// ran means that it has been evaluated since it last started.
	ran bool
	// delayed means that it waited longQueue for its last turn.
	delayed bool

	// since is when it was queued, or when a write started.
	since clock.Mono
	times times
	next  *Ticket
}

func (t *Ticket) flow() *flow { return &t.client.flows[t.class] }

func (t *Ticket) setWindow(bytes int64) {
	t.flow().window += bytes - t.window
	t.client.controller.queues.window[t.class] += bytes - t.window
	t.window = bytes
}

// occupy sets all that the request holds besides its own memory, and frees its slot.
func (t *Ticket) occupy(window, held int64) {
	cl, c := t.client, t.client.controller
	freed := t.hasSlot || window < t.window
	if t.hasSlot {
		t.hasSlot = false
		c.queues.longRunning--
		cl.longRunning--
	}
	t.setWindow(window)
	c.memory.working, t.working = c.memory.working-t.working, 0
	if held != t.held {
		cl.charge(held - t.held)
		t.held = held
	}
	if freed && c.queues.waiting > 0 {
		c.queues.review(cl)
		c.dispatch()
	}
}

// Work is what a request has read so far.
type Work struct {
	Keys, Bytes int
	// Deleted keys are stepped over one by one until a compaction has dropped them.
	DeletedKeys, DeletedBytes int
	// Held is the memory that it now holds besides its result, such as keys that are yet to be sorted.
	Held int
}

// Proceed is called after each slice of a request's work. It returns nil, ErrLong or a *Refusal.
func (t *Ticket) Proceed(w Work) error {
	if t == nil {
		return nil
	}
	t.client.controller.slices.Add(1)
	switch {
	case t.client.gone.Load():
		return callerGone
	case t.class == system:
		return nil
	case t.class.long():
		return t.work(int64(w.Held))
	case w.Keys+w.DeletedKeys > quickKeys || w.Bytes+w.DeletedBytes > quickBytes:
		return ErrLong
	}
	return nil
}

// GiveWay follows Proceed for a write that other writes are waiting behind.
func (t *Ticket) GiveWay(w Work) error {
	if t != nil && t.class != system && (w.DeletedKeys > maxDeletedKeys || w.DeletedBytes > maxDeletedBytes) {
		return deletedKeys
	}
	return nil
}

// Long reports whether the request is in a long class.
func (t *Ticket) Long() bool { return t != nil && t.class.long() }

// NeedsSlot reports whether the request is long and has given up its place among the few of
// those that may run, so that it must be requeued first.
func (t *Ticket) NeedsSlot() bool { return t.Long() && !t.hasSlot }

// Ran says that the request has been read or evaluated, and now only waits for its answer
// to be confirmed. It has a result of the given size, and adds logged bytes to the log.
func (t *Ticket) Ran(result, logged int) {
	if t == nil {
		return
	}
	// An ordinary post logs a little more than it carries, which is not worth taking the lock.
	if t.ran = true; !t.class.long() && int64(logged) <= 2*t.size {
		return
	}
	c := t.client.controller
	c.mu.Lock()
	defer c.mu.Unlock()
	window := t.window
	if t.class.writes() {
		window = max(window, int64(logged))
	}
	t.occupy(window, int64(result))
}

// Park says that the request waits for something other than this node's work, such as a lease,
// and must not hold up others meanwhile. That lasts until it is queued again or finished.
func (t *Ticket) Park() {
	if t != nil {
		c := t.client.controller
		c.mu.Lock()
		defer c.mu.Unlock()
		t.occupy(0, 0)
		if t.stand(parked, c.gate.roundAt); t.client.WindowGrew() {
			t.client.owed = true
			t.client.signal()
		}
	}
}

// Requeue has the job run again in its turn.
func (t *Ticket) Requeue() { t.requeue(t.class, t.class) }

// Lengthen is Requeue for a request that was stopped with ErrLong.
func (t *Ticket) Lengthen() { t.requeue(t.class.lengthened(), t.class.lengthened()) }

// PassOn is Requeue for a request that has had its turn here, and is only to be sent to another
// node. It will wait in that node's queues, so it does not wait in these again.
func (t *Ticket) PassOn() { t.requeue(t.class, system) }

// requeue makes the ticket one of class k, which waits with those of class turn.
func (t *Ticket) requeue(k, turn class) {
	c, job := t.client.controller, t.job
	now := c.now()
	c.mu.Lock()
	t.occupy(0, 0)
	t.endParking(now)
	gone := t.client.gone.Load()
	if !gone {
		t.caller.held[t.class] -= t.size
		t.class = k
		t.caller.held[t.class] += t.size
		t.stand(open, now)
		c.queues.add(t, turn, now)
		c.dispatch()
	}
	c.mu.Unlock()
	if gone {
		job.Refuse(callerGone)
	}
}

// Finish ends the ticket of a request whose response, of the given encoded size, is ready to
// be sent. The client is charged its ResponseCost, and signalled within a millisecond
// unless it has a backlog. So it must also look for responses now and then by itself.
func (t *Ticket) Finish(size int) { t.finish(int64(ResponseCost(size))) }

func (t *Ticket) finish(cost int64) {
	cl, c := t.client, t.client.controller
	c.mu.Lock()
	defer c.mu.Unlock()
	c.memory.requests -= t.size
	t.caller.held[t.class] -= t.size
	now := c.gate.roundAt // which is recent enough, and saves reading the clock
	c.slow.note(t, now)
	t.earn(max(now, t.since))
	t.stand(uncounted, now)
	cl.callers.leave(t.caller)
	if t.window > 0 {
		// A write that was refused or redirected says nothing of how long replication takes.
		if t.ran && t.class == longWrite {
			c.queues.long.finished(t.window, now.Sub(t.since), now)
		} else if t.ran {
			c.queues.long.finished(0, now.Sub(t.since), now)
		}
	}
	t.occupy(0, cost)
	if t.delayed && cl.waiting > 0 && cl.unread.Load() < signalAt {
		return
	}
	// The answers to one frame of requests should share a frame, which costs more than they do.
	cl.owed = true
	if cl.waiting == 0 || cl.unread.Load() >= signalAt || !c.signalSoon(cl) {
		cl.signal()
	}
}
