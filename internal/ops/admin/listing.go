package admin

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// maxNodePage bounds one node's share of a page, to about 1.5 MB. Each filtered page
	// takes a census, so a node that has most ranges must be able to fill one.
	maxNodePage = maxPage
	// maxPageViews bounds all nodes' shares together.
	maxPageViews = 100_000
	// maxPage keeps a page under the 4 MB that gRPC clients take by default.
	maxPage = 10_000
)

var filterFlags = map[api.RangeFilter]flags{
	api.RangeFilter_RANGE_FILTER_ALL:              selected,
	api.RangeFilter_RANGE_FILTER_AWAY:             selected | away,
	api.RangeFilter_RANGE_FILTER_UNDER_REPLICATED: selected | underReplicated,
	api.RangeFilter_RANGE_FILTER_AT_RISK:          selected | atRisk,
	api.RangeFilter_RANGE_FILTER_REGION_BOUND:     selected | regionBound,
}

// Ranges merges a page from each node.
func (s *Service) Ranges(ctx context.Context, req *api.RangesRequest) (*api.RangesResponse, error) {
	if _, known := api.Space_name[int32(req.GetSpace())]; !known {
		return nil, status.Errorf(codes.InvalidArgument, "unknown key space %d", req.GetSpace())
	}
	if _, known := api.RangeFilter_name[int32(req.GetFilter())]; !known {
		return nil, status.Errorf(codes.InvalidArgument, "unknown filter %d", req.GetFilter())
	}
	for _, id := range []uint32{req.GetHeldBy(), req.GetReplicaOn()} {
		if _, err := s.member(id); id != 0 && err != nil {
			return nil, err
		}
	}
	limit := min(cmp.Or(req.GetLimit(), maxPage), maxPage)
	ask := &api.ReplicasRequest{Page: &api.RangesRequest{
		Space: req.GetSpace(), Start: req.GetStart(), End: req.GetEnd(), Resume: req.GetResume(),
		// One more, for a stale replica that sorts first.
		Limit: min(limit+1, s.nodePage()),
	}}
	if req.GetFilter() != api.RangeFilter_RANGE_FILTER_ALL || req.GetHeldBy() != 0 || req.GetReplicaOn() != 0 {
		// No one replica can tell that a range has no holder, or that its own view is stale.
		c := s.census(ctx, &api.SurveyRequest{About: req.GetReplicaOn()})
		if ask.Only = c.matching(req); len(ask.Only) == 0 {
			return &api.RangesResponse{Silent: silentNodes(c.answers)}, nil
		}
	}
	answers := askAll(ctx, s, api.AdminLocalServer.Replicas, ask)
	resp := mergePages(answers, req.GetStart(), int(limit))
	resp.Silent = silentNodes(answers)
	return resp, nil
}

// matching returns the ranges that pass req's filters, sorted.
func (c *census) matching(req *api.RangesRequest) (ids []uint64) {
	t, holder := c.of(req.GetSpace()), ranges.NodeID(req.GetHeldBy())
	want, wantServed := filterFlags[req.GetFilter()]
	for id, r := range t.unserved {
		if holder == 0 && (selected|flagsOfCopies(r.copies))&want == want {
			ids = append(ids, id)
		}
	}
	for id, r := range t.served {
		if wantServed && r.flags&want == want && (holder == 0 || r.holder == holder) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// nodePage is how many replicas to ask each node for. One that has lost its cache may know of no nodes.
func (s *Service) nodePage() uint32 {
	return uint32(min(maxNodePage, maxPageViews/max(len(s.cfg.Members.View().Nodes), 1)))
}

func startOf(v *api.ReplicaView) []byte { return v.GetRange().GetStart() }

// horizonOf returns the end of the shortest page that was cut off, or nil. Past it a holder's view may be missing.
func horizonOf(answers []answer[api.ReplicasResponse]) (horizon []byte) {
	for _, a := range answers {
		if views := a.report.GetReplicas(); a.report.GetMore() {
			if next := keys.Next(startOf(views[len(views)-1])); horizon == nil || bytes.Compare(next, horizon) < 0 {
				horizon = next
			}
		}
	}
	return horizon
}

// mergePages relies on a range never changing its start key.
func mergePages(answers []answer[api.ReplicasResponse], start []byte, limit int) *api.RangesResponse {
	horizon := horizonOf(answers)
	best, copies := map[uint64]*api.ReplicaView{}, map[uint64]int{}
	for _, a := range answers {
		for _, v := range a.report.GetReplicas() {
			id := v.GetRange().GetId()
			if copies[id]++; best[id] == nil || compareViews(v, best[id]) < 0 {
				best[id] = v
			}
		}
	}
	page := slices.SortedFunc(maps.Values(best), func(a, b *api.ReplicaView) int { return bytes.Compare(startOf(a), startOf(b)) })
	page = withoutMerged(page)
	// A replica that has missed a split thinks that it still reaches start.
	for len(page) > 1 && bytes.Compare(startOf(page[1]), start) <= 0 {
		page = page[1:]
	}
	page = slices.DeleteFunc(page, func(v *api.ReplicaView) bool { return horizon != nil && bytes.Compare(startOf(v), horizon) >= 0 })
	if len(page) > limit {
		page, horizon = page[:limit], keys.Next(startOf(page[limit-1]))
	}
	for _, v := range page {
		if !v.GetServing() {
			show(v, flagsOfCopies(copies[v.GetRange().GetId()]))
		}
	}
	return &api.RangesResponse{Ranges: page, Resume: horizon}
}

// withoutMerged takes views in key order, and drops those of ranges that have been merged away.
func withoutMerged(page []*api.ReplicaView) []*api.ReplicaView {
	var merged []*ranges.Descriptor
	for _, v := range page {
		if v.GetRange().GetMerged() != 0 {
			merged = append(merged, ranges.FromProto(v.GetRange()))
		}
	}
	return slices.DeleteFunc(page, func(v *api.ReplicaView) bool {
		if len(merged) == 0 || v.GetServing() {
			return false
		}
		desc := ranges.FromProto(v.GetRange())
		return slices.ContainsFunc(merged, func(d *ranges.Descriptor) bool { return d.Absorbs(desc) })
	})
}

// compareViews puts the better informed of two views of one range first.
func compareViews(a, b *api.ReplicaView) int {
	standing := func(v *api.ReplicaView) int {
		switch {
		case v.GetServing():
			return 0
		case v.GetLeader() == v.GetNodeId():
			return 1
		}
		return 2
	}
	return cmp.Or(
		cmp.Compare(min(standing(a), 1), min(standing(b), 1)),
		cmp.Compare(b.GetRange().GetGeneration(), a.GetRange().GetGeneration()),
		cmp.Compare(b.GetLeaseSequence(), a.GetLeaseSequence()),
		cmp.Compare(standing(a), standing(b)),
		cmp.Compare(b.GetApplied(), a.GetApplied()),
	)
}

// Explain asks every node, since the directory may be down or out of date.
func (s *Service) Explain(ctx context.Context, ref *api.RangeRef) (*api.ExplainResponse, error) {
	answers := askAll(ctx, s, api.AdminLocalServer.Replicas, &api.ReplicasRequest{One: ref})
	var views []*api.ReplicaView
	for _, a := range answers {
		views = append(views, a.report.GetReplicas()...)
	}
	if len(views) == 0 {
		if silent := silentNodes(answers); len(silent) > 0 {
			return nil, refusef("no node that answered has a replica of that range, and %d did not answer: see 'leasekeeper node list'", len(silent))
		}
		return nil, status.Error(codes.NotFound, "there is no such range: 'leasekeeper range list' shows them")
	}
	// Asked by key, a replica that has missed a split answers for the wrong range.
	newest := slices.MaxFunc(views, func(a, b *api.ReplicaView) int {
		return cmp.Compare(a.GetRange().GetGeneration(), b.GetRange().GetGeneration())
	}).GetRange()
	views = slices.DeleteFunc(views, func(v *api.ReplicaView) bool { return v.GetRange().GetId() != newest.GetId() })
	slices.SortStableFunc(views, compareViews)
	if !views[0].GetServing() {
		show(views[0], flagsOfCopies(len(views)))
	}
	resp, desc := &api.ExplainResponse{Replicas: views}, ranges.FromProto(views[0].GetRange())
	for _, a := range answers {
		if _, member := desc.On(a.node.ID); member && a.report == nil {
			resp.Silent = append(resp.Silent, &api.SilentNode{NodeId: uint32(a.node.ID), Error: a.silence})
		}
	}
	return resp, nil
}
