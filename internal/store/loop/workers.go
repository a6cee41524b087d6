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

// Goroutines leaves the log's syncs and small commits to the driver, where they need no wake-up of
// their own. It starts a goroutine for every other job.
type Goroutines struct {
	Driver *driver.Driver
	// Unapplied returns the size of the applier's queue, and is called on the loop.
	Unapplied func() (bytes int)

	running sync.WaitGroup
}

// Go implements Workers.
func (g *Goroutines) Go(lane Lane, job func()) {
	switch {
	case lane == LogLane:
		g.Driver.Sync(job)
	case lane == ApplyLane && g.Unapplied() <= smallCommit:
		g.Driver.Commit(job)
	default:
		g.running.Go(job)
	}
}

// Stop waits for the goroutines that it has started. No more jobs may be given.
func (g *Goroutines) Stop() { g.running.Wait() }

// Work runs job on a worker, and then finish on the loop. An error from the disk
// stops the store instead.
func (l *Loop) Work(lane Lane, job func() error, finish func()) {
	l.Workers.Go(lane, func() {
		if err := job(); err != nil {
			finish = func() { l.Fail(err) }
		}
		l.Post(finish, nil)
	})
}
