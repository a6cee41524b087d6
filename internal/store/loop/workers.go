package loop

import (
	"sync"

	"tallybrook.example/leasekeeper/internal/base/driver"
)

// Lane says what kind of disk work a job is.
type Lane uint8

const (
	// LogLane and ApplyLane each have at most one job at a time.
	LogLane Lane = iota
	ApplyLane
	// ChoreLane has the rest: parked reads, loads, flushes and snapshots. The
	// store bounds each kind.
	ChoreLane
	// EvaluateLane has the writes that had to wait for the loop before they were evaluated.
	EvaluateLane
)

// Workers run jobs that may wait on the disk. Go must not block.
type Workers interface {
	Go(lane Lane, job func())
}

// smallCommit is the most bytes that the driver stores itself, which takes well under a millisecond.
const smallCommit = 64 << 10

// Goroutines keeps one goroutine for each busy lane, whose stack stays grown. It leaves small
// commits to the driver, which then answers their writes in the same pass.
type Goroutines struct {
	driver    *driver.Driver
	unapplied func() (bytes int)
	lanes     [ChoreLane]chan func()
	running   sync.WaitGroup
}

// StartGoroutines returns the workers of a store that runs in real time. The caller stops them.
// unapplied returns the size of the applier's queue, and is called on the loop.
func StartGoroutines(d *driver.Driver, unapplied func() (bytes int)) *Goroutines {
	g := &Goroutines{driver: d, unapplied: unapplied}
	for i := range g.lanes {
		jobs := make(chan func(), 1)
		g.lanes[i] = jobs
		g.running.Go(func() {
			for job := range jobs {
				job()
			}
		})
	}
	return g
}

// Go implements Workers.
func (g *Goroutines) Go(lane Lane, job func()) {
	switch {
	case lane >= ChoreLane:
		g.running.Go(job)
	case lane == ApplyLane && g.unapplied() <= smallCommit:
		g.driver.AfterTurn(job)
	default:
		g.lanes[lane] <- job
	}
}

// Stop waits for the jobs that have begun. No more may be given.
func (g *Goroutines) Stop() {
	for _, jobs := range g.lanes {
		close(jobs)
	}
	g.running.Wait()
}

// Work runs job on a worker, and then finish on the loop. An error from the disk
// stops the store instead.
func (l *Loop) Work(lane Lane, job func() error, finish func()) {
	l.Workers.Go(lane, func() {
		if err := job(); err != nil {
			finish = func() { l.Fail(err) }
		}
		l.Post(finish, nil)
		if lane == LogLane {
			l.Driver.Prompt()
		}
	})
}
