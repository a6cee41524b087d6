package sim

import (
	"time"

	"tallybrook.example/leasekeeper/internal/store/loop"
)

// jobTimes is the longest that a job takes in each lane, on a healthy disk.
var jobTimes = [...]time.Duration{loop.LogLane: 4 * time.Millisecond, loop.ApplyLane: time.Millisecond, loop.ChoreLane: 20 * time.Millisecond, loop.EvaluateLane: time.Millisecond}

// workers is a process's disk work. A job takes effect all at once, at the end of
// its time, unless the process dies at one of its syncs.
type workers struct {
	// stuck has the jobs that a stall is holding.
	stuck []job
	doom  *doom
}

type job struct {
	lane loop.Lane
	run  func()
}

// doom ends a process during its next job in one lane. One for the log's lane may
// strike sooner, in a sweep of the log's files.
type doom struct {
	lane loop.Lane
	// syncs is how many of the log's succeed first. If the job has no more, it
	// finishes, and the loop never hears so.
	syncs int
	die   func()
}

// Go implements loop.Workers.
func (p *process) Go(lane loop.Lane, run func()) {
	took := p.between(jobTimes[lane]/20, jobTimes[lane]) + p.between(p.slowness/2, p.slowness)
	if lane == loop.LogLane {
		took += p.syncDelay
	}
	if lane == loop.ApplyLane {
		took += p.applyDelay
	}
	p.after(took, func() { p.do(func() { p.work(job{lane, run}) }) })
}

func (p *process) work(j job) {
	switch d := p.doom; {
	case p.stalls[j.lane] > 0:
		p.stuck = append(p.stuck, j)
	case d != nil:
		defer func() {
			switch r := recover(); {
			case r != nil && r != d:
				panic(r)
			case r != nil || d.lane == j.lane:
				d.die()
			}
		}()
		j.run()
	default:
		j.run()
	}
}

func (p *process) beforeSync() {
	if d := p.doom; d != nil && d.lane == loop.LogLane && !p.stopped {
		if d.syncs--; d.syncs < 0 {
			panic(d)
		}
	}
}

// retryStuck follows the end of a stall.
func (p *process) retryStuck() {
	stuck := p.stuck
	p.stuck = nil
	for _, j := range stuck {
		p.Go(j.lane, j.run)
	}
}
