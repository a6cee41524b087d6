package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/ops/residency"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// newEraser is given the cluster's service only when it first needs it, since that reports on the eraser.
func (m *member) newEraser(cluster func() *admin.Service) *residency.Eraser {
	return residency.New(residency.Config{
		Region: m.id.Region, Policies: func() *placement.Table { return m.tracker.View().Rules.Table }, Held: m.heldKeys,
		// The log comes first: a restart would apply it again, and its checkpoint commits the deletion of the keys.
		Steps: []residency.Step{
			{Files: "log/, which it keeps for as long as a peer is away", Erase: func(ctx context.Context, _ *keys.Set) error { return m.store.EraseLog(ctx) }},
			{Files: "state/", Erase: func(ctx context.Context, set *keys.Set) error { return m.engine.Erase(ctx, set.Spans()) }},
			{Files: "history/", Erase: m.store.Changes.Erase},
			{Files: "its old copies", Erase: func(ctx context.Context, _ *keys.Set) error { return m.deleteOldCopies(ctx, cluster()) }},
		},
		Erased: m.loadErased(), Logger: m.log,
		Save: func(erased *keys.Set) error {
			return m.dir.Write(datadir.ErasedFile, erased.Append(wire.Append(nil, m.id.Node)))
		},
	})
}

// loadErased believes no record from an earlier ID, whose files may have been put back from before it.
func (m *member) loadErased() *keys.Set {
	data, err := m.dir.Read(datadir.ErasedFile)
	if errors.Is(err, fs.ErrNotExist) && m.first && m.unused() {
		return m.tracker.View().Rules.Table.Barred(m.id.Region)
	}
	r := wire.NewReader(data)
	var node ranges.NodeID
	wire.Read(&r, &node)
	if erased := keys.ReadSet(&r); err == nil && r.Err() == nil && node == m.id.Node {
		return erased
	}
	return nil
}

// unused reports whether the directory has no files of an earlier ID.
func (m *member) unused() bool {
	for _, path := range []string{m.dir.SetAsidePath(), m.dir.HistoryPath()} {
		if _, err := m.cfg.FS.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return false
		}
	}
	return true
}

// heldKeys reads the replicas first, since one that is removed becomes a leftover.
func (m *member) heldKeys(ctx context.Context) (*keys.Set, error) {
	var spans []keys.Span
	for desc := range m.store.Replicas.Descriptors(api.Space_SPACE_USER) {
		spans = append(spans, desc.Span)
	}
	found := make(chan stats.Leftovers, 1)
	m.store.Lifecycle.ListLeftovers(func(left stats.Leftovers) { found <- left })
	select {
	case left := <-found:
		return keys.NewSet(append(spans, left.Spans[api.Space_SPACE_USER]...)...), ctx.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// deleteOldCopies deletes the files that were set aside, once no range needs them. The other copies
// may have writes that exist nowhere else, so only an operator may delete those.
func (m *member) deleteOldCopies(ctx context.Context, cluster *admin.Service) error {
	if err := m.deleteUnneeded(ctx, "it may have keys that belong in other regions", cluster.Remaining, m.preserve); err != nil {
		return err
	}
	if stores, err := m.dir.SetAside(); err != nil || len(stores) > 0 {
		return errors.Join(err, fmt.Errorf("some range may still need %s", m.dir.SetAsidePath()))
	}
	if kept, err := m.store.Lifecycle.Conflicts(); err != nil || len(kept) > 0 {
		return errors.Join(err, errors.New("move or delete the files in conflicts/, which 'leasekeeper recover' lists"))
	}
	for _, name := range []string{datadir.KeptName, "untraced"} {
		if names, err := m.cfg.FS.List(m.cfg.FS.PathJoin(m.cfg.Dir, name)); len(names) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, fmt.Errorf("move or delete %s/", name))
		}
	}
	return nil
}
