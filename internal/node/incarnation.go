package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/node/marker"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/ops/admin/explain"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	waitingLookEvery = 500 * time.Millisecond
	// logWaitingAfter keeps the log quiet while the machines of a cold start come up one by one.
	logWaitingAfter = 2 * time.Second
	waitingLogEvery = time.Minute
	// trustAfter is how long a range waits for a trusted disk's silent peers, which would prove it or refuse it at no cost.
	trustAfter = time.Minute
	// witnessPatience lets a copy that has only just started find its peers, within the time that a confirmation may take.
	witnessPatience = 3 * time.Second
)

// openMarker never fails, since a node with no marker is as safe as one that has rebooted.
func (p *process) openMarker() *marker.Marker {
	id := p.dir.Identity()
	opts := marker.Options{Dirs: p.cfg.MarkerDirs, Cluster: id.Cluster, Node: id.Node, First: p.first}
	if len(id.History) > 0 {
		opts.Last = id.History[len(id.History)-1].Process
	}
	held, err := marker.Open(opts)
	switch {
	case err != nil:
		p.log.Warn("cannot keep a reboot marker, so each restart counts as a reboot: set "+marker.DirVariable+" to a directory in tmpfs", "error", err)
	case held.OnDisk():
		p.log.Warn("the reboot marker is not in tmpfs, so it must never be restored together with the data directory", "marker", held.Path())
	}
	return held
}

// recordStart makes this process the latest of the data directory and of its marker.
func (m *member) recordStart() error {
	found := m.store.Peers.Started()
	err := m.marker.Begin(m.id.Process, found, func() error { return m.dir.RecordStart(found) })
	if errors.Is(err, marker.ErrBehind) {
		return fmt.Errorf("%w: %w", loop.ErrOldDisk, err)
	}
	m.guarded.DiskProved.Store(m.marker.Informed())
	if m.marker.Confirmed() || err == nil && m.id.Copied && m.declaredCurrent {
		m.noteConfirmed()
	}
	if err == nil && !m.marker.Kept() && !m.first {
		m.log.Info("no reboot marker shows this disk to be current, so the node starts a new incarnation", "trust_disk", m.cfg.TrustDisk)
	}
	return err
}

func (m *member) noteConfirmed() {
	m.marker.Confirm()
	m.store.Peers.Confirm()
	m.guarded.DiskProved.Store(true)
}

// confirm takes an operator's word that the disk has not been restored. It holds until the next reboot.
// It fails if the word is not enough for a copy to take part.
func (m *member) confirm() error {
	m.noteConfirmed()
	m.log.Warn("an operator has confirmed that this disk was not restored")
	for deadline := time.Now().Add(witnessPatience); ; time.Sleep(health.Tick) {
		missing := m.store.Monitor.Status().MissingWitnesses
		if len(missing) == 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return admin.CopyUnseen(m.id.Node, missing)
		}
	}
}

// confirmWhenAwaited stands in for the operator who has given TrustDisk. That word is about the
// node's own disk, and says nothing for a copy.
func (m *member) confirmWhenAwaited(ctx context.Context) {
	if !m.cfg.TrustDisk {
		return
	}
	var waits waitTimes
	for system.Rest(ctx, waitingLookEvery) {
		if waits.longest(m.store.Monitor.Status().Waiting, m.id.Node, time.Now()) >= trustAfter && !m.id.Copied {
			m.noteConfirmed()
			m.log.Warn("a range has waited a minute for this node, so --trust-disk confirms that its disk was not restored")
			return
		}
	}
}

// waitTimes has, for each range that waits for a node, when it began to.
type waitTimes map[ranges.ID]time.Time

// longest takes the ranges that wait now, and returns how long any has waited for the node without a break.
func (w *waitTimes) longest(waiting []stats.Waiting, node ranges.NodeID, now time.Time) (longest time.Duration) {
	next := waitTimes{}
	for _, wait := range waiting {
		if slices.Contains(wait.Unproved, node) {
			next[wait.Range] = cmp.Or((*w)[wait.Range], now)
			longest = max(longest, now.Sub(next[wait.Range]))
		}
	}
	*w = next
	return longest
}

// logWaiting reports the ranges that wait for proof, and says how to end the wait.
func (m *member) logWaiting(ctx context.Context) {
	// due is when to log next, or zero while no range waits.
	var due time.Time
	for logged := false; system.Rest(ctx, waitingLookEvery); {
		waiting, now := admin.SumWaiting(admin.EncodeWaiting(m.store.Monitor.Status().Waiting)), time.Now()
		switch {
		case waiting == nil:
			if logged {
				m.log.Info("no range waits for a rebooted node any more")
			}
			due, logged = time.Time{}, false
		case due.IsZero():
			due = now.Add(logWaitingAfter)
		case now.After(due):
			m.log.Error(explain.Waiting(waiting))
			due, logged = now.Add(waitingLogEvery), true
		}
	}
}
