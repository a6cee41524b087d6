package workload

import (
	"slices"
	"sync"
	"syscall"
	"time"
)

// meter gathers a run's figures. It is safe for concurrent use.
type meter struct {
	serverCPU func() time.Duration // may be nil

	mu     sync.Mutex
	report Report // without what snapshot works out
	// Resource use when the timed traffic began, and when it ended.
	from, to usage
}

type usage struct {
	at                time.Time
	generator, server time.Duration
}

func (m *meter) usage() usage {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // fails only for bad arguments
	u := usage{at: time.Now(), generator: time.Duration(self.Utime.Nano() + self.Stime.Nano())}
	if m.serverCPU != nil {
		u.server = m.serverCPU()
	}
	return u
}

func (m *meter) update(change func(*Report)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.report)
}

// begin marks the start of the timed traffic, which was due at start.
func (m *meter) begin(start time.Time) {
	u := m.usage()
	m.update(func(r *Report) { m.from, r.Start, r.Phase = u, start, Sending })
}

// end marks the last answer to it.
func (m *meter) end() {
	u := m.usage()
	m.update(func(r *Report) { m.to, r.Phase = u, Checking })
}

// record counts a request that was scheduled for at after the start.
func (m *meter) record(act action, at, lag, wait time.Duration, answered bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := &m.report
	switch act {
	case readBalance:
		r.Balance.add(wait)
	case readList:
		r.List.add(wait)
	default:
		r.Post.add(wait)
	}
	r.SendLag.add(lag)
	r.Timeline.add(at, millis(wait))
	if answered {
		r.Answered++
	}
}

func (m *meter) snapshot() Report {
	m.mu.Lock()
	r, from, to := m.report, m.from, m.to
	r.Balance, r.Post, r.List, r.SendLag = sumWaits(r.Balance), sumWaits(r.Post), sumWaits(r.List), sumWaits(r.SendLag)
	r.Timeline = slices.Clone(r.Timeline)
	m.mu.Unlock()

	if to.at.IsZero() {
		to = m.usage()
	}
	if !r.Start.IsZero() && to.at.After(from.at) {
		r.Seconds = to.at.Sub(r.Start).Seconds()
		r.Rate = float64(r.Answered) / r.Seconds
		r.GeneratorCores = float64(to.generator-from.generator) / float64(to.at.Sub(from.at))
		r.ServerCores = float64(to.server-from.server) / float64(to.at.Sub(from.at))
	}
	r.derive()
	return r
}
