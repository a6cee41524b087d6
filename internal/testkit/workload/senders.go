package workload

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// flow is one merchant's reads, or its writes.
type flow struct {
	merchant int
	writes   bool
}

// backlog is a flow's requests that have not ended.
type backlog struct {
	running int
	waiting []job // oldest first
}

// senders runs at most limit jobs at once, on a pool of goroutines that grows on demand.
//
// A flow may start a job only while it runs fewer than there is still room for. So n flows that are behind settle
// at a share of 1/(n+1) each, and leave the last share to the others. The rest of their jobs wait, and hold nobody up.
type senders struct {
	limit int
	do    func(job)
	// inFlight counts the jobs that wait, too.
	inFlight atomic.Int64
	workers  sync.WaitGroup

	mu      sync.Mutex
	running int
	flows   map[flow]backlog
	// idle has goroutines to reuse, which saves growing a new stack for each request. The last to finish is the next to
	// start, since its stack is still in the CPU's cache, and the garbage collector shrinks the stacks of those that wait long.
	idle  []chan job
	freed sync.Cond
}

func (s *senders) open(limit int, do func(job)) {
	s.limit, s.do, s.flows, s.freed.L = limit, do, map[flow]backlog{}, &s.mu
}

// submit blocks only while limit jobs are running. One goroutine may call it.
func (s *senders) submit(j job) {
	s.inFlight.Add(1)
	s.mu.Lock()
	if len(s.idle) == 0 {
		// If it is this process that is behind, more goroutines would only slow it further. Giving
		// way lets those that can run finish first, and costs nothing when they await the cluster.
		s.mu.Unlock()
		runtime.Gosched()
		s.mu.Lock()
	}
	for s.running == s.limit {
		s.freed.Wait()
	}
	b := s.flows[j.flow()]
	if len(b.waiting) == 0 && s.hasRoom(b) {
		s.startAndUnlock(b, j)
		return
	}
	b.waiting = append(b.waiting, j)
	s.advanceAndUnlock(j.flow(), b)
}

func (s *senders) hasRoom(b backlog) bool { return b.running < s.limit-s.running }

// advanceAndUnlock stores a flow's backlog, and starts what it may of its waiting jobs. If the
// flow runs nothing there must be room for one, since only its own jobs and arrivals advance it again.
func (s *senders) advanceAndUnlock(f flow, b backlog) {
	for len(b.waiting) > 0 && s.hasRoom(b) {
		s.startAndUnlock(backlog{b.running, b.waiting[1:]}, b.waiting[0])
		s.mu.Lock()
		b = s.flows[f]
	}
	if b.running == 0 {
		delete(s.flows, f)
	} else {
		s.flows[f] = b
	}
	s.mu.Unlock()
}

// startAndUnlock wakes the goroutine only once s.mu is free. That may take a system call, behind which every job that ends would queue.
func (s *senders) startAndUnlock(b backlog, j job) {
	b.running++
	s.running++
	s.flows[j.flow()] = b
	var jobs chan job
	if last := len(s.idle) - 1; last >= 0 {
		jobs, s.idle = s.idle[last], s.idle[:last]
	}
	s.mu.Unlock()
	if jobs == nil {
		jobs = make(chan job, 1)
		s.workers.Go(func() { s.serve(jobs) })
	}
	jobs <- j
}

func (s *senders) serve(jobs chan job) {
	for j := range jobs {
		s.do(j)
		s.inFlight.Add(-1)
		s.mu.Lock()
		b := s.flows[j.flow()]
		b.running--
		s.running--
		s.idle = append(s.idle, jobs)
		s.advanceAndUnlock(j.flow(), b)
		s.freed.Signal()
	}
}

// finish returns when every job has. It follows the last submit.
func (s *senders) finish() {
	s.mu.Lock()
	for s.running > 0 {
		s.freed.Wait()
	}
	for _, jobs := range s.idle {
		close(jobs)
	}
	s.mu.Unlock()
	s.workers.Wait()
}
