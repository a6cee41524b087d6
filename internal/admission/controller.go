// Package admission decides which of a node's requests run now, which wait and which are
// refused. It does no I/O, and reads the time from the clock that it is given.
//
// A request takes a Ticket when it arrives and keeps it until it is answered. Tickets wait
// in one queue for each client and class, and a few workers serve the clients of a class in
// turn. So whoever causes a backlog is the one who waits, and a request is refused only
// when it has waited too long or there is no memory to keep it in.
//
// Every request first runs as if it were cheap. One that proves costly is stopped before it
// has had any effect, and queues again in a long class, of which only a few run at once.
package admission

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// Config sizes a Controller. The zero value suits tests.
type Config struct {
	// Clock defaults to the machine's.
	Clock clock.Clock
	// Memory is the budget for requests and responses together. See Budget.
	Memory int64
	// Threads is how many goroutines can run at once, and defaults to GOMAXPROCS.
	Threads int
	// Scheduler is nil for goroutines and timers.
	Scheduler Scheduler
}

// Controller is safe for concurrent use.
type Controller struct {
	clock    clock.Clock
	memory   memory
	windows  windows
	refusals refusalCounts
	// delays and slices only rise.
	delays, slices atomic.Uint64

	// mu guards the rest, and every Client and Ticket. It is never held while a Job runs.
	mu      sync.Mutex
	queues  queues
	gate    gate
	backlog Backlog
	results results
	pool    workerPool
	slow    slowLog
}

// New returns a controller, which starts goroutines only when it is given work.
func New(cfg Config) *Controller {
	if cfg.Clock == nil {
		cfg.Clock = clock.System{}
	}
	threads := cmp.Or(cfg.Threads, runtime.GOMAXPROCS(0))
	if cfg.Scheduler != nil {
		threads = 1 // A seed must give the same run on any machine.
	}
	c := &Controller{clock: cfg.Clock}
	c.memory.half = cmp.Or(cfg.Memory, maxBudget) / 2
	c.queues.longSlots = max(threads/4, 1)
	// The threads that are left over are for the store's loop and for heartbeats, which
	// would otherwise wait 10 ms behind each busy worker.
	c.pool.usual = max(threads/2, 2)
	c.pool.allowed, c.pool.wake.L, c.pool.scheduler = c.pool.usual, &c.mu, cfg.Scheduler
	return c
}

// Close lets idle workers end, and stops waiting for the store's loop. Requests that
// arrive later still run, so that the store can refuse them.
func (c *Controller) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gate, c.backlog, c.pool.closed = gate{}, Backlog{}, true
	for c.pool.idle > 0 {
		c.addWorker()
	}
	c.dispatch()
}

// Delays counts the quick requests that have queued for 100 ms or more. Callers that keep their
// windows are seldom refused, so this is how an overload shows.
func (c *Controller) Delays() uint64 { return c.delays.Load() }

// Slices counts the slices of work that unfinished requests have reported. While it rises
// the disk is answering, however long one request takes.
func (c *Controller) Slices() uint64 { return c.slices.Load() }

func (c *Controller) now() clock.Mono { return c.clock.Now().Mono }
