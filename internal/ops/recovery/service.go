package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/directory"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store"
	"tallybrook.example/leasekeeper/internal/store/rebuild"
)

// maxRebuilding lets small ranges share their flushes, and maxCorrecting their round trips.
const (
	maxRebuilding = 16
	maxCorrecting = 64
)

// Directory is a node's data directory, as it stands during one call.
type Directory struct {
	Cluster, Region string
	View            *membership.View
	// Applicants is as in api.ListCopiesResponse.
	Applicants map[uint32]string
	// Old lists the files that no running store is using.
	Old []store.OldFiles
	// Enlist ends the node's wait for an ID, and returns view with its record.
	Enlist func(view *membership.View) (*membership.View, error)
}

// Member is the part of a node that exists while it runs under an ID.
type Member struct {
	// Settled follows each step that tells the directory of rebuilt ranges. It must not wait.
	Settled func()
	Node    ranges.NodeID
	Store   *store.Store
	Tracker *membership.Tracker
	Do      system.Do
	// Callers lists the members that have lately been heard of at an address that the view lacks.
	Callers func() []*api.NodeAddress
	// CalledBy is when the node will have run for long enough to have been called by those.
	CalledBy time.Time
}

// Service is a node's part in a recovery.
type Service struct {
	api.UnimplementedRecoveryServer
	// Hold calls use while nothing else can open or move the directory's old files.
	Hold func(ctx context.Context, use func(Directory) error) error
	// Member is nil while the node waits for an ID.
	Member *Member
	Clock  clock.Clock

	// old has the copies in old files, by path, since those take long to open and seldom
	// change. It is used only within Hold.
	old map[string][]*api.RangeCopy
}

// ListCopies implements api.RecoveryServer.
func (s *Service) ListCopies(ctx context.Context, _ *api.ListCopiesRequest) (*api.ListCopiesResponse, error) {
	if s.Member != nil {
		if err := s.Member.awaitCallers(ctx); err != nil {
			return nil, err
		}
	}
	resp := &api.ListCopiesResponse{}
	return resp, s.Hold(ctx, func(dir Directory) error {
		resp.ClusterId, resp.Region, resp.View, resp.Applicants = dir.Cluster, dir.Region, dir.View.Encode(), dir.Applicants
		for _, files := range dir.Old {
			copies, err := s.copiesIn(ctx, files)
			if errors.Is(err, syscall.ENOSPC) {
				return status.Error(codes.Unavailable, err.Error()) // The files may be sound, so no plan may go on without them.
			}
			if resp.Copies = append(resp.Copies, copies...); err != nil {
				resp.Unreadable = append(resp.Unreadable, fmt.Sprintf("%s: %v", files.StateDir, err))
			}
		}
		if s.Member == nil {
			return nil
		}
		return s.Member.describe(ctx, dir.View, resp)
	})
}

func (s *Service) copiesIn(ctx context.Context, files store.OldFiles) ([]*api.RangeCopy, error) {
	if copies, known := s.old[files.StateDir]; known {
		return copies, nil
	}
	// If the caller gives up meanwhile, its next call finds the answer ready.
	ctx = context.WithoutCancel(ctx)
	var found rebuild.Inventory
	err := files.Use(ctx, s.Clock, func(old *rebuild.Service) (err error) {
		found, err = old.Inventory(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, held := range found.Copies {
		held.OldFiles = &api.OldFiles{NodeId: uint32(files.Node), Path: files.StateDir}
	}
	if s.old == nil {
		s.old = map[string][]*api.RangeCopy{}
	}
	s.old[files.StateDir] = found.Copies
	return found.Copies, nil
}

// awaitCallers keeps a node that has just started from passing its cached list off as all that there is.
func (m *Member) awaitCallers(ctx context.Context) error {
	select {
	case <-m.Tracker.Read():
	case <-time.After(time.Until(m.CalledBy)):
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
	return nil
}

func (m *Member) describe(ctx context.Context, view *membership.View, resp *api.ListCopiesResponse) error {
	found, err := m.Store.Rebuilder.Inventory(ctx)
	if err != nil {
		return err
	}
	resp.NodeId, resp.Copies, resp.Tombstones = uint32(m.Node), append(resp.Copies, found.Copies...), map[uint64]uint32{}
	resp.LogStarts, resp.Unproved, resp.DiskFull = found.LogStarts, found.Unproved, m.Store.Monitor.Status().DiskFull
	resp.Confirmed = found.Confirmed
	resp.HeardMillisAgo, resp.HighestEpoch = found.HeardMillisAgo, uint64(found.Epoch)
	resp.MarksLostKeys, resp.StartsEpochs = true, true // Release 0.4's command asks.
	for id, through := range found.Tombstones {
		resp.Tombstones[uint64(id)] = uint32(through)
	}
	for _, node := range view.Nodes {
		if m.Store.Peers.HighWater(node.ID) == ranges.Barred {
			resp.Barred = append(resp.Barred, uint32(node.ID))
		}
	}
	for _, caller := range m.Callers() {
		resp.Callers = append(resp.Callers, caller.GetAddr())
	}
	resp.Conflicts, err = m.Store.Lifecycle.Conflicts()
	return err
}

// change is Hold for a call that names its cluster, and may carry a view.
func (s *Service) change(ctx context.Context, cluster string, encoded []byte, use func(Directory, *membership.View) error) error {
	return s.Hold(ctx, func(dir Directory) error {
		if cluster == "" || cluster != dir.Cluster {
			return status.Errorf(codes.FailedPrecondition, "the node is in cluster %q, not %q", dir.Cluster, cluster)
		}
		if encoded == nil {
			return use(dir, dir.View)
		}
		view, err := membership.DecodeView(encoded)
		if err != nil || view.Cluster != cluster || len(view.Nodes) == 0 {
			return status.Error(codes.InvalidArgument, "the request has no view of this cluster")
		}
		return use(dir, view)
	})
}

// asMember is change for a call that needs the node's store.
func (s *Service) asMember(ctx context.Context, cluster string, view []byte, use func(Directory, *membership.View) error) (*api.RecoveryDone, error) {
	if s.Member == nil {
		return nil, status.Error(codes.Unavailable, "the node is waiting for an ID")
	}
	return &api.RecoveryDone{}, s.change(ctx, cluster, view, use)
}

// Enlist implements api.RecoveryServer.
func (s *Service) Enlist(ctx context.Context, req *api.EnlistRequest) (*api.EnlistResponse, error) {
	resp := &api.EnlistResponse{}
	return resp, s.change(ctx, req.GetClusterId(), req.GetView(), func(dir Directory, view *membership.View) error {
		if dir.Enlist == nil {
			return status.Error(codes.FailedPrecondition, "the node has an ID already")
		}
		view, err := dir.Enlist(view)
		if err == nil {
			resp.View = view.Encode()
		}
		return err
	})
}

// Bar implements api.RecoveryServer.
func (s *Service) Bar(ctx context.Context, req *api.BarRequest) (*api.RecoveryDone, error) {
	return s.asMember(ctx, req.GetClusterId(), req.GetView(), func(_ Directory, view *membership.View) error {
		var addrs []*api.NodeAddress
		for _, node := range view.Nodes {
			addrs = append(addrs, &api.NodeAddress{Id: uint32(node.ID), Addr: node.Addr, Region: node.Region})
		}
		s.Member.Tracker.Learn(view.System, addrs)
		var lost []ranges.NodeID
		for _, id := range req.GetLost() {
			lost = append(lost, ranges.NodeID(id))
		}
		return s.Member.Store.Rebuilder.Bar(ctx, lost)
	})
}

// Rebuild implements api.RecoveryServer.
func (s *Service) Rebuild(ctx context.Context, req *api.RebuildRequest) (*api.RecoveryDone, error) {
	return s.asMember(ctx, req.GetClusterId(), req.GetView(), func(dir Directory, view *membership.View) error {
		// The path is empty for the copies in the node's own store.
		bySource := map[string][]rebuild.Range{}
		for _, r := range req.GetRanges() {
			b, err := rebuilding(r, view, ranges.ID(req.GetLastRangeId()))
			if err != nil {
				return status.Error(codes.InvalidArgument, err.Error())
			}
			path := r.GetSource().GetOldFiles().GetPath()
			bySource[path] = append(bySource[path], b)
		}
		for path, all := range bySource {
			if path != "" && req.GetPrepare() {
				continue // No snapshot can reach old files, so they are prepared only when they are used.
			}
			err := s.useStore(ctx, dir, path, func(source *rebuild.Service) error { return s.Member.rebuild(ctx, source, all, req.GetPrepare()) })
			if err != nil {
				delete(s.old, path) // The next plan must know of any damage that was found.
				return err
			}
		}
		return nil
	})
}

// useStore calls use with the old files at path, or with the node's own store if that is empty.
func (s *Service) useStore(ctx context.Context, dir Directory, path string, use func(*rebuild.Service) error) error {
	if i := slices.IndexFunc(dir.Old, func(f store.OldFiles) bool { return f.StateDir == path }); i >= 0 {
		return dir.Old[i].Use(ctx, s.Clock, use)
	}
	if path != "" || s.Member == nil {
		return status.Errorf(codes.NotFound, "the node has no files at %q", path)
	}
	return use(s.Member.Store.Rebuilder)
}

// usePart calls use with the store that has a part's copy, once that has applied the rest of its log.
func (s *Service) usePart(ctx context.Context, part *api.CopyPart, use func(*rebuild.Service, rebuild.Range) error) error {
	return s.change(ctx, part.GetClusterId(), nil, func(dir Directory, _ *membership.View) error {
		b := rebuild.Range{Desc: ranges.FromProto(part.GetRange()), Source: part.GetCopy()}
		if err := checkPlanned(b.Desc); err != nil || b.Source == nil {
			return status.Error(codes.InvalidArgument, "the request names no part of a copy that a recovery plans to use")
		}
		path := b.Source.GetOldFiles().GetPath()
		delete(s.old, path) // Its list of damage may change.
		return s.useStore(ctx, dir, path, func(source *rebuild.Service) error {
			if err := source.Prepare(ctx, []rebuild.Range{b}); err != nil {
				return err
			}
			return use(source, b)
		})
	})
}

// ReadCopy implements api.RecoveryServer.
func (s *Service) ReadCopy(ctx context.Context, req *api.CopyPart) (*api.CopyPart, error) {
	resp := &api.CopyPart{ClusterId: req.GetClusterId()}
	return resp, s.usePart(ctx, req, func(source *rebuild.Service, b rebuild.Range) (err error) {
		if req.GetWantsParts() {
			resp.Parts, err = source.ReadParts(ctx, b)
			return err
		}
		resp.Range = b.Desc.Proto()
		resp.Kvs, resp.Range.End, err = source.ReadCopy(ctx, b)
		return err
	})
}

// MendCopy implements api.RecoveryServer.
func (s *Service) MendCopy(ctx context.Context, req *api.CopyPart) (*api.RecoveryDone, error) {
	return &api.RecoveryDone{}, s.usePart(ctx, req, func(source *rebuild.Service, b rebuild.Range) error {
		return source.MendCopy(ctx, b, req.GetKvs())
	})
}

func checkPlanned(desc *ranges.Descriptor) error {
	if _, known := api.Space_name[int32(desc.Space)]; !known || desc.ID == 0 || !wasRebuilt(desc) || !desc.Span.Contains(desc.Span.Start) {
		return fmt.Errorf("range %d %v is not one that a recovery plans", desc.ID, desc.Span)
	}
	return nil
}

func rebuilding(r *api.RebuiltRange, view *membership.View, lastRange ranges.ID) (rebuild.Range, error) {
	desc := ranges.FromProto(r.GetRange())
	b := rebuild.Range{Desc: desc, Source: r.GetSource(), Term: r.GetTerm(), Revision: r.GetRevision(), Books: r.GetBooks(), Spares: state.Spares{Parts: r.GetParts()}}
	if err := checkPlanned(desc); err != nil || !desc.System() {
		return b, err
	}
	var records []*api.KeyValue
	leap := countersLeap(desc)
	err := view.Reseed(func(key, value []byte) {
		if desc.Span.Contains(key) {
			records = append(records, &api.KeyValue{Key: key, Value: value, CreateRevision: b.Revision, ModRevision: b.Revision, Version: 1})
		}
	}, lastRange, leap)
	slices.SortFunc(records, func(a, b *api.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	b.Spares.Keys = records
	b.Seed = func(w *state.Writer) {
		// Another run may have seeded this copy with a greater leap. No change could follow a record above the list's version.
		if later := view.RecordsPast(leap); desc.Span.Covers(later) {
			w.Replace(desc.Space, later, nil)
		}
		policies := membership.Policies()
		replaces := desc.Span.Covers(policies) && view.HasLaterRules(func(key []byte) []byte { return w.Value(desc.Space, key) })
		if replaces {
			w.Replace(desc.Space, policies, nil)
		}
		for _, kv := range records {
			if replaces || !policies.Contains(kv.Key) {
				w.Put(desc.Space, kv.Key, kv.Value, b.Revision)
			}
		}
	}
	return b, err
}

func (m *Member) rebuild(ctx context.Context, source *rebuild.Service, all []rebuild.Range, prepareOnly bool) error {
	if err := source.Prepare(ctx, all); err != nil || prepareOnly {
		return err
	}
	var work errgroup.Group
	work.SetLimit(maxRebuilding)
	for _, b := range all {
		work.Go(func() error { return m.Store.Rebuilder.Rebuild(ctx, source, b) })
	}
	return work.Wait()
}

// Settle implements api.RecoveryServer.
func (s *Service) Settle(ctx context.Context, req *api.SettleRequest) (*api.RecoveryDone, error) {
	return s.asMember(ctx, req.GetClusterId(), nil, func(Directory, *membership.View) error {
		for _, id := range req.GetLost() {
			if _, err := s.Member.Tracker.Mark(ctx, ranges.NodeID(id), func(marks *membership.Marks) { marks.Decommissioning, marks.Lost = true, true }); err != nil {
				return err
			}
		}
		defer s.Member.Settled()
		var work errgroup.Group
		work.SetLimit(maxCorrecting)
		for _, desc := range req.GetRanges() {
			work.Go(func() error { return directory.Correct(ctx, s.Member.Do, ranges.FromProto(desc)) })
		}
		return work.Wait()
	})
}
