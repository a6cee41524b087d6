package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// Store is what this package needs of the node's store.
type Store interface {
	Status() stats.Status
	Leases() []stats.Held
	Traffic(ranges.ID) measure.Traffic
	Lookup(space api.Space, key []byte, before bool) (*ranges.Descriptor, ranges.NodeID)
	Reports(done func([]stats.Report))
	ReportPage(p stats.Page, done func([]stats.Report))
	Report(id ranges.ID, done func(stats.Report, bool))
	Split(id ranges.ID, key []byte, right ranges.ID, done func(error))
	Keep(id ranges.ID, done func(error))
	Transfer(id ranges.ID, to ranges.NodeID, done func(error))
}

// Local is the AdminLocal service: what one node knows and holds. It never
// touches the disk to report.
type Local struct {
	api.UnimplementedAdminLocalServer
	// RangeBytes is the node's --range-size. Set it before the first call.
	RangeBytes int64
	// OnConfirm takes an operator's word for the node's disk. Set it before the first call.
	OnConfirm func() error
	// Merges must be set before the first call.
	Merges Merges
	// Disks may be set before the first call.
	Disks Disks
	// Outside may be set before the first call, to residency.Eraser's.
	Outside func() (_ *keys.Set, doing string)
	// RetentionBlocked may be set before the first call, to retention.Keeper's Blocked.
	RetentionBlocked func() bool

	node  ranges.NodeID
	store Store
	view  func() *membership.View
	// reporting admits one call to Reports at a time. Each takes the store's loop
	// past every replica, and curious operators must not crowd out renewals.
	reporting chan struct{}
}

// NewLocal returns the service of the given node.
func NewLocal(node ranges.NodeID, s Store, view func() *membership.View) *Local {
	return &Local{node: node, store: s, view: view, reporting: make(chan struct{}, 1), Disks: unknownDisks{}, Outside: nothingOutside, RetentionBlocked: func() bool { return false }}
}

// await returns what start hands to its callback, unless ctx ends first.
func await[T any](ctx context.Context, start func(done func(T))) (result T, err error) {
	results := make(chan T, 1)
	start(func(result T) { results <- result })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, status.FromContextError(ctx.Err()).Err()
	}
}

func (l *Local) reports(ctx context.Context, take func(done func([]stats.Report))) ([]stats.Report, error) {
	select {
	case l.reporting <- struct{}{}:
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	reports, err := await(ctx, func(done func([]stats.Report)) {
		take(func(reports []stats.Report) {
			<-l.reporting
			done(reports)
		})
	})
	if err == nil && reports == nil {
		err = loop.ErrStopped
	}
	return reports, err
}

// Survey sums up the node's replicas.
func (l *Local) Survey(ctx context.Context, req *api.SurveyRequest) (*api.SurveyResponse, error) {
	reports, err := l.reports(ctx, l.store.Reports)
	if err != nil {
		return nil, err
	}
	now, about := l.store.Status(), ranges.NodeID(req.GetAbout())
	resp := &api.SurveyResponse{User: &api.SpaceSurvey{}, System: &api.SpaceSurvey{}}
	judge, findings, leaseReasons, members := newJudge(l.node, l.view()), groups{}, groups{}, map[uint32]bool{}
	judge.cut, judge.disks = cutBetween(req.GetCuts()), l.Disks
	summing := req.GetQuestion() == api.SurveyQuestion_SURVEY_QUESTION_STATUS
	if summing {
		findings.merge(ailments(l.node, now))
		if l.RetentionBlocked() {
			// The nodes' reasons differ in their objects' names, and would each take a line.
			findings.merge([]*api.RangeGroup{{Reason: "old entries cannot leave the cluster: see 'leasekeeper ledger retention status'"}})
		}
		resp.Waiting = EncodeWaiting(now.Waiting)
	}
	if summing || req.GetConfined() {
		findings.merge(l.remains(req, judge.view))
	}
	for i := range reports {
		r, space := &reports[i], resp.User
		if r.Desc.System() {
			space = resp.System
		}
		id, chosen := uint64(r.Desc.ID), selects(req, r.Desc)
		// A leader without the lease is about to take it, or to take it back.
		if about == l.node && (r.Serving || r.Leader == l.node) {
			reason := "the node has not yet heard of its mark"
			if now.Draining {
				reason = string(r.Reason)
			}
			leaseReasons.add(reason, id)
		}
		if r.Damaged && summing {
			findings.add(fmt.Sprintf("the replica on node %d is damaged, and waits to be refilled", l.node), id)
		}
		if !r.Serving {
			if chosen {
				space.Kept = append(space.Kept, id)
			}
			if summing {
				space.KeptEdges = append(space.KeptEdges, edges(r.Desc.Span))
			}
			continue
		}
		if summing {
			resp.Lost = append(resp.Lost, encodeLost(r.Lost.Spans())...)
		}
		flags := judge.flags(r)
		if chosen {
			flags |= selected
			if finding := judge.answer(req, r); finding != "" {
				findings.add(finding, id)
			}
		}
		space.Served, space.Flags, space.Edges = append(space.Served, id), append(space.Flags, flags), append(space.Edges, edges(r.Desc.Span))
		for _, member := range r.Desc.Replicas {
			members[uint32(member.Node)] = true
		}
	}
	resp.Findings, resp.LeaseReasons, resp.Members = findings.sorted(), leaseReasons.sorted(), slices.Sorted(maps.Keys(members))
	resp.Vitals = vitals(now, len(reports), len(resp.User.Served)+len(resp.System.Served))
	resp.Vitals.RangeBytes = l.RangeBytes
	resp.Vitals.StoredBytes, resp.Vitals.RoomBytes = l.Disks.Space()
	subject, listed := l.view().Node(about)
	resp.ThinksStaying = listed && subject.Staying()
	resp.Unable = now.Unable && now.NotReady != stats.NoMajority
	resp.Conflicts, resp.Unsaved = uint64(now.Conflicts), now.Unsaved > 0 || now.Unexamined
	for _, peer := range now.Peers {
		if !peer.Healthy && req.GetQuestion() == api.SurveyQuestion_SURVEY_QUESTION_STOP {
			resp.Unheard = append(resp.Unheard, uint32(peer.Node))
		}
	}
	return resp, nil
}

// ailments returns what is wrong with a node that can still serve.
func ailments(node ranges.NodeID, now stats.Status) (found []*api.RangeGroup) {
	add := func(is bool, format string, args ...any) {
		if is {
			found = append(found, &api.RangeGroup{Reason: fmt.Sprintf("node %d ", node) + fmt.Sprintf(format, args...)})
		}
	}
	add(now.Stranded > 0, "has found no good copy for %d of its damaged replicas: bring back any nodes that are down", now.Stranded)
	add(now.Diverged > 0, "holds %d of the ranges whose replicas differ: run 'leasekeeper scrub'", now.Diverged)
	add(now.Forked > 0, "has stopped %d replicas that are in conflict with another history of their keys: run 'leasekeeper recover' to see which would go on", now.Forked)
	add(now.Conflicts > 0, "keeps %d copies in conflicts/ that may have writes which the cluster lacks: 'leasekeeper recover' lists their files, "+
		"'leasekeeper recover show' prints one, and deleting it discards it", now.Conflicts)
	add(now.Unsaved > 0, "cannot save %d copies that may have writes which the cluster lacks, so their replicas wait: make room on its disk, or see its log", now.Unsaved)
	add(now.Unexamined, "has yet to save the writes that only its set-aside/ may have: keep those files, and see its log if this lasts")
	add(now.AmongCopies, "waits: %s", now.NotReady)
	add(now.ClockAstray, "has a clock that disagrees with most of its peers', and is %v from the cluster's time", now.ClockOffset.Round(time.Millisecond))
	add(now.Degraded && !now.DiskSlow, "is slower than the rest of its region, and gives its leases away: check its CPU, disk and network")
	add(now.Clogged, "has a clogged link, and gives its leases away: check its network's bandwidth and MTU")
	add(now.WriteFailure != nil, "cannot write its tables, and keeps trying: %v", now.WriteFailure)
	add(now.DiskSlow, "has a slow disk, and gives its leases away")
	return found
}

func vitals(now stats.Status, replicas, leases int) *api.NodeVitals {
	if now.Draining && now.CaughtUp {
		now.NotReady = "" // It turns load balancers away, and nothing is wrong with it.
	}
	if now.NotReady == stats.NoMajority || now.NotReady == stats.CloggedLinks {
		now.NotReady = "" // An operator must be able to tell the survivors from the nodes that have failed.
	}
	if now.DiskFull && now.NotReady == "" {
		// Load balancers may still send it reads, but an operator must hear of it.
		now.NotReady = "the disk is nearly full, so it takes only reads and deletes"
	}
	return &api.NodeVitals{
		NotReady: now.NotReady, CaughtUp: now.CaughtUp, Load: float64(now.Load), Version: Version(),
		Replicas: uint64(replicas), Leases: uint64(leases),
	}
}

func selects(req *api.SurveyRequest, desc *ranges.Descriptor) bool {
	member := slices.ContainsFunc(desc.Replicas, func(r ranges.Replica) bool {
		return uint32(r.Node) == req.GetAbout() || slices.Contains(req.GetPredecessors(), uint32(r.Node))
	})
	return (member || req.GetAbout() == 0) && (req.Prefix == nil || !desc.System() && desc.Span.Overlaps(keys.Prefix(req.Prefix)))
}

// Replicas returns a page of the node's replicas, or one in full.
func (l *Local) Replicas(ctx context.Context, req *api.ReplicasRequest) (*api.ReplicasResponse, error) {
	if req.GetOne() != nil {
		return l.one(ctx, req.GetOne())
	}
	page, only := req.GetPage(), req.GetOnly()
	limit, span := min(max(1, int(page.GetLimit())), maxNodePage), keys.Span{Start: page.GetStart(), End: page.GetEnd()}
	chosen := stats.Page{Space: page.GetSpace(), From: page.GetResume(), Limit: limit + 1, Keep: func(desc *ranges.Descriptor) bool {
		_, listed := slices.BinarySearch(only, uint64(desc.ID))
		return (listed || len(only) == 0) && desc.Span.Overlaps(span)
	}}
	reports, err := l.reports(ctx, func(done func([]stats.Report)) { l.store.ReportPage(chosen, done) })
	if err != nil {
		return nil, err
	}
	resp, judge := &api.ReplicasResponse{More: len(reports) > limit}, newJudge(l.node, l.view())
	for i := range min(len(reports), limit) {
		resp.Replicas = append(resp.Replicas, judge.brief(&reports[i]))
	}
	return resp, nil
}

func (l *Local) one(ctx context.Context, ref *api.RangeRef) (*api.ReplicasResponse, error) {
	id := ranges.ID(ref.GetId())
	if id == 0 {
		desc, _ := l.store.Lookup(api.Space_SPACE_USER, ref.GetKey(), false)
		if desc == nil {
			return &api.ReplicasResponse{}, nil
		}
		id = desc.ID
	}
	r, err := l.report(ctx, id)
	if r == nil {
		return &api.ReplicasResponse{}, err
	}
	view := newJudge(l.node, l.view()).detailed(r)
	view.Traffic = encodeTraffic(l.store.Traffic(id))
	return &api.ReplicasResponse{Replicas: []*api.ReplicaView{view}}, nil
}

// report returns nil if the node has no such replica.
func (l *Local) report(ctx context.Context, id ranges.ID) (*stats.Report, error) {
	return await(ctx, func(done func(*stats.Report)) {
		l.store.Report(id, func(r stats.Report, found bool) {
			if found {
				done(&r)
			} else {
				done(nil)
			}
		})
	})
}

// SplitHeld splits a range that the node holds.
func (l *Local) SplitHeld(ctx context.Context, req *api.SplitHeldRequest) (*api.SplitResponse, error) {
	return &api.SplitResponse{RangeId: req.GetRightId()}, change(ctx, func(done func(error)) {
		if id := ranges.ID(req.GetRangeId()); req.GetRightId() == 0 {
			l.store.Keep(id, done)
		} else {
			l.store.Split(id, req.GetKey(), ranges.ID(req.GetRightId()), func(err error) { done(passing(err)) })
		}
	})
}

// passing has a change tried again if another one has altered the range since it was looked up.
func passing(err error) error {
	if errors.Is(err, ranges.ErrBadChange) {
		return fmt.Errorf("%w: %w", replicas.ErrBusy, err)
	}
	return err
}

// TransferHeld gives away a lease that the node holds.
func (l *Local) TransferHeld(ctx context.Context, req *api.TransferHeldRequest) (*api.TransferResponse, error) {
	return &api.TransferResponse{RangeId: req.GetRangeId(), From: uint32(l.node)}, change(ctx, func(done func(error)) {
		l.store.Transfer(ranges.ID(req.GetRangeId()), ranges.NodeID(req.GetTo()), done)
	})
}

// change returns the store's answer, coded.
func change(ctx context.Context, start func(done func(error))) error {
	refusal, err := await(ctx, start)
	if refusal == nil {
		return err
	}
	return coded(refusal)
}

// coded gives a refusal the code that atHolder acts on.
func coded(refusal error) error {
	if errors.Is(refusal, replicas.ErrNotHolder) || errors.Is(refusal, replicas.ErrBusy) {
		return status.Error(codes.Aborted, refusal.Error())
	}
	return refusef("%v", refusal)
}
