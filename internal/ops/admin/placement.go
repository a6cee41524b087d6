package admin

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// SetPlacement stores or removes one policy.
func (s *Service) SetPlacement(ctx context.Context, req *api.SetPlacementRequest) (*api.SetPlacementResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	policy := placement.Policy{Prefix: req.GetPolicy().GetPrefix(), Regions: req.GetPolicy().GetRegions(), Only: req.GetPolicy().GetOnly()}
	if policy.Only {
		if err := s.cfg.Version.Require(version.Residency); err != nil {
			return nil, refusef("%v", err)
		}
	}
	switch err := s.cfg.Members.SetPolicy(ctx, policy); {
	case errors.Is(err, placement.ErrInvalid):
		return nil, status.Error(codes.InvalidArgument, err.Error())
	case errors.Is(err, membership.ErrNoPolicy):
		return nil, status.Errorf(codes.NotFound, "%v: 'leasekeeper placement list' shows them", err)
	case err != nil:
		return nil, needsSystemRanges("changing a policy", err)
	}
	return &api.SetPlacementResponse{}, nil
}

// rules returns the present rules. The cached ones may lack a change just made
// through another node.
func (s *Service) rules(ctx context.Context) (placement.Rules, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	if err := s.cfg.Members.RefreshRules(ctx); err != nil {
		return placement.Rules{}, needsSystemRanges("reading the policies", err)
	}
	return s.cfg.Members.View().Rules, nil
}

// ListPlacement returns the policies in order of prefix.
func (s *Service) ListPlacement(ctx context.Context, _ *api.ListPlacementRequest) (*api.ListPlacementResponse, error) {
	rules, err := s.rules(ctx)
	if err != nil {
		return nil, err
	}
	resp := &api.ListPlacementResponse{}
	for _, policy := range rules.Table.Policies() {
		resp.Policies = append(resp.Policies, &api.PlacementPolicy{Prefix: policy.Prefix, Regions: policy.Regions, Only: policy.Only})
	}
	return resp, nil
}

// PlacementProgress asks the holder of each range under the prefix.
func (s *Service) PlacementProgress(ctx context.Context, req *api.PlacementProgressRequest) (*api.PlacementProgressResponse, error) {
	rules, err := s.rules(ctx)
	if err != nil {
		return nil, err
	}
	c := s.settledCensus(ctx, &api.SurveyRequest{
		Prefix: append([]byte{}, req.GetPrefix()...), RulesVersion: rules.Version, Question: api.SurveyQuestion_SURVEY_QUESTION_PLACEMENT,
		Confined: rules.Table.Confinement(&ranges.Descriptor{Space: api.Space_SPACE_USER, Span: keys.Prefix(req.GetPrefix())}) != nil,
	})
	c.noteUnserved()
	c.findings.merge(silentOutsiders(c, rules.Table, req.GetPrefix()))
	resp := &api.PlacementProgressResponse{Ranges: c.selected() + c.unserved(), Waiting: c.findings.sorted()}
	if len(resp.Waiting) == 0 && !c.user.whole() && len(silentNodes(c.answers)) > 0 {
		resp.Waiting = []*api.RangeGroup{{Reason: "some ranges have no holder that answers, and may be under the prefix"}}
	}
	resp.InPlace = resp.Ranges - min(resp.Ranges, total(resp.Waiting))
	return resp, nil
}
