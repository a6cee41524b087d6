package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/formation"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/recovery"
	"tallybrook.example/leasekeeper/internal/store"
)

// conflictsEvery is how soon a node notices that an operator has deleted a kept history.
const conflictsEvery = 5 * time.Second

// recoveryWhileWaiting serves a recovery from the files of a node that has no store.
func (p *process) recoveryWhileWaiting(l *lobby) *recovery.Service {
	return &recovery.Service{Clock: p.cfg.Clock, Hold: func(ctx context.Context, use func(recovery.Directory) error) error {
		if err := await(ctx, l.opened); err != nil {
			return err
		}
		enlisted, err := p.holdWhileWaiting(l.formation, use)
		if err != nil || !enlisted {
			return err
		}
		// The caller passes the new record on, and every later recovery would wait for that
		// node. So it must not hear of an ID that a restart could make the directory forget.
		return await(ctx, l.serving)
	}}
}

// holdWhileWaiting calls use with the directory, and reports whether that gave it an ID.
func (p *process) holdWhileWaiting(f *formation.Node, use func(recovery.Directory) error) (enlisted bool, _ error) {
	p.files.Lock()
	defer p.files.Unlock()
	if !p.waiting {
		return false, status.Errorf(codes.Unavailable, "the node is %s", *p.phase.Load())
	}
	stores, err := datadir.Stores(p.cfg.FS, p.cfg.Dir)
	if err != nil {
		return false, err
	}
	dir := p.forRecovery(p.cachedView(p.dir.Identity().Cluster), stores)
	dir.Enlist = func(view *membership.View) (*membership.View, error) { return p.enlist(f, view) }
	err = use(dir)
	return !p.waiting, err
}

func (m *member) recovery() *recovery.Service {
	return &recovery.Service{
		Clock: m.cfg.Clock,
		Member: &recovery.Member{
			Node: m.id.Node, Store: m.store, Tracker: m.tracker, Do: m.router.Do,
			Callers: m.book.moves, CalledBy: time.Now().Add(moveLasts), Settled: m.books.DoubtBooks,
		},
		Hold: func(ctx context.Context, use func(recovery.Directory) error) error {
			m.files.Lock()
			defer m.files.Unlock()
			stores, err := m.dir.SetAside()
			if err != nil {
				return err
			}
			return use(m.forRecovery(m.viewForRecovery(ctx), stores))
		},
	}
}

// viewForRecovery falls back on the node's own replicas if it has lost its cache, and nobody could replace that.
func (m *member) viewForRecovery(ctx context.Context) *membership.View {
	view := m.tracker.View()
	if view.Version != 0 {
		return view
	}
	stored, err := view.WithStored(ctx, m.readOwnReplica)
	if err != nil {
		m.log.Warn("cannot read the list of nodes from this node's replicas", "error", err)
		return view
	}
	// A copied directory must not lead the command to the cluster that it was copied from.
	if self, _ := stored.Node(m.id.Node); self.Addr != m.advertise {
		return view
	}
	// A member with no address would be given up without being asked.
	for _, space := range []api.Space{api.Space_SPACE_SYSTEM, api.Space_SPACE_USER} {
		for desc := range m.store.Replicas.Descriptors(space) {
			for _, replica := range desc.Replicas {
				if node, _ := stored.Node(replica.Node); node.Addr == "" {
					return view
				}
			}
		}
	}
	return stored
}

// readOwnReplica runs one get or scan within a key group of the system space, with no lease.
func (m *member) readOwnReplica(_ context.Context, req *api.Request) (*api.Response, error) {
	op := req.GetBatch().GetThenOps()[0]
	key := op.GetGet().GetKey()
	if key == nil {
		key = op.GetScan().GetStart()
	}
	for desc := range m.store.Replicas.Descriptors(api.Space_SPACE_SYSTEM) {
		if desc.Span.Contains(key) {
			resp, err := m.engine.Read(req, desc)
			if err == nil && resp.GetError() != nil {
				err = errors.New(resp.GetError().GetMessage())
			}
			return resp, err
		}
	}
	return nil, fmt.Errorf("the node has no replica of %q", key)
}

func (p *process) forRecovery(view *membership.View, unused []datadir.Store) recovery.Directory {
	id := p.dir.Identity()
	dir := recovery.Directory{Cluster: id.Cluster, Region: id.Region, View: view, Applicants: p.listApplicants()}
	for _, s := range unused {
		dir.Old = append(dir.Old, store.OldFiles{Node: s.Node, FS: p.cfg.FS, LogDir: s.Log, StateDir: s.State})
	}
	return dir
}

// enlist admits the directory as the successor of the node that it was. The caller holds p.files.
func (p *process) enlist(f *formation.Node, view *membership.View) (*membership.View, error) {
	id, self := p.dir.Identity(), f.Candidate()
	replaces := id.Node
	if replaces == 0 {
		replaces = id.Replaces
	}
	var node ranges.NodeID
	view, node = view.Enlist(membership.Applicant{Directory: self.GetDirectory(), Addr: self.GetAddr(), Region: self.GetRegion(), Replaces: replaces}, time.Now())
	if !f.Admit(&peerpb.JoinResponse{Node: uint32(node), View: view.Encode()}) {
		return nil, status.Error(codes.Unavailable, "the node has just been given an ID")
	}
	// The cached view lacks the new ID, and a census of it would give that to another node.
	p.waiting = false
	return view, nil
}

// barLost has the node refuse those that a recovery gave up, though it may have joined since.
// Their disks may still be a majority of a range as it was, and would serve it.
func (m *member) barLost(ctx context.Context) {
	for {
		view, outdated := m.tracker.Watch()
		var lost []ranges.NodeID
		for _, node := range view.Nodes {
			if node.Lost && node.ID != m.id.Node && m.store.Peers.HighWater(node.ID) != ranges.Barred {
				lost = append(lost, node.ID)
			}
		}
		if len(lost) > 0 && m.store.Rebuilder.Bar(ctx, lost) != nil {
			return // The node is stopping.
		}
		select {
		case <-outdated:
		case <-ctx.Done():
			return
		}
	}
}

// countConflicts keeps the number of kept histories in the node's status current.
func (m *member) countConflicts(ctx context.Context) {
	system.Repeat(ctx, m.log, "listing the copies that have been kept", conflictsEvery, func(context.Context) error {
		_, err := m.store.Lifecycle.Conflicts()
		return err
	})
}
