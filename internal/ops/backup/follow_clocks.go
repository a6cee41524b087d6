package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// clockWatch has the readings that no logWriter has taken yet. The clocks may leap while
// marks stand still or the storage is away, and only a reading shows when.
type clockWatch struct {
	mu     sync.Mutex
	unused readings
	// latest has the process that last answered for each node.
	latest map[uint32]uint64
}

type process struct {
	node uint32
	id   uint64
}

func (w *clockWatch) run(ctx context.Context, c *cluster) {
	for system.Pause(ctx, segmentEvery); ctx.Err() == nil; system.Pause(ctx, segmentEvery) {
		w.read(ctx, c)
	}
}

// read holds the lock while it waits, so that readings are in order.
func (w *clockWatch) read(ctx context.Context, c *cluster) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r, answered := c.readClocks(ctx)
	if len(answered) == 0 {
		return
	}
	if w.latest == nil {
		w.latest = map[uint32]uint64{}
	}
	same := 0
	for p := range answered {
		if id, known := w.latest[p.node]; known && id == p.id {
			same++
		}
		w.latest[p.node] = p.id
	}
	r.restarted = 2*same <= len(answered)
	w.unused = append(w.unused, r)
}

func (w *clockWatch) take() (taken readings) {
	w.mu.Lock()
	defer w.mu.Unlock()
	taken, w.unused = w.unused, nil
	return taken
}

// readClocks takes the median of the nodes that answer, since one that is cut off may have any time.
func (c *cluster) readClocks(ctx context.Context) (_ reading, answered map[process]bool) {
	ctx, cancel := context.WithTimeout(rpc.ForCluster(ctx, c.id), readingWait)
	defer cancel()
	var (
		mu  sync.Mutex
		all readings
	)
	asked, answered := time.Now().UnixMilli(), map[process]bool{}
	c.atEveryNode(func(node api.BackupClient) {
		resp, err := node.Identify(ctx, &api.IdentifyRequest{WithoutMembers: true})
		// If this process was paused, an answer can come before the deadline is noticed.
		if now := time.Now().UnixMilli(); err == nil && now-asked <= readingWait.Milliseconds() {
			mu.Lock()
			defer mu.Unlock()
			all, answered[process{resp.NodeId, resp.Process}] = append(all, reading{timestamp: clock.Timestamp(resp.Timestamp), unixMilli: now + 1}), true
		}
	})
	if len(all) == 0 {
		return reading{}, nil
	}
	slices.SortFunc(all, func(a, b reading) int { return cmp.Compare(b.countTo(0), a.countTo(0)) })
	return all[(len(all)-1)/2], answered
}
