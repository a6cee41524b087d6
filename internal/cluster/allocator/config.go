package allocator

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	// DefaultRangeBytes is the size at which a range splits.
	DefaultRangeBytes = 64 << 20
	// DefaultSplitLoad is in requests a second.
	DefaultSplitLoad = 2500

	// minRangeBytes keeps a few directory entries in each range of the directory.
	// Otherwise each split of one would call for another.
	minRangeBytes = 16 << 10
	minSplitLoad  = 10
	// minDeadAfter outlasts two lost heartbeats.
	minDeadAfter = 3 * membership.HeartbeatEvery
)

// Limits are an operator's settings. Each is its default if zero.
type Limits struct {
	// RangeBytes is the size of keys and values at which a range splits.
	RangeBytes int64
	// SplitLoad is the requests a second at which one does, if they last.
	SplitLoad int
	// DeadAfter is how long a node is silent before its replicas are rebuilt.
	DeadAfter time.Duration
}

// Settle fills in the defaults, and rejects limits that would never let ranges rest.
func (l *Limits) Settle() error {
	l.RangeBytes = cmp.Or(l.RangeBytes, DefaultRangeBytes)
	l.SplitLoad = cmp.Or(l.SplitLoad, DefaultSplitLoad)
	l.DeadAfter = cmp.Or(l.DeadAfter, membership.DefaultDeadAfter)
	switch {
	case l.RangeBytes < minRangeBytes:
		return fmt.Errorf("--range-size must be at least %dKiB", minRangeBytes>>10)
	case l.SplitLoad < minSplitLoad:
		return fmt.Errorf("--split-load must be at least %d requests a second", minSplitLoad)
	case l.DeadAfter < minDeadAfter:
		return fmt.Errorf("--dead-after must be at least %v, or a late heartbeat would cost a node its replicas", minDeadAfter)
	}
	return nil
}

// Store is what this package needs of the node's store.
type Store interface {
	Status() stats.Status
	Now() clock.Wall
	Descriptors(space api.Space) iter.Seq2[*ranges.Descriptor, ranges.NodeID]
	// Survey may leave out the replicas that follow a healthy leader, or wait to campaign.
	Survey(done func([]stats.Report))
	Report(id ranges.ID, done func(stats.Report, bool))
	SplitProvisionally(id ranges.ID, key []byte, right ranges.ID, done func(error))
	Measure(id ranges.ID, done func(size int64, err error))
	Reconfigure(id ranges.ID, generation uint64, step ranges.Step, done func(error))
	Forget(proofs ...*ranges.Descriptor)
	Leftovers(done func(stats.Leftovers))
}

// Engine is the node's *state.Engine.
type Engine interface {
	Estimate(desc *ranges.Descriptor) (int64, error)
	Measure(desc *ranges.Descriptor) (size int64, middle []byte, err error)
	Compact(ctx context.Context, desc *ranges.Descriptor) error
	Read(req *api.Request, desc *ranges.Descriptor) (*api.Response, error)
}

// Config connects an allocator to its node.
type Config struct {
	Node ranges.NodeID
	// Limits must be settled.
	Limits Limits
	Store  Store
	Engine Engine
	Merger Merger
	// Sampler must be shown the requests that reach Store.
	Sampler *Sampler
	// Blockages is kept up to date, for operators' questions.
	Blockages *Blockages
	// Places says how many jobs of a lane the node can spare the CPU for, of the usual number.
	Places func(usual int) int

	View func() *membership.View
	// RefreshView brings View's nodes up to date, unless that cannot be done soon, and reports whether it has.
	RefreshView  func(context.Context) bool
	ReadLiveness func(context.Context, []ranges.NodeID) (membership.Liveness, error)
	NextRangeID  func(context.Context) (ranges.ID, error)
	Locate       func(context.Context, *api.LocateRequest) (*api.LocateResponse, error)

	Clock  clock.Clock
	Logger *slog.Logger
}
