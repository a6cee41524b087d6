package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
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

// noteSetAside runs before the store does, so that no report calls files examined which are not.
func (m *member) noteSetAside() {
	stores, err := m.dir.SetAside()
	m.store.Lifecycle.Unexamined.Store(len(stores) > 0 || err != nil)
	m.store.Monitor.PublishStatus()
}

// examination is how far the comparison of one store's copies with their ranges has come.
type examination struct {
	// It begins again when the digest of the known epochs changes, or a recovery gives the store's node up.
	epochs  []byte
	givenUp bool

	// open has the copies that have not been saved, and whose ranges may yet be recovered without their writes.
	open []*api.RangeCopy
	// compared means that each has been compared once.
	compared bool
	// unreadable is why the files cannot be opened. Damage is a usual reason for setting them aside.
	unreadable error
}

// examineSetAside saves the writes that only the files of the nodes that the directory used to be
// may have. Until it has finished, those files must stay.
func (m *member) examineSetAside(ctx context.Context) {
	begun := map[datadir.Store]*examination{}
	// An attempt has as long as it needs, since it may copy large ranges.
	system.Repeat(ctx, m.log, "looking for writes that only data set aside has", examineEvery, func(context.Context) error {
		stores, err := m.dir.SetAside()
		open := 0
		for _, s := range stores {
			if begun[s] == nil {
				begun[s] = &examination{}
			}
			err = errors.Join(err, m.examine(ctx, s, begun[s]))
			open += len(begun[s].open)
		}
		m.store.Lifecycle.Unexamined.Store(open > 0 || err != nil)
		return err
	})
}

// examine takes e as far as it can go now.
func (m *member) examine(ctx context.Context, s datadir.Store, e *examination) error {
	spans, err := m.store.Lifecycle.ShareEpochs(ctx, nil)
	if err != nil {
		return err
	}
	was, _ := m.tracker.View().Node(s.Node)
	if len(spans) == 0 && !was.Lost {
		return nil // With no override, each range has every write that it acknowledged.
	}
	if !bytes.Equal(digestOf(spans), e.epochs) || was.Lost != e.givenUp {
		m.store.Lifecycle.Unexamined.Store(true)
		fresh := examination{epochs: digestOf(spans), givenUp: was.Lost}
		if err := m.listCopies(ctx, s, &fresh); err != nil {
			return err
		}
		*e = fresh
	}
	var known ranges.Epochs
	for _, span := range spans {
		known.Raise(span)
	}
	fates, err := m.fatesOf(ctx, s.Node, e, &known)
	err = errors.Join(err, m.keepCopies(ctx, s, e.open, fates))
	e.open, e.compared = slices.DeleteFunc(e.open, func(held *api.RangeCopy) bool {
		return fates[held] == unneeded
	}), err == nil
	return err
}

// listCopies begins e.
func (m *member) listCopies(ctx context.Context, s datadir.Store, e *examination) error {
	err := m.useSetAside(ctx, s, func(old *rebuild.Service, kept []string) error {
		found, err := old.Inventory(ctx)
		// The system's own records do not count, as in lifecycle.Lacks.
		e.open = slices.DeleteFunc(found.Copies, func(held *api.RangeCopy) bool {
			return held.GetRange().GetSpace() == api.Space_SPACE_SYSTEM || held.GetForked() || slices.Contains(kept, keptName(held))
		})
		return err
	})
	if e.givenUp || errors.Is(err, syscall.ENOSPC) {
		return err
	}
	e.unreadable = err
	return nil
}

// fatesOf returns those that it has found, even with an error.
func (m *member) fatesOf(ctx context.Context, node ranges.NodeID, e *examination, known *ranges.Epochs) (map[*api.RangeCopy]fate, error) {
	fates := map[*api.RangeCopy]fate{}
	for _, held := range e.open {
		current, err := m.rangesOf(ctx, held, known)
		if err != nil {
			return fates, err
		}
		// Only a recovery makes it worth looking up every range again while one still names the node.
		if fates[held] = fateOf(held, current, node); fates[held] == undecided && e.compared {
			break
		}
	}
	return fates, nil
}

// fate is what becomes of a copy that was set aside. If its keys are now in several ranges, the highest holds.
type fate int

const (
	unneeded fate = iota + 1
	undecided
	lacking
)

// fateOf takes the ranges that now have the keys of a copy in the files of node.
func fateOf(held *api.RangeCopy, current []*ranges.Descriptor, node ranges.NodeID) (worst fate) {
	for _, desc := range current {
		f := unneeded
		switch _, named := desc.On(node); {
		case lifecycle.MayLack(desc, held):
			f = lacking
		case named:
			f = undecided
		}
		worst = max(worst, f)
	}
	return worst
}

// keepCopies saves the copies whose fates call for that, and makes each unneeded once it has.
func (m *member) keepCopies(ctx context.Context, s datadir.Store, copies []*api.RangeCopy, fates map[*api.RangeCopy]fate) error {
	copies = slices.DeleteFunc(slices.Clone(copies), func(held *api.RangeCopy) bool { return fates[held] != lacking })
	if len(copies) == 0 {
		return nil
	}
	return m.useSetAside(ctx, s, func(old *rebuild.Service, kept []string) (failure error) {
		for _, held := range copies {
			if err := m.store.Rebuilder.KeepCopy(ctx, old, held); err != nil {
				failure = err // The others may be smaller, or sound.
				continue
			}
			fates[held], kept = unneeded, append(kept, keptName(held))
			list := []byte(strings.Join(kept, "\n"))
			if err := errors.Join(disk.MakeDir(m.cfg.FS, s.Log), disk.WriteFile(m.cfg.FS, m.cfg.FS.PathJoin(s.Log, keptListName), list)); err != nil {
				return err
			}
		}
		return failure
	})
}

func keptName(held *api.RangeCopy) string {
	return fmt.Sprintf("%d/%x", held.GetRange().GetId(), held.GetSpan().GetStart())
}

// useSetAside gives use a store of the files, and the names of the copies that have been saved from them. It does nothing if they are gone.
func (m *member) useSetAside(ctx context.Context, s datadir.Store, use func(old *rebuild.Service, kept []string) error) error {
	m.files.Lock()
	defer m.files.Unlock()
	if _, err := m.cfg.FS.Stat(s.State); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	list, err := disk.ReadFile(m.cfg.FS, m.cfg.FS.PathJoin(s.Log, keptListName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return store.OldFiles{Node: s.Node, FS: m.cfg.FS, LogDir: s.Log, StateDir: s.State}.Use(ctx, m.cfg.Clock, func(old *rebuild.Service) error {
		return use(old, strings.Fields(string(list)))
	})
}

// rangesOf asks the directory which ranges now have the copy's keys.
func (m *member) rangesOf(ctx context.Context, held *api.RangeCopy, known *ranges.Epochs) (all []*ranges.Descriptor, _ error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	span := recovery.SpanOf(held.GetSpan())
	for from := span.Start; ; {
		resp, err := m.directory.Locate(ctx, &api.LocateRequest{Key: from, Limit: 1})
		if err != nil {
			return nil, err
		}
		if len(resp.GetRanges()) == 0 {
			return nil, fmt.Errorf("the directory has no range for key %q", from)
		}
		current := ranges.FromProto(resp.GetRanges()[0].GetRange())
		if known.Supersedes(current) || !current.Span.Contains(from) {
			return nil, fmt.Errorf("the directory has yet to learn of the recovery of key %q", from)
		}
		if all, from = append(all, current), current.Span.End; len(from) == 0 || !span.Contains(from) {
			return all, nil
		}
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
		return m.deleteUnneeded(ctx, "the disk is nearly full", cluster.Remaining, m.preserve)
	})
}

// preserve returns nil once deleting s would lose no write.
func (m *member) preserve(ctx context.Context, s datadir.Store) error {
	if datadir.TrustedDisks(m.cfg.FS, s.Log) {
		return fmt.Errorf("if a trusted disk was restored, %s may have writes that the cluster lacks: move or delete it yourself", s.State)
	}
	var e examination
	if err := m.examine(ctx, s, &e); err != nil {
		return err
	}
	return e.obstacle(s)
}

// obstacle says why the node must not delete s.
func (e *examination) obstacle(s datadir.Store) error {
	if len(e.open) > 0 {
		return fmt.Errorf("the directory still names node %d in some ranges", s.Node)
	}
	return e.unreadable
}

func (p *process) deleteUnneeded(ctx context.Context, why string, remaining func(context.Context, *api.NodeRef) (*api.RemainingResponse, error),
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
		p.log.Warn("deleting data that was set aside, since "+why+" and no range needs it", "node", s.Node)
		if err := errors.Join(p.cfg.FS.RemoveAll(s.State), p.cfg.FS.RemoveAll(s.Log)); err != nil {
			return err
		}
	}
	return err
}
