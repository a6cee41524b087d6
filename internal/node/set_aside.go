package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/ops/recovery"
	"tallybrook.example/leasekeeper/internal/store"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/rebuild"
)

const (
	// examineEvery is how soon a node that has returned from being given up reports the writes that only it has.
	examineEvery = 2 * time.Second
	// keptListName is the file, in a log that was set aside, that names the copies which have been
	// saved from there. Without it, one that an operator has discarded would be saved again.
	keptListName = "kept"
)

// examineSetAside compares the files of the nodes that the directory used to be with each
// recovery epoch that the node learns of.
func (m *member) examineSetAside(ctx context.Context) {
	examined := digestOf(nil)
	// An attempt has as long as it needs, since it may copy large ranges.
	system.Repeat(ctx, m.log, "looking for writes that only data set aside has", examineEvery, func(context.Context) error {
		known, err := m.store.Lifecycle.ShareEpochs(ctx, nil)
		if err != nil || bytes.Equal(digestOf(known), examined) {
			return err
		}
		stores, err := m.dir.SetAside()
		for _, s := range stores {
			err = errors.Join(err, m.keepLaterWrites(ctx, s, lifecycle.Lacks))
		}
		if err == nil {
			examined = digestOf(known)
		}
		return err
	})
}

// A lackTest reports whether a copy must be kept, given a range that now has some of its keys.
type lackTest func(current *ranges.Descriptor, held *api.RangeCopy) bool

// keepLaterWrites saves among the node's conflicts each copy in s that has writes which a recovery went on without.
func (m *member) keepLaterWrites(ctx context.Context, s datadir.Store, lacks lackTest) error {
	m.files.Lock()
	defer m.files.Unlock()
	if _, err := m.cfg.FS.Stat(s.State); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	path := m.cfg.FS.PathJoin(s.Log, keptListName)
	list, err := disk.ReadFile(m.cfg.FS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	kept := strings.Fields(string(list))
	return store.OldFiles{Node: s.Node, FS: m.cfg.FS, LogDir: s.Log, StateDir: s.State}.Use(ctx, m.cfg.Clock, func(old *rebuild.Service) error {
		found, err := old.Inventory(ctx)
		if err != nil {
			return err
		}
		for _, held := range found.Copies {
			name := fmt.Sprintf("%d/%x", held.GetRange().GetId(), held.GetSpan().GetStart())
			if held.GetForked() || slices.Contains(kept, name) {
				continue
			}
			if lacking, err := m.clusterLacks(ctx, held, lacks); err != nil {
				return err
			} else if !lacking {
				continue
			}
			if err := m.store.Rebuilder.KeepCopy(ctx, old, held); err != nil {
				return err
			}
			kept = append(kept, name)
			if err := errors.Join(disk.MakeDir(m.cfg.FS, s.Log), disk.WriteFile(m.cfg.FS, path, []byte(strings.Join(kept, "\n")))); err != nil {
				return err
			}
		}
		return nil
	})
}

// clusterLacks asks the directory whether any range that now has the copy's keys may lack its writes.
func (m *member) clusterLacks(ctx context.Context, held *api.RangeCopy, lacks lackTest) (bool, error) {
	if held.GetRange().GetSpace() == api.Space_SPACE_SYSTEM {
		return false, nil
	}
	spans, err := m.store.Lifecycle.ShareEpochs(ctx, nil)
	if err != nil {
		return false, err
	}
	var known ranges.Epochs
	for _, e := range spans {
		known.Raise(e)
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	span := recovery.SpanOf(held.GetSpan())
	for from := span.Start; ; {
		resp, err := m.directory.Locate(ctx, &api.LocateRequest{Key: from, Limit: 1})
		if err != nil {
			return false, err
		}
		if len(resp.GetRanges()) == 0 {
			return false, fmt.Errorf("the directory has no range for key %q", from)
		}
		current := ranges.FromProto(resp.GetRanges()[0].GetRange())
		switch {
		case known.Supersedes(current) || !current.Span.Contains(from):
			return false, fmt.Errorf("the directory has yet to learn of the recovery of key %q", from)
		case lacks(current, held):
			return true, nil
		case len(current.Span.End) == 0 || !span.Contains(current.Span.End):
			return false, nil
		}
		from = current.Span.End
	}
}

// freeSetAside deletes the files of a node that the directory used to be, if the disk is
// nearly full and every range has removed that node. Until then a range may be recovered
// from them, and no lack of room is a reason to lose them.
func (m *member) freeSetAside(ctx context.Context, cluster *admin.Service) {
	system.Repeat(ctx, m.log, "freeing data that was set aside", reclaimEvery, func(ctx context.Context) error {
		if !m.store.Monitor.Status().DiskFull {
			return nil
		}
		return m.deleteUnneeded(ctx, cluster.Remaining, m.preserve)
	})
}

// preserve returns nil once deleting s would lose no write that a recovery went on without.
func (m *member) preserve(ctx context.Context, s datadir.Store) error {
	known, err := m.store.Lifecycle.ShareEpochs(ctx, nil)
	was, _ := m.tracker.View().Node(s.Node)
	switch {
	case err != nil:
		return err
	case len(known) > 0:
		return m.keepLaterWrites(ctx, s, lifecycle.MayLack)
	case was.Lost:
		return fmt.Errorf("a recovery with no epoch gave node %d up, so %s may have the only copy of some writes: move or delete it yourself", s.Node, s.State)
	}
	return nil
}

func (p *process) deleteUnneeded(ctx context.Context, remaining func(context.Context, *api.NodeRef) (*api.RemainingResponse, error),
	preserve func(context.Context, datadir.Store) error,
) error {
	stores, err := p.dir.SetAside()
	for _, s := range stores {
		left, failure := remaining(ctx, &api.NodeRef{NodeId: uint32(s.Node)})
		if failure != nil {
			return failure
		}
		if left.Unknown || left.Replicas > 0 {
			continue
		}
		if failure := preserve(ctx, s); failure != nil {
			err = errors.Join(err, failure)
			continue
		}
		p.log.Warn("deleting data that was set aside, since the disk is nearly full and no range needs it", "node", s.Node)
		if err := errors.Join(p.cfg.FS.RemoveAll(s.State), p.cfg.FS.RemoveAll(s.Log)); err != nil {
			return err
		}
	}
	return err
}
