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
	check := func() error { return nil }
	switch {
	case node.Gone() && (!decommission || req.GetUndo()):
		return nil, refusef("%s", s.renamed(node))
	case node.Lost && req.GetUndo():
		return nil, refusef("node %d was given up by a recovery, and can only come back as a new node", node.ID)
	case node.Decommissioning && !decommission && req.GetUndo():
		return nil, refusef("node %d is being decommissioned: 'leasekeeper node recommission %[1]d' calls that off", node.ID)
	case decommission && !req.GetUndo() && node.Staying():
		answers := askAll(ctx, s, api.AdminLocalServer.Survey, &api.SurveyRequest{About: req.GetNodeId()})
		check = func() (err error) {
			view := s.cfg.Members.View()
			if resp.Warning, err = feasible(view, node, answers); err == nil {
				err = fits(view, node, answers)
			}
			if err != nil {
				return refusef("node %d cannot be decommissioned: %v", node.ID, err)
			}
			return nil
		}
	}
	refusal := check()
	if refusal != nil {
		return nil, refusal
	}
	if req.GetDryRun() {
		resp.Mark = markOf(node)
		return resp, nil
	}
	marked, err := s.cfg.Members.Mark(ctx, node.ID, func(marks *membership.Marks) {
		// The edit is stored only if the list of nodes has not changed since it ran. So
		// with the check in here, two decommissions cannot each count on the other's node.
		switch refusal = check(); {
		case refusal != nil:
		case decommission:
			marks.Decommissioning = !req.GetUndo()
		default:
			marks.Draining = !req.GetUndo()
		}
	})
	if err != nil {
		return nil, needsSystemRanges("marking a node", err)
	}
	if refusal != nil {
		return nil, refusal
	}
	resp.Mark = markOf(marked)
	return resp, nil
}

// renamed says what has become of a node that is gone.
func (s *Service) renamed(node membership.Node) string {
	return fmt.Sprintf("node %d lost its disk, and came back as node %d: name that one", node.ID, s.cfg.Members.View().Successor(node).ID)
}

// refreshed reports whether the list of nodes could be brought up to date. The cached one
// may lack a change just made through another node.
func (s *Service) refreshed(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return s.cfg.Members.RefreshNodes(ctx) == nil
}

// feasible checks that the nodes that work and are staying can take over from
// the one that leaves.
func feasible(view *membership.View, leaving membership.Node, answers []answer[api.SurveyResponse]) (warning string, err error) {
	unusable := []ranges.NodeID{leaving.ID}
	for _, a := range answers {
		if a.report == nil || a.report.GetUnable() {
			unusable = append(unusable, a.node.ID)
		}
	}
	after, err := view.Topology(unusable...)
	if err != nil {
		return "", fmt.Errorf("each range needs %d live nodes, and fewer would be left: add a node first", placement.Replicas)
	}
	for _, policy := range view.Rules.Table.Policies() {
		if err := after.CheckNodes(policy); err != nil && slices.Contains(policy.Regions, leaving.Region) {
			return "", err
		}
		if !slices.ContainsFunc(policy.Regions, func(region string) bool { return slices.Contains(after.Regions(), region) }) && slices.Contains(policy.Regions, leaving.Region) {
			return "", fmt.Errorf("no live node would be left in %v, where %q belongs: add a node there, or change that with 'leasekeeper placement set'", policy.Regions, policy.Prefix)
		}
	}
	var warnings []string
	if !slices.Contains(after.Regions(), leaving.Region) {
		warnings = append(warnings, fmt.Sprintf("no live node will be left in %s.", leaving.Region))
	}
	if i := slices.IndexFunc(view.Rules.Table.Policies(), func(p placement.Policy) bool {
		return slices.Contains(p.Regions, leaving.Region) && after.CheckZones(p) != nil
	}); i >= 0 {
		warnings = append(warnings, fmt.Sprintf("the keys under %q will not outlive the loss of a zone.", view.Rules.Table.Policies()[i].Prefix))
	}
	if region := crowdedRegion(after); region != "" && len(view.Regions()) >= regionsToLoseOne {
		warnings = append(warnings, crowdedWarning(region))
	}
	return strings.Join(warnings, " "), nil
}

// Remaining counts what is still on a node, and what needs the other files of its directory.
func (s *Service) Remaining(ctx context.Context, ref *api.NodeRef) (*api.RemainingResponse, error) {
	current := s.refreshed(ctx)
	node, err := s.member(ref.GetNodeId())
	if err != nil {
		return nil, err
	}
	view, leaving := s.cfg.Members.View(), node
	successor := view.Successor(node)
	if successor.Decommissioning {
		leaving = successor // The operator will take the answer for that of the machine.
	}
	req := &api.SurveyRequest{About: uint32(leaving.ID), Question: api.SurveyQuestion_SURVEY_QUESTION_LEAVE}
	for _, id := range view.Predecessors(leaving.ID) {
		req.Predecessors = append(req.Predecessors, uint32(id))
	}
	c := s.settledCensus(ctx, req)
	if _, err := feasible(view, leaving, c.answers); err != nil && len(c.findings) > 0 {
		blocked := groups{}
		for _, group := range c.findings.sorted() {
			group.Reason = "blocked: " + err.Error()
			blocked.merge([]*api.RangeGroup{group})
		}
		c.findings = blocked
	}
	c.noteUnserved()
	own := c.report(leaving.ID)
	resp := &api.RemainingResponse{
		Mark: markOf(node), Answered: own != nil,
		Leases: total(own.GetLeaseReasons()), LeaseReasons: own.GetLeaseReasons(),
		Replicas: c.selected(), ReplicaReasons: c.findings.sorted(),
		// A node's own report leaves out its old files and remnants, from which any
		// range that has no holder may have to be recovered.
		Unknown: !current || c.unserved() > 0 || !c.whole(),
	}
	if leaving.Decommissioning {
		// A node that has not heard of the mark could still give a replica, or take one.
		resp.Unknown = resp.Unknown || slices.ContainsFunc(c.answers, func(a answer[api.SurveyResponse]) bool { return a.report.GetThinksStaying() })
	}
	if own != nil {
		resp.Conflicts, resp.Unsaved = new(own.GetConflicts()), own.GetUnsaved()
	}
	if node.Gone() && !successor.Decommissioning {
		heir := c.report(successor.ID)
		resp.Successor, resp.Unsaved = uint32(successor.ID), heir == nil || heir.GetUnsaved()
	}
	resp.Unknown = resp.Unknown || resp.Unsaved // So that the commands of earlier releases wait too.
	return resp, nil
}

// SafeToStop asks the holder of each range that has a replica on the node.
func (s *Service) SafeToStop(ctx context.Context, ref *api.NodeRef) (*api.SafeToStopResponse, error) {
	node, err := s.member(ref.GetNodeId())
	if err != nil {
		return nil, err
	}
	req := &api.SurveyRequest{About: ref.GetNodeId(), Question: api.SurveyQuestion_SURVEY_QUESTION_STOP}
	c := s.census(ctx, req)
	// A holder knows whom it hears, and not whether those hear each other.
	req.Cuts = c.cuts()
	// A script asks the moment after it stopped the last node, before any leader has missed it.
	if !c.whole() || len(silentNodes(c.answers)) > 0 || len(req.Cuts) > 0 {
		s.lookAgain(ctx, c, req)
	}
	c.noteUnserved()
	resp := &api.SafeToStopResponse{Ranges: c.selected() + c.unserved(), Obstacles: c.findings.sorted()}
	if doubt := s.doubtAbout(ctx, c, node.ID); doubt != "" {
		resp.Obstacles = append(resp.Obstacles, &api.RangeGroup{Reason: doubt})
	}
	resp.Safe = len(resp.Obstacles) == 0
	return resp, nil
}

// doubtAbout says why a census may not speak for the machine that the node ran on, or nothing.
func (s *Service) doubtAbout(ctx context.Context, c *census, id ranges.NodeID) string {
	if c.report(id) != nil {
		if !c.whole() && len(s.cfg.Members.View().Predecessors(id)) > 0 {
			return "the node may keep the files of an earlier one, and ranges without a holder may have to be recovered from them"
		}
		return ""
	}
	if !c.whole() {
		return "the node did not answer, and ranges without a holder may depend on it"
	}
	if !s.refreshed(ctx) {
		return "the node did not answer, and may have come back under a new ID"
	}
	if node, _ := s.cfg.Members.View().Node(id); node.Gone() {
		return s.renamed(node)
	}
	return ""
}
