package node

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/stats"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/allocator"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/node/datadir"
)

const (
	// saveEvery spaces the writes of the cached view.
	saveEvery = time.Second
	// refreshTimeout is how long a move waits for the list of nodes.
	refreshTimeout = time.Second
)

// obeyView passes what the cluster has decided on to the store.
func (m *member) obeyView(ctx, stop context.Context) {
	for stopping := stop.Done(); ; {
		view, outdated := m.tracker.Watch()
		self, _ := view.Node(m.id.Node)
		m.store.Replicas.SetPlacement(view.Rules.Table)
		m.engine.SetRestoring(view.Rules.Restore.Unfinished)
		m.store.Server.Admission().SetRestoring(view.Rules.Restore.Unfinished)
		m.store.Peers.SetDraining(self.Draining || self.Decommissioning || stopping == nil)
		select {
		case <-outdated:
		case <-stopping:
			stopping = nil
		case <-ctx.Done():
			return
		}
	}
}

// saveViews keeps the cache that lets the node restart with the system ranges
// down. Nothing else waits for it.
func (m *member) saveViews(ctx context.Context) {
	var saved *membership.View
	save := func(context.Context) error {
		view := m.tracker.View()
		if view == saved {
			return nil
		}
		err := m.dir.Write(datadir.CacheFile, view.Encode())
		if err == nil {
			saved = view
		}
		return err
	}
	system.Repeat(ctx, m.log, "saving the list of nodes", saveEvery, save)
	if err := save(ctx); err != nil {
		m.log.Warn("cannot save the list of nodes", "error", err)
	}
}

// heartbeat reports to the liveness range.
func (m *member) heartbeat(ctx context.Context) {
	// An unproved copy does no work, so its replicas should count as lost.
	for m.dir.Identity().Copied {
		if !system.Pause(ctx, datadir.PulseEvery) {
			return
		}
	}
	heart := membership.Heart{Node: m.id.Node, Do: m.router.Do, Clock: m.cfg.Clock, Vitals: func() membership.Vitals {
		status := m.store.Monitor.Status()
		vitals := membership.Vitals{Replicas: status.Replicas, Leases: status.Leases, Load: float64(status.Load), Full: status.DiskFull}
		// Without a margin above the reserve, a node that had shed replicas would be filled again.
		if usage, err := m.cfg.FS.GetDiskUsage(m.cfg.Dir); err == nil {
			vitals.Tight = usage.AvailBytes < 2*disk.Reserve(usage.TotalBytes)
		}
		vitals.Bytes, vitals.Room = status.Sizes.Bytes, m.measureSpace()
		for _, peer := range status.Peers {
			vitals.Peers = append(vitals.Peers, peer.Node)
		}
		return vitals
	}}
	system.Repeat(ctx, m.log, "reporting to the liveness range", membership.HeartbeatEvery, func(ctx context.Context) error {
		// A heartbeat is written on other nodes' disks, and must not hide a stall of ours.
		// A node with no replicas has no peers to hear.
		if m.store.Peers.Stalled() || m.store.Monitor.Status().Replicas > 0 && !m.store.Peers.Working() {
			return nil
		}
		// Release 0.4 would take a rest for silence.
		if m.version.Allows(version.Editions) {
			heart.Rest = membership.RestFor(m.tracker.View().Size())
		}
		return heart.BeatIfDue(ctx)
	})
}

// refreshView keeps no repair waiting for system ranges that are down.
func (m *member) refreshView(ctx context.Context) bool {
	if m.tracker.Stale() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	err := m.tracker.RefreshNodes(ctx)
	if err != nil {
		m.log.Debug("a move goes on with the cached list of nodes", "error", err)
	}
	return err == nil
}

// allocate splits, merges and moves the ranges that the node holds.
func (m *member) allocate(ctx context.Context) {
	allocator.Run(ctx, allocator.Config{
		Node: m.id.Node, Limits: m.cfg.Limits, Store: allocatorsStore{m.store.Replicas, m.store}, Engine: m.engine, Sampler: &m.sampler, Blockages: &m.blockages, Places: m.store.Server.Admission().Places,
		View: m.tracker.View, RefreshView: m.refreshView, NextRangeID: m.rangeIDs.Next, Locate: m.directory.Locate, Merger: &m.merger,
		ReadLiveness: func(ctx context.Context, nodes []ranges.NodeID) (membership.Liveness, error) {
			return membership.ReadLiveness(ctx, m.router.Do, nodes)
		},
		Clock: m.cfg.Clock, Logger: m.log,
	})
}

// allocatorsStore is the store as the allocator sees it.
type allocatorsStore struct {
	*replicas.Set
	parts *store.Store
}

func (s allocatorsStore) Status() stats.Status { return s.parts.Monitor.Status() }

func (s allocatorsStore) Now() clock.Wall { return s.parts.Peers.Now() }

func (s allocatorsStore) Measure(id ranges.ID, done func(size int64, err error)) {
	s.parts.Repairer.Measure(id, done)
}

func (s allocatorsStore) Forget(proofs ...*ranges.Descriptor) { s.parts.Lifecycle.Forget(proofs...) }

func (s allocatorsStore) Leftovers(done func(stats.Leftovers)) { s.parts.Lifecycle.ListLeftovers(done) }
