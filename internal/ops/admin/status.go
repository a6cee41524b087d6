package admin

import (
	"context"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// maxMissingSpans bounds how many spans of missing keys a status names.
const maxMissingSpans = 100

// Status sums up the nodes and ranges.
func (s *Service) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
	req := &api.SurveyRequest{Question: api.SurveyQuestion_SURVEY_QUESTION_STATUS}
	c := s.census(ctx, req)
	// A lease on the move is no problem. With a node silent, answer without delay, unless
	// it was meant to be switched off.
	missed := func(a answer[api.SurveyResponse]) bool { return a.report == nil && a.node.Staying() }
	if !c.whole() && !slices.ContainsFunc(c.answers, missed) {
		s.lookAgain(ctx, c, req)
	}
	for _, space := range []api.Space{api.Space_SPACE_SYSTEM, api.Space_SPACE_USER} {
		s.answering(c).noteTwoHolders(ctx, c, space)
	}
	named := map[uint32]bool{}
	for _, a := range c.answers {
		for _, member := range a.report.GetMembers() {
			named[member] = true
		}
	}
	resp, whole := &api.StatusResponse{User: c.user.counts(), System: c.system.counts(), Findings: c.findings.sorted()}, c.whole()
	resp.Waiting = c.waiting()
	missing, err := s.missingKeys(ctx, c)
	if err != nil {
		return nil, err
	}
	resp.Missing, resp.MissingCount = missing[:min(len(missing), maxMissingSpans)], uint64(len(missing))
	c.noteLost(resp)
	for _, a := range c.answers {
		id, mark := uint32(a.node.ID), markOf(a.node)
		switch {
		case mark == api.NodeMark_NODE_MARK_REPLACED && !named[id]:
			continue
		case mark == api.NodeMark_NODE_MARK_DECOMMISSIONING && whole && !s.needed(a, named):
			mark = api.NodeMark_NODE_MARK_DECOMMISSIONED
		}
		resp.Nodes = append(resp.Nodes, &api.NodeSummary{
			Node: &api.NodeAddress{Id: id, Addr: a.node.Addr, Region: a.node.Region},
			Zone: a.node.Zone, Mark: mark, Vitals: a.report.GetVitals(), Error: a.silence,
		})
	}
	return resp, nil
}

// needed reports whether a node keeps conflicts, or some range names it or a predecessor.
func (s *Service) needed(a answer[api.SurveyResponse], named map[uint32]bool) bool {
	line := append(s.cfg.Members.View().Predecessors(a.node.ID), a.node.ID)
	return a.report.GetConflicts() > 0 || a.report.GetUnsaved() || slices.ContainsFunc(line, func(id ranges.NodeID) bool { return named[uint32(id)] })
}

func (t *tally) counts() *api.RangeCounts {
	leased := uint64(len(t.served))
	return &api.RangeCounts{
		Total: leased + uint64(len(t.unserved)), Leased: leased, AtHome: leased - t.count(away),
		UnderReplicated: t.count(underReplicated) + t.countUnserved(underReplicated),
		AtRisk:          t.count(atRisk) + t.countUnserved(atRisk), RegionBound: t.count(regionBound),
	}
}
