package admission

import "time"

// RunQueued makes the caller a worker for a moment, which saves waking one. It runs at most so
// many requests, in their usual order, and starts none once budget has passed. The workers get
// whatever is left, and it reports whether there is any. Like a worker,
// the caller may have to wait on the disk.
func (c *Controller) RunQueued(most int, budget time.Duration) (left bool) {
	now := c.now()
	ends := now.Add(budget)
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; most > 0 && now < ends; most-- {
		if k, ok := c.choose(); !ok || k.long() {
			break
		}
		t := c.next(now)
		if t == nil {
			break
		}
		job := t.job
		c.mu.Unlock()
		job.Run()
		now = c.now()
		c.mu.Lock()
	}
	c.pool.signalAll()
	if c.queues.waiting == 0 {
		c.rest()
	}
	c.dispatch()
	return c.queues.waiting > 0
}

// Start sets workers to the requests that are queued.
func (c *Controller) Start() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dispatch()
}
