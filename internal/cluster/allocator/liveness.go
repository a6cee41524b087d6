package allocator

import (
	"context"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

const (
	// Heartbeats are read this often while there is work, and less often in a large
	// cluster, so that the liveness range serves at most 50 readers a second.
	readEvery   = time.Second
	readPerNode = 20 * time.Millisecond
	// idleReads is how many times less often they are read otherwise.
	idleReads = 15
	// clockSlack covers how far the liveness clock lags, and a heartbeat's way there.
	clockSlack = time.Second
	// maxCountAge is more than 1,000 nodes leave between reads.
	maxCountAge = time.Minute
)

// heartbeats follows the liveness range on a goroutine of its own, so that no repair
// waits for it.
type heartbeats struct {
	// eager asks for fresh readings.
	eager  atomic.Bool
	latest atomic.Pointer[reading]
}

type reading struct {
	membership.Liveness
	// at is when the read began, or zero if none has succeeded.
	at clock.Mono
}

func readPeriod(view *membership.View) time.Duration {
	return max(readEvery, time.Duration(len(view.Nodes))*readPerNode)
}

func (h *heartbeats) follow(ctx context.Context, cfg Config) {
	var version uint64
	system.Repeat(ctx, cfg.Logger, "reading the nodes' heartbeats", readEvery, func(ctx context.Context) error {
		view, now := cfg.View(), cfg.Clock.Now().Mono
		period := readPeriod(view) - readEvery/2
		if view.Version == version && !h.eager.Load() {
			period = idleReads * readPeriod(view)
		}
		if last := h.latest.Load().at; last != 0 && now.Sub(last) < period {
			return nil
		}
		live, err := cfg.ReadLiveness(ctx)
		if err == nil {
			version = view.Version
			h.latest.Store(&reading{live, now})
		}
		return err
	})
}

// countedAt returns a time by which the node had not yet counted its replicas.
func (r *reading) countedAt(id ranges.NodeID) clock.Mono {
	return r.at.Add(r.Heartbeats[id].At - r.Now - clockSlack)
}
