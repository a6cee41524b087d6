package admission

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

// Client is one source of requests, such as a stream. Clients are served in turn, and so
// are the callers of one client.
type Client struct {
	controller *Controller
	// ready is called when responses have been finished and no more are about to follow.
	ready func()
	// unread and gone change only under the controller's lock, which guards the rest.
	unread atomic.Int64
	gone   atomic.Bool
	// gathers means that unread counts in memory.gathered too.
	gathers atomic.Bool
	// parked counts its parked requests, and toldParked is that count as Window last gave it.
	parked, toldParked atomic.Int64

	// open and openCallers are its parts of the counts in windows.
	open, openCallers int
	answers           Recent
	// slowWrites counts what those have earned beyond one answer each, and extraWindow is a caller's part of it.
	slowWrites  Recent
	extraWindow atomic.Int64

	flows                [classes]flow
	callers              callers
	waiting, longRunning int
	// listed means that queues.clients has it, and unsignalled that pool.unsignalled does.
	listed, unsignalled bool
	// owed means that it has responses of which it has not been told.
	owed bool
}

// NewClient returns a client. ready is called when there are responses to send. It runs under
// the controller's lock, so it must not block or call the controller. It may be nil.
func (c *Controller) NewClient(ready func()) *Client {
	return &Client{controller: c, ready: ready}
}

// Now returns the time to pass to Add. One reading serves a whole frame of requests.
func (cl *Client) Now() clock.Mono { return cl.controller.now() }

// Add queues a request under t, which must not be in use. It runs only after Start. Unless
// Add refuses it, the job is run or refused, and must then see to it that t is finished.
func (cl *Client) Add(t *Ticket, job Job, req *api.Request, now clock.Mono) *Refusal {
	if surplus := len(req.Earlier) - LongestTrail; surplus > 0 {
		req.Earlier = slices.Clone(req.Earlier[surplus:]) // Each takes far more memory than it would be charged.
	}
	size := req.SizeVT()
	*t = Ticket{client: cl, job: job, class: classify(req, size), size: int64(size + requestOverhead)}
	if !req.Background && req.Space == api.Space_SPACE_USER {
		t.times = times{arrived: now, sender: time.Duration(req.WaitedMillis) * time.Millisecond}
		t.times.earlier = slices.Clone(req.Earlier)
	}
	c := cl.controller
	c.mu.Lock()
	defer c.mu.Unlock()
	if cl.gone.Load() {
		return callerGone
	}
	t.caller = cl.callers.join(CallerID(req.Caller))
	if !c.memory.takes(t.class, t.size, t.caller.held[t.class]) {
		cl.callers.leave(t.caller)
		return noRoom(t.class)
	}
	c.memory.requests += t.size
	t.caller.held[t.class] += t.size
	t.stand(open, now)
	c.queues.add(t, t.class, now)
	return nil
}

// Start sets workers to what has been added.
func (cl *Client) Start() { cl.controller.Start() }

// Close says that the caller has gone. Its requests that have not started are dropped, those
// that are running stop at their next slice, and the memory of its responses is free again.
func (cl *Client) Close() {
	c := cl.controller
	c.mu.Lock()
	cl.charge(-cl.unread.Load())
	cl.gone.Store(true)
	var dropped []*Ticket
	for k := range cl.flows {
		for f := &cl.flows[k]; f.first() != nil; {
			dropped = append(dropped, c.queues.remove(f))
		}
	}
	c.dispatch()
	c.mu.Unlock()
	for _, t := range dropped {
		t.job.Refuse(callerGone)
	}
}

// signal tells the client of its responses, if it has not been told.
func (cl *Client) signal() {
	if cl.owed && cl.ready != nil {
		cl.owed = false
		cl.ready()
	}
}

// turn is a Job that only wakes the goroutine that waits for it.
type turn struct {
	ticket Ticket
	result chan error
}

func (w *turn) Run()              { w.end(nil) }
func (w *turn) Refuse(r *Refusal) { w.end(r) }

func (w *turn) end(err error) {
	w.ticket.finish(0)
	w.result <- err
}

// Await waits for the turn of a small read that its caller will run by itself. The error is
// a *Refusal, or the context's.
func (cl *Client) Await(ctx context.Context) error {
	w := &turn{result: make(chan error, 1)}
	if refused := cl.Add(&w.ticket, w, new(api.Request), cl.Now()); refused != nil {
		return refused
	}
	cl.Start()
	select {
	case err := <-w.result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
