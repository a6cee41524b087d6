package store

import "sync"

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

// goroutines keeps one goroutine for each busy lane, whose stack stays grown.
type goroutines struct {
	lanes   [ChoreLane]chan func()
	running sync.WaitGroup
}

func startGoroutines() *goroutines {
	g := new(goroutines)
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

func (g *goroutines) Go(lane Lane, job func()) {
	if lane >= ChoreLane {
		g.running.Go(job)
	} else {
		g.lanes[lane] <- job
	}
}

func (g *goroutines) stop() {
	for _, jobs := range g.lanes {
		close(jobs)
	}
	g.running.Wait()
}

// work runs job on a worker, and then finish on the loop. An error from the disk
// stops the store instead.
func (s *Store) work(lane Lane, job func() error, finish func()) {
	s.cfg.Workers.Go(lane, func() {
		if err := job(); err != nil {
			finish = func() { s.fail(err) }
		}
		s.inbox.post(finish, nil)
		if lane == LogLane {
			signal(s.inbox.prompt)
		}
	})
}
