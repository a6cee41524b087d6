package node

import (
	"context"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	// drainTime bounds the wait for leases to move. Any that are left expire.
	drainTime = 5 * time.Second
	// handoverTime covers the change of leader that follows the last release.
	// Leaving during it would cost that range an election.
	handoverTime = 300 * time.Millisecond
	// takerWait outlasts the probation of peers that have just been heard. When
	// the whole cluster is stopping, no taker ever comes.
	takerWait = 2500 * time.Millisecond
	// statusEvery is how often the store refreshes its status.
	statusEvery = 100 * time.Millisecond
)

// awaitDrain returns once the leases have gone, or cannot go.
func (m *member) awaitDrain(ctx context.Context) {
	m.log.Info("handing over leases before stopping", "leases", m.store.Monitor.Status().Leases)
	ctx, cancel := context.WithTimeout(ctx, drainTime)
	defer cancel()
	var empty, unwanted time.Duration
	for empty < handoverTime && unwanted < takerWait && system.Pause(ctx, statusEvery) {
		empty, unwanted = empty+statusEvery, unwanted+statusEvery
		status := m.store.Monitor.Status()
		if status.Leases > 0 {
			empty = 0
		}
		if slices.ContainsFunc(status.Peers, func(p stats.PeerStatus) bool { return p.Fit }) {
			unwanted = 0
		}
	}
	if left := m.store.Monitor.Status().Leases; left > 0 {
		m.log.Warn("stopping with leases that no peer has taken", "leases", left)
	}
}
