package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

func markOf(node membership.Node) api.NodeMark {
	switch {
	case node.Gone():
		return api.NodeMark_NODE_MARK_REPLACED
	case node.Decommissioning:
		return api.NodeMark_NODE_MARK_DECOMMISSIONING
	case node.Draining:
		return api.NodeMark_NODE_MARK_DRAINING
	}
	return api.NodeMark_NODE_MARK_NONE
}

func (s *Service) member(id uint32) (membership.Node, error) {
	node, ok := s.cfg.Members.View().Node(ranges.NodeID(id))
	if !ok {
		return node, status.Errorf(codes.NotFound, "there is no node %d: 'leasekeeper node list' shows them", id)
	}
	return node, nil
}

// MarkNode sets or clears a mark. The node's keeper then moves its leases, and
// the holders of its ranges move its replicas.
func (s *Service) MarkNode(ctx context.Context, req *api.MarkNodeRequest) (*api.MarkNodeResponse, error) {
	decommission := req.GetMark() == api.NodeMark_NODE_MARK_DECOMMISSIONING
	if !decommission && req.GetMark() != api.NodeMark_NODE_MARK_DRAINING {
		return nil, status.Errorf(codes.InvalidArgument, "a node can be marked as draining or decommissioning, not %v", req.GetMark())
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	if err := s.cfg.Members.RefreshNodes(ctx); err != nil {
		return nil, needsSystemRanges("marking a node", err)
	}
	node, err := s.member(req.GetNodeId())
	if err != nil {
		return nil, err
	}
	resp := &api.MarkNodeResponse{}
	switch {
	case node.Gone() && (!decommission || req.GetUndo()):
		return nil, refusef("node %d lost its disk, and came back as node %d: name that one", node.ID, node.ReplacedBy)
	case node.Decommissioning && !decommission && req.GetUndo():
		return nil, refusef("node %d is being decommissioned: 'leasekeeper node recommission %[1]d' calls that off", node.ID)
	case decommission && !req.GetUndo() && node.Staying():
		answers := askAll(ctx, s, api.AdminLocalServer.Survey, &api.SurveyRequest{About: req.GetNodeId()})
		if resp.Warning, err = feasible(s.cfg.Members.View(), node, answers); err != nil {
			return nil, refusef("node %d cannot be decommissioned: %v", node.ID, err)
		}
	}
	if req.GetDryRun() {
		resp.Mark = markOf(node)
		return resp, nil
	}
	node, err = s.cfg.Members.Mark(ctx, node.ID, func(marks *membership.Marks) {
		if decommission {
			marks.Decommissioning = !req.GetUndo()
		} else {
			marks.Draining = !req.GetUndo()
		}
	})
	if err != nil {
		return nil, needsSystemRanges("marking a node", err)
	}
	resp.Mark = markOf(node)
	return resp, nil
}

// feasible checks that the nodes that answer and are staying can take over from
// the one that leaves.
func feasible(view *membership.View, leaving membership.Node, answers []answer[api.SurveyResponse]) (warning string, err error) {
	unusable := []ranges.NodeID{leaving.ID}
	for _, silent := range silentNodes(answers) {
		unusable = append(unusable, ranges.NodeID(silent.GetNodeId()))
	}
	after, err := view.Topology(unusable...)
	if err != nil {
		return "", fmt.Errorf("each range needs %d live nodes, and fewer would be left: add a node first", placement.Replicas)
	}
	for _, policy := range view.Rules.Table.Policies() {
		if !slices.ContainsFunc(policy.Regions, func(region string) bool { return slices.Contains(after.Regions(), region) }) && slices.Contains(policy.Regions, leaving.Region) {
			return "", fmt.Errorf("no live node would be left in %v, where %q belongs: add a node there, or change that with 'leasekeeper placement set'", policy.Regions, policy.Prefix)
		}
	}
	var warnings []string
	if !slices.Contains(after.Regions(), leaving.Region) {
		warnings = append(warnings, fmt.Sprintf("no live node will be left in %s.", leaving.Region))
	}
	if region := crowdedRegion(after); region != "" && len(view.Regions()) >= regionsToLoseOne {
		warnings = append(warnings, crowdedWarning(region))
	}
	return strings.Join(warnings, " "), nil
}

// Remaining counts what is still on a node.
func (s *Service) Remaining(ctx context.Context, ref *api.NodeRef) (*api.RemainingResponse, error) {
	node, err := s.member(ref.GetNodeId())
	if err == nil && markOf(node) == api.NodeMark_NODE_MARK_NONE {
		// Another node may have set the mark a moment ago.
		refreshing, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		if s.cfg.Members.RefreshNodes(refreshing) == nil {
			node, err = s.member(ref.GetNodeId())
		}
	}
	if err != nil {
		return nil, err
	}
	c := s.settledCensus(ctx, &api.SurveyRequest{About: ref.GetNodeId(), Question: api.SurveyQuestion_SURVEY_QUESTION_LEAVE})
	if _, err := feasible(s.cfg.Members.View(), node, c.answers); err != nil && len(c.findings) > 0 {
		blocked := groups{}
		for _, group := range c.findings.sorted() {
			group.Reason = "blocked: " + err.Error()
			blocked.merge([]*api.RangeGroup{group})
		}
		c.findings = blocked
	}
	c.noteUnserved()
	own := c.report(node.ID)
	return &api.RemainingResponse{
		Mark: markOf(node), Answered: own != nil,
		Leases: total(own.GetLeaseReasons()), LeaseReasons: own.GetLeaseReasons(),
		Replicas: c.selected(), ReplicaReasons: c.findings.sorted(),
		Unknown: c.unserved() > 0 || c.mayHide(node.ID),
	}, nil
}

// mayHide reports whether the node may have replicas that nobody has mentioned.
func (c *census) mayHide(node ranges.NodeID) bool { return c.report(node) == nil && !c.whole() }

// SafeToStop asks the holder of each range that has a replica on the node.
func (s *Service) SafeToStop(ctx context.Context, ref *api.NodeRef) (*api.SafeToStopResponse, error) {
	node, err := s.member(ref.GetNodeId())
	if err != nil {
		return nil, err
	}
	req := &api.SurveyRequest{About: ref.GetNodeId(), Question: api.SurveyQuestion_SURVEY_QUESTION_STOP}
	c := s.census(ctx, req)
	// A script asks the moment after it stopped the last node, before any leader has missed it.
	if !c.whole() || len(silentNodes(c.answers)) > 0 {
		s.lookAgain(ctx, c, req)
	}
	c.noteUnserved()
	resp := &api.SafeToStopResponse{Ranges: c.selected() + c.unserved(), Obstacles: c.findings.sorted()}
	if c.mayHide(node.ID) {
		resp.Obstacles = append(resp.Obstacles, &api.RangeGroup{Reason: "the node did not answer, and ranges without a holder may depend on it"})
	}
	resp.Safe = len(resp.Obstacles) == 0
	return resp, nil
}
