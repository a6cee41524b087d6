package admission

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// A request is refused once it has waited maxWait. Windows keep queues well below that unless
	// the node stalls, and the refusal still comes before a client would try another replica.
	maxWait = 750 * time.Millisecond

	// The windows bound the bytes of writes that have started and have not been answered.
	// Those are ahead of every later write in the logs, the links and the engines of five
	// nodes, where nothing can overtake them. 4 MiB carries 130 MB/s at a round trip of 30 ms.
	clientWindow = 4 << 20
	writeWindow  = 16 << 20
)

// flow is one client's queue for one class.
type flow struct {
	lanes
	// window is the memory of its started writes.
	window int64
	// next is the following flow in its ring, while inRing.
	next   *flow
	inRing bool
	// limit is the last to have held it back, at limitedAt.
	limit     Limit
	limitedAt clock.Mono
}

// ring has the flows of one class that are waiting for a turn. A flow that is held back for
// its own client's sake leaves the ring, so that thousands of those cost the others nothing.
type ring struct{ first, last *flow }

func (r *ring) push(f *flow) {
	if f.inRing = true; r.first == nil {
		r.first = f
	} else {
		r.last.next = f
	}
	r.last = f
}

func (r *ring) pop() *flow {
	f := r.first
	r.first, f.next, f.inRing = f.next, nil, false
	return f
}

// queues holds every request that has yet to start.
type queues struct {
	rings [classes]ring
	// waiting counts the tickets. clients lists their clients, and some that have none left.
	waiting int
	clients []*Client

	// window is the sum of each class's flows' windows.
	window [classes]int64
	long   longWindow
	// longRunning counts the long requests that are using a CPU.
	longSlots, longRunning int
	// The two classes of each pair take turns to go first.
	writeFirst, longWriteFirst bool
}

// add queues t with its client's requests of class k.
func (q *queues) add(t *Ticket, k class, now clock.Mono) {
	cl, f := t.client, &t.client.flows[k]
	t.since = now
	f.push(&t.caller.lanes[k], t)
	q.waiting++
	cl.waiting++
	if !cl.listed {
		cl.listed, q.clients = true, append(q.clients, cl)
	}
	if !f.inRing && q.ready(f) {
		q.rings[k].push(f)
	}
}

func (q *queues) remove(f *flow) *Ticket { return q.left(f.pop()) }

// left follows t's leaving its flow.
func (q *queues) left(t *Ticket) *Ticket {
	q.waiting--
	t.client.waiting--
	return t
}

// ready reports whether f has a request that nothing of its own client's holds back.
func (q *queues) ready(f *flow) bool {
	t := f.first()
	switch {
	case t == nil:
		return false
	case f == &t.client.flows[system]:
		return true
	case t.class.long() && t.client.longRunning >= q.longSlots:
		return false
	default:
		return f.window < clientWindow && t.client.reading()
	}
}

// review follows anything that may have made one of a client's flows ready.
func (q *queues) review(cl *Client) {
	if cl.waiting == 0 {
		return
	}
	for k := range cl.flows {
		if f := &cl.flows[k]; !f.inRing && q.ready(f) {
			q.rings[k].push(f)
		}
	}
}

// has reports whether some flow of a class is ready, and leaves that one first in its ring.
func (q *queues) has(k class) bool {
	r := &q.rings[k]
	for r.first != nil && !q.ready(r.first) {
		r.pop()
	}
	return r.first != nil
}

// choose returns the class of the request to start next.
func (c *Controller) choose() (k class, ok bool) {
	q := &c.queues
	if q.waiting == 0 {
		return 0, false
	}
	if q.has(system) {
		return system, true
	}
	// Long requests go first because they have workers of their own. One client can use
	// only half of those, so that its slowest request never holds up another client's.
	if q.longRunning < 2*q.longSlots && c.memory.runsLong() {
		reads := q.has(longRead)
		writes := q.has(longWrite) && q.long.hasRoom(q.window[longWrite], c.gate.roundAt) && c.backlog.takesLongWrite(q.window[longWrite])
		if writes && (q.longWriteFirst || !reads) {
			return longWrite, true
		} else if reads {
			return longRead, true
		}
	}
	reads, writes := q.has(read), q.has(write) && c.backlog.takesWrite(q.window[write])
	if writes && (q.writeFirst || !reads) {
		return write, true
	}
	return read, reads
}

// next takes the request to start now, or returns nil.
func (c *Controller) next(now clock.Mono) *Ticket {
	k, ok := c.choose()
	if !ok || k != system && !c.gate.pass(now, k) {
		return nil
	}
	q := &c.queues
	f := q.rings[k].pop()
	t := q.remove(f)
	t.endWait(f, now)
	switch k {
	case read, write:
		q.writeFirst, t.delayed = k == read, now.Sub(t.since) > longQueue
		if t.delayed {
			c.delays.Add(1)
			c.windows.delayedAt = now
		}
	case longRead, longWrite:
		q.longWriteFirst, t.hasSlot = k == longRead, true
		q.longRunning++
		t.client.longRunning++
	}
	if k.writes() {
		t.setWindow(t.size)
		t.since, t.ran = now, false
	}
	if q.ready(f) {
		q.rings[k].push(f)
	}
	return t
}

// expire takes the requests that have waited too long.
func (q *queues) expire(now clock.Mono) (expired []*Ticket) {
	kept := q.clients[:0]
	for _, cl := range q.clients {
		for k := read; k < classes && cl.waiting > 0; k++ {
			cl.flows[k].dropWhile(func(t *Ticket) bool {
				late := now.Sub(t.since) > maxWait
				if late {
					t.endWait(&cl.flows[k], now)
					expired = append(expired, q.left(t))
				}
				return late
			})
		}
		if cl.listed = cl.waiting > 0; cl.listed {
			kept = append(kept, cl)
			// The node may have stopped being crowded, which no client is told of.
			q.review(cl)
		}
	}
	clear(q.clients[len(kept):])
	q.clients = kept
	return expired
}
