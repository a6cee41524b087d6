package admission

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// helpAfter is how long requests wait behind others before more workers start. It is
	// also the longest that a response is held for company.
	helpAfter = time.Millisecond
	// expireEvery is how often the queues are searched for requests that have waited too long.
	expireEvery = 10 * time.Millisecond
	maxWorkers  = 256
	// A worker gives way to other goroutines after yieldAfter, where Go would let it run for 10 ms.
	yieldAfter = 4 * time.Millisecond
)

// Scheduler stands in for goroutines and timers, so that a simulation can replay a controller from a seed.
type Scheduler interface {
	// StartWorker calls work later. It may wait on the disk.
	StartWorker(work func())
	// SetTimer calls tick after d, in place of any call that is still due. A nil tick only cancels that.
	SetTimer(d time.Duration, tick func())
}

// workerPool is the workers that run a node's requests. One does everything while requests are
// quick. A backlog gets the usual few, and more only to replace those that wait on the disk.
type workerPool struct {
	// scheduler is nil outside a simulation. With one, no worker is kept idle.
	scheduler Scheduler
	// active counts the workers that are looking for a request or running one that is not long.
	active, idle   int
	usual, allowed int
	// finished means that a request has ended since the last tick.
	finished bool
	closed   bool
	wake     sync.Cond

	// While any request is waiting, tick is due. It is due within helpAfter if soon is set.
	timer       *time.Timer
	armed, soon bool
	expiredAt   clock.Mono
	unsignalled []*Client
	blocked     [1]metrics.Sample
}

// dispatch follows anything that may have let a request start.
func (c *Controller) dispatch() {
	w, unclaimed := &c.pool, c.queues.waiting
	if unclaimed == 0 {
		return
	}
	if _, ok := c.choose(); !ok {
		c.arm(false)
		return
	}
	if w.active == 0 {
		c.addWorker()
		unclaimed--
	}
	if unclaimed > 0 {
		c.arm(true)
	}
}

func (c *Controller) addWorker() {
	w := &c.pool
	switch w.active++; {
	case w.idle > 0:
		w.idle--
		w.wake.Signal()
	case w.scheduler != nil:
		w.scheduler.StartWorker(c.work)
	default:
		go c.work()
	}
}

func (c *Controller) arm(soon bool) {
	w, after := &c.pool, expireEvery
	if w.armed && (w.soon || !soon) {
		return
	}
	if soon {
		after = helpAfter
	}
	switch w.armed, w.soon = true, soon; {
	case w.scheduler != nil:
		w.scheduler.SetTimer(after, c.tick)
	case w.timer == nil:
		w.timer = time.AfterFunc(after, c.tick)
	default:
		w.timer.Reset(after)
	}
}

// signalSoon reports whether a worker or the next tick will signal the client.
func (c *Controller) signalSoon(cl *Client) bool {
	w := &c.pool
	if !w.soon {
		return false
	}
	if !cl.unsignalled {
		cl.unsignalled, w.unsignalled = true, append(w.unsignalled, cl)
	}
	return true
}

func (w *workerPool) signalAll() {
	for _, cl := range w.unsignalled {
		cl.unsignalled = false
		cl.signal()
	}
	clear(w.unsignalled)
	w.unsignalled = w.unsignalled[:0]
}

func (c *Controller) work() {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := &c.pool
	for {
		now := c.now()
		for yielded := now; w.active <= w.allowed; {
			t := c.next(now)
			if t == nil {
				break
			}
			// Once it has run, the ticket may belong to another request.
			cl, job, long := t.client, t.job, t.class.long()
			if long {
				w.active--
				c.dispatch()
			}
			c.mu.Unlock()
			job.Run()
			if now = c.now(); now.Sub(yielded) > yieldAfter {
				runtime.Gosched()
				now = c.now()
				yielded = now
			}
			c.mu.Lock()
			if long {
				w.active++
			} else {
				w.finished = true
			}
			if cl.waiting == 0 {
				cl.signal()
			}
		}
		w.active--
		c.rest()
		// An idle worker keeps its grown stack for the next request.
		if w.closed || w.idle >= w.usual || w.scheduler != nil {
			return
		}
		w.idle++
		w.wake.Wait()
	}
}

// rest follows a worker's finding nothing that it may start.
func (c *Controller) rest() {
	w := &c.pool
	w.signalAll()
	switch {
	case c.queues.waiting > 0:
		c.arm(false)
	case w.armed && w.scheduler != nil:
		w.scheduler.SetTimer(0, nil)
		w.armed, w.soon = false, false
	case w.armed:
		w.timer.Stop()
		w.armed, w.soon = false, false
	}
	// A node that never has a backlog has no ticks to do this.
	if c.queues.waiting == 0 {
		c.queues.expire(0)
	}
}

func (c *Controller) tick() {
	now := c.now()
	c.mu.Lock()
	w := &c.pool
	w.armed, w.soon = false, false
	w.signalAll()
	var expired []*Ticket
	if now.Sub(w.expiredAt) >= expireEvery-helpAfter {
		c.noteLimits(now)
		w.expiredAt, expired = now, c.queues.expire(now)
	}
	if len(expired) > 0 {
		c.windows.delayedAt = now
	}
	k, startable := c.choose()
	if startable = startable && (k == system || c.gate.open(now)); startable {
		c.hire()
	}
	if c.queues.waiting > 0 {
		c.arm(startable)
	}
	c.mu.Unlock()
	for _, t := range expired {
		if !t.class.long() {
			c.delays.Add(1)
		}
		t.job.Refuse(t.expiry())
	}
}

// hire adds workers for a backlog.
func (c *Controller) hire() {
	w := &c.pool
	switch {
	case w.active < w.usual:
		w.allowed = w.usual
	case w.finished:
		w.allowed = w.usual + w.inKernel()
	default:
		// No request that is not long needs the CPU for a whole tick, so they all wait on the disk.
		w.allowed = 2 * w.active
	}
	w.allowed, w.finished = min(w.allowed, maxWorkers), false
	for range min(c.queues.waiting, max(w.active, 1), w.allowed-w.active) {
		c.addWorker()
	}
}

// inKernel returns how many of the process's goroutines are in a system call, such as a read.
func (w *workerPool) inKernel() int {
	if w.scheduler != nil {
		return 0
	}
	w.blocked[0].Name = "/sched/goroutines/not-in-go:goroutines"
	metrics.Read(w.blocked[:])
	return int(min(w.blocked[0].Value.Uint64(), maxWorkers))
}
