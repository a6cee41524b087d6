package workload

import (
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

// senders keeps at most limit jobs running at once.
//
// A flow may start a job only while it runs fewer than there is still room for. So n flows that are behind settle
// at a share of 1/(n+1) each, and leave the last share to the others. The rest of their jobs wait, and hold nobody up.
type senders struct {
	limit int
	// start must not wait for the job. It sees to it that end is called.
	start func(job)
	// inFlight counts the jobs that wait, too.
	inFlight atomic.Int64

	mu      sync.Mutex
	running int
	flows   map[flow]backlog
	// ready has the jobs that have waited, and now count as running. While there are any, a goroutine is starting them.
	ready []job
	freed sync.Cond
}

func (s *senders) open(limit int, start func(job)) {
	s.limit, s.start, s.flows, s.freed.L = limit, start, map[flow]backlog{}, &s.mu
}

// submit blocks only while limit jobs are running.
func (s *senders) submit(j job) {
	s.inFlight.Add(1)
	s.mu.Lock()
	for s.running == s.limit {
		s.freed.Wait()
	}
	b := s.flows[j.flow()]
	now := len(b.waiting) == 0 && s.hasRoom(b)
	if now {
		b.running++
		s.running++
	} else {
		b.waiting = append(b.waiting, j)
	}
	s.advance(j.flow(), b)
	s.mu.Unlock()
	if now {
		s.start(j)
	}
}

// end follows each job that was started.
func (s *senders) end(j job) {
	s.inFlight.Add(-1)
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.flows[j.flow()]
	b.running--
	s.running--
	s.advance(j.flow(), b)
	s.freed.Signal()
}

func (s *senders) hasRoom(b backlog) bool { return b.running < s.limit-s.running }

// advance stores a flow's backlog, and readies what it may of its waiting jobs. If the flow runs
// nothing there must be room for one, since only its own jobs and arrivals advance it again.
func (s *senders) advance(f flow, b backlog) {
	for ; len(b.waiting) > 0 && s.hasRoom(b); b.waiting = b.waiting[1:] {
		b.running++
		s.running++
		if s.ready = append(s.ready, b.waiting[0]); len(s.ready) == 1 {
			go s.startReady()
		}
	}
	if b.running == 0 {
		delete(s.flows, f)
	} else {
		s.flows[f] = b
	}
}

func (s *senders) startReady() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.ready) > 0 {
		jobs := s.ready
		s.mu.Unlock()
		for _, j := range jobs {
			s.start(j)
		}
		s.mu.Lock()
		s.ready = s.ready[len(jobs):]
	}
}

// finish returns when every job has ended. It follows the last submit.
func (s *senders) finish() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.running > 0 {
		s.freed.Wait()
	}
}
