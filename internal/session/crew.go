package session

import (
	"runtime"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
)

const (
	// helpAfter is how long requests wait behind others before more workers
	// start. It is also the longest that a response is held for company.
	helpAfter  = time.Millisecond
	maxWorkers = 64
	// All of a node's workers together get readShare before they give way. Go would
	// let each run for 10 ms, and under overload heartbeats would wait behind them
	// all. A shorter share would starve them whenever a compaction runs.
	readShare = 20 * time.Millisecond
)

// crew runs a session's requests. Reads run on the goroutine that submits them,
// so one worker does everything while they are quick. A backlog gets a few more, and
// any number only while nothing finishes: it is then the disk that they wait for.
type crew struct {
	queue   fifo[job]
	workers int  // including an idle one
	idle    bool // one worker stays for the next frame, and keeps its grown stack
	// busyWorkers is how many may share a backlog that is short only of CPU.
	busyWorkers int
	// finished means that a request has since help last looked.
	finished bool
	wake     sync.Cond
	// watching means that watch is armed. Responses then wait for the queue to
	// empty or for watch to fire, so that a frame's answers share a frame.
	watching bool
	watch    *time.Timer
}

func (s *Session) startWork() {
	c := &s.crew
	if c.queue.len() == 0 {
		return
	}
	unclaimed := c.queue.len()
	if c.idle || c.workers == 0 {
		s.addWorker()
		unclaimed--
	}
	if unclaimed > 0 && !c.watching {
		c.watching = true
		arm(&c.watch, helpAfter, s.help)
	}
}

func (s *Session) addWorker() {
	c := &s.crew
	if c.idle {
		c.idle = false
		c.wake.Signal()
	} else if c.workers < maxWorkers {
		c.workers++
		go s.work()
	}
}

func (s *Session) help() {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.crew
	more := max(c.workers, 1)
	if c.finished {
		more, c.finished = min(more, c.busyWorkers-c.workers), false
	}
	for range min(c.queue.len(), more) {
		s.addWorker()
	}
	c.watching = c.queue.len() > 0 && c.workers < maxWorkers
	if c.watching {
		c.watch.Reset(helpAfter)
	}
	s.replies.flush()
}

func (s *Session) work() {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.crew
	for {
		for yielded := monotonic(); c.queue.len() > 0; {
			j, limit := c.queue.pop(), s.replies.limit(0)
			s.mu.Unlock()
			quick := s.takeTurn(j, limit, &yielded)
			s.mu.Lock()
			c.finished = true
			if quick && c.watching && c.workers > c.busyWorkers {
				c.workers--
				return
			}
		}
		if c.watching {
			c.watching = false
			c.watch.Stop()
			s.replies.flush()
		}
		if c.idle || s.ctx.Err() != nil {
			c.workers--
			return
		}
		c.idle = true
		c.wake.Wait()
	}
}

// takeTurn runs j, or refuses it if limit is set. It then gives way if the worker has
// had its share since it last yielded. It is called without the lock.
func (s *Session) takeTurn(j job, limit string, yielded *clock.Mono) (quick bool) {
	began, working := monotonic(), &s.cfg.Budget.working
	working.Add(1)
	defer working.Add(-1)
	switch {
	case s.ctx.Err() != nil:
		s.answer(j, Refusal(api.Code_CODE_UNAVAILABLE, "the stream has ended"))
	case limit != "":
		s.answer(j, s.cfg.Budget.Overloaded(limit))
	default:
		s.run(j)
	}
	now := monotonic()
	if now.Sub(*yielded)*time.Duration(working.Load()) > readShare {
		runtime.Gosched()
		*yielded = monotonic()
	}
	return now.Sub(began) < helpAfter
}

// dismiss sends the idle worker home when the session ends, and frees its budget.
func (s *Session) dismiss() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replies.end()
	if s.crew.idle {
		s.addWorker()
	}
}

func arm(timer **time.Timer, after time.Duration, fire func()) {
	if *timer == nil {
		*timer = time.AfterFunc(after, fire)
	} else {
		(*timer).Reset(after)
	}
}
