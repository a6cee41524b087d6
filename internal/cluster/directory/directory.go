package directory

import (
	"context"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// Store is the node's own replicas, each with the node taken to hold its lease.
type Store interface {
	Lookup(space api.Space, key []byte, before bool) (*ranges.Descriptor, ranges.NodeID)
	Descriptors(space api.Space) iter.Seq2[*ranges.Descriptor, ranges.NodeID]
	Changed() <-chan struct{}
}

// Config connects a Directory to its node.
type Config struct {
	Node    ranges.NodeID
	Store   Store
	Members *membership.Tracker
	Do      system.Do
	// Ask calls KV.Locate on another node's service for nodes. That must be answered
	// by Known, and not by Locate, or an outage would set every node asking every
	// other without end.
	Ask func(context.Context, ranges.NodeID, *api.LocateRequest) (*api.LocateResponse, error)
	// Routes is the node's cache, which Run keeps filled.
	Routes Routes
	// Pace spaces the questions about the system ranges.
	Pace   system.Pace
	Clock  clock.Clock
	Logger *slog.Logger
}

// Directory is one node's access to the directory. It is safe for concurrent use.
type Directory struct {
	cfg   Config
	cache cache
	// asking bounds the questions to other nodes, over all callers.
	asking *semaphore.Weighted
	// downUntil is the clock.Mono until which the directory's ranges are tried last.
	downUntil atomic.Int64
}

// New returns a directory that can answer at once.
func New(cfg Config) *Directory {
	return &Directory{cfg: cfg, asking: semaphore.NewWeighted(maxAsking)}
}

// Run publishes the descriptors of the ranges held here, follows the system ranges' descriptors,
// and mirrors the directory, until ctx ends. It is the only receiver of Store.Changed.
func (d *Directory) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { (&publisher{cfg: d.cfg}).run(ctx) })
	wg.Go(func() { d.mirror(ctx) })
	wg.Go(func() {
		g := gossip{cfg: d.cfg}
		system.Repeat(ctx, d.cfg.Logger, "asking other nodes for the system ranges", gossipEvery, g.rounds())
	})
	wg.Wait()
}
