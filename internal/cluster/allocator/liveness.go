package allocator

import (
	"context"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	// Heartbeats are read this often while there is work. In a large cluster they are read only as often as they change.
	readEvery = time.Second
	// idleReads is how many times less often they are read otherwise.
	idleReads = 15
	// clockSlack covers how far the liveness clock lags, and a heartbeat's way there.
	clockSlack = time.Second
	// maxCountAge is far more than a node with work leaves between reads.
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
	return min(max(readEvery, system.Spacing(view.Size())), membership.HeartbeatEvery+membership.RestFor(view.Size()))
}

func (h *heartbeats) follow(ctx context.Context, cfg Config) {
	var version uint64
	var failure error
	var retryAt clock.Mono
	system.Repeat(ctx, cfg.Logger, "reading the nodes' heartbeats", readEvery, func(ctx context.Context) error {
		view, now := cfg.View(), cfg.Clock.Now().Mono
		period := readPeriod(view) - readEvery/2
		if view.Version == version && !h.eager.Load() {
			period = idleReads * readPeriod(view)
		}
		if last := h.latest.Load().at; last != 0 && now.Sub(last) < period {
			return nil
		}
		if failure != nil && now < retryAt {
			return failure
		}
		near, unread := neighbourhood(view, cfg.Node, cfg.Store.Status().Peers)
		live, err := cfg.ReadLiveness(ctx, near)
		if err == nil {
			version, live.Unread = view.Version, unread
			h.latest.Store(&reading{live, now})
		}
		failure, retryAt = err, now.Add(2*system.RetryPause(view.Size()))
		return err
	})
}

// neighbourhood divides the staying nodes into those that a range held here may come to need, and the rest.
// The first are a few dozen, however large the cluster is.
func neighbourhood(view *membership.View, self ranges.NodeID, peers []stats.PeerStatus) (near []ranges.NodeID, far map[ranges.NodeID]bool) {
	topology, err := view.Topology()
	if err != nil {
		return nil, nil // Nothing moves.
	}
	around := []ranges.NodeID{self}
	for _, peer := range peers {
		node, _ := view.Node(peer.Node)
		around = append(around, peer.Node, node.ReplacedBy)
	}
	return topology.Near(around)
}

// countedAt returns a time by which the node had not yet counted its replicas.
func (r *reading) countedAt(id ranges.NodeID) clock.Mono {
	return r.at.Add(r.Heartbeats[id].At - r.Now - clockSlack)
}
