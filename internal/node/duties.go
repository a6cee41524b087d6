package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"tallybrook.example/leasekeeper/internal/datadir"
	"tallybrook.example/leasekeeper/internal/membership"
	"tallybrook.example/leasekeeper/internal/store"
	"tallybrook.example/leasekeeper/internal/system"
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
	healthEvery = 500 * time.Millisecond
	// saveEvery spaces the writes of the cached view.
	saveEvery = time.Second
	// The reserve is the free space that deletes, compactions and the log need. Less
	// than minReserve may not hold a flush and the compaction that follows it.
	minReserve, maxReserve = 512 << 20, 2 << 30
	// reclaimEvery spaces a full node's attempts to free space.
	reclaimEvery = 5 * time.Second
)

// obeyView passes what the cluster has decided on to the store.
func (m *member) obeyView(ctx, stop context.Context) {
	for stopping := stop.Done(); ; {
		view, outdated := m.tracker.Watch()
		self, _ := view.Node(m.id.Node)
		if self.Gone() {
			m.fail(membership.ErrGone)
			return
		}
		m.store.SetPlacement(view.Rules.Table)
		m.store.SetDraining(self.Draining || self.Decommissioning || stopping == nil)
		select {
		case <-outdated:
		case <-stopping:
			stopping = nil
		case <-ctx.Done():
			return
		}
	}
}

// awaitDrain returns once the leases have gone, or cannot go.
func (m *member) awaitDrain(ctx context.Context) {
	m.log.Info("handing over leases before stopping", "leases", m.store.Status().Leases)
	ctx, cancel := context.WithTimeout(ctx, drainTime)
	defer cancel()
	var empty, unwanted time.Duration
	for empty < handoverTime && unwanted < takerWait && system.Pause(ctx, statusEvery) {
		empty, unwanted = empty+statusEvery, unwanted+statusEvery
		status := m.store.Status()
		if status.Leases > 0 {
			empty = 0
		}
		if slices.ContainsFunc(status.Peers, func(p store.PeerStatus) bool { return p.Fit }) {
			unwanted = 0
		}
	}
	if left := m.store.Status().Leases; left > 0 {
		m.log.Warn("stopping with leases that no peer has taken", "leases", left)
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

// tendDisk keeps the directory's evidence against copies, and watches its space.
func (m *member) tendDisk(ctx context.Context) {
	full := false
	system.Repeat(ctx, m.log, "tending the data directory", datadir.PulseEvery, func(context.Context) error {
		if m.dir.Identity().Copied && m.store.Status().Admitted {
			if err := m.dir.ProveCurrent(); err != nil {
				return err
			}
			m.log.Info("peers have proved the copied data directory current")
		}
		usage, err := m.cfg.FS.GetDiskUsage(m.cfg.Dir)
		if err == nil && full != nearlyFull(usage.AvailBytes, usage.TotalBytes, full) {
			full = !full
			m.store.SetDiskFull(full)
			m.log.Warn("free disk space has crossed the reserve", "full", full, "free_bytes", usage.AvailBytes)
		}
		if full {
			// Old files must not keep a rebuilt node from taking its replicas back.
			err = errors.Join(err, m.cfg.FS.RemoveAll(m.dir.SetAsidePath()))
		}
		return errors.Join(err, m.dir.Pulse())
	})
}

// reclaim lets deletes free space on a full node. It has no deadline, since one
// compaction may take minutes.
func (m *member) reclaim(ctx context.Context) {
	for system.Pause(ctx, reclaimEvery) {
		// With no room to compact, its flushes would only pile up until writes stall.
		usage, err := m.cfg.FS.GetDiskUsage(m.cfg.Dir)
		if err == nil && m.store.Status().DiskFull && usage.AvailBytes >= logReserve(usage.TotalBytes) {
			err = m.engine.Reclaim(ctx)
		}
		if err != nil && ctx.Err() == nil {
			m.log.Warn("cannot free the space of deleted keys", "error", err)
		}
	}
}

// diskReserve is a twentieth of the disk, within the bounds, and a quarter at most.
func diskReserve(total uint64) uint64 { return min(max(total/20, minReserve), maxReserve, total/4) }

// logReserve is the part of the reserve that compactions must leave.
func logReserve(total uint64) uint64 { return diskReserve(total) / 3 }

// nearlyFull has a disk that was full clear the reserve by a quarter, so that the
// answer does not flap.
func nearlyFull(free, total uint64, wasFull bool) bool {
	reserve := diskReserve(total)
	if wasFull {
		reserve += reserve / 4
	}
	return free < reserve
}

func (m *member) beat(ctx context.Context) {
	// An unproved copy does no work, so its replicas should count as lost.
	for m.dir.Identity().Copied {
		if !system.Pause(ctx, datadir.PulseEvery) {
			return
		}
	}
	heart := membership.Heart{Node: m.id.Node, Do: m.router.Do, Clock: m.cfg.Clock, Vitals: func() membership.Vitals {
		status := m.store.Status()
		vitals := membership.Vitals{Replicas: status.Replicas, Leases: status.Leases, Load: float64(status.Load), Full: status.DiskFull}
		for _, peer := range status.Peers {
			vitals.Peers = append(vitals.Peers, peer.Node)
		}
		return vitals
	}}
	system.Repeat(ctx, m.log, "reporting to the liveness range", membership.BeatEvery, func(ctx context.Context) error {
		// A heartbeat is written on other nodes' disks, and must not hide a stall of ours.
		if m.store.Status().Replicas > 0 && !m.store.Working() {
			return nil
		}
		return heart.Beat(ctx)
	})
}

// reportHealth keeps gRPC's health service in step with /readyz.
func (m *member) reportHealth(ctx context.Context) {
	for running := true; running; running = system.Pause(ctx, healthEvery) {
		health := grpc_health_v1.HealthCheckResponse_SERVING
		if m.web.NotReady() != "" {
			health = grpc_health_v1.HealthCheckResponse_NOT_SERVING
		}
		m.probe.SetServingStatus("", health)
	}
}
