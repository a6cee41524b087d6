package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// maxSuspects bounds the ranges that one look for rivals asks about by ID. The rest wait for the next.
const maxSuspects = 1000

const twoHolders = "two nodes hold the lease, each for another history of the keys: see \"Two histories\" in docs/recovery.md"

// claim is one replica's word on its range.
type claim struct {
	node ranges.NodeID
	desc *ranges.Descriptor
	// lease is the sequence of the lease under which it serves, or zero if it does not.
	lease uint64
}

// claims lists the replicas of the given ranges, or with none of all, by their first keys.
func (s *Service) claims(ctx context.Context, space api.Space, only []uint64) (all []claim) {
	ask := &api.ReplicasRequest{Page: &api.RangesRequest{Space: space, Limit: s.nodePage()}, Only: slices.Compact(slices.Sorted(slices.Values(only)))}
	for more := true; more; more = ask.Page.Resume != nil {
		answers := askAll(ctx, s, api.AdminLocalServer.Replicas, ask)
		horizon := horizonOf(answers)
		for _, a := range answers {
			for _, v := range a.report.GetReplicas() {
				c := claim{node: a.node.ID, desc: ranges.FromProto(v.GetRange())}
				if v.GetServing() {
					c.lease = v.GetLeaseSequence()
				}
				if horizon == nil || bytes.Compare(startOf(v), horizon) < 0 {
					all = append(all, c)
				}
			}
		}
		ask.Page.Resume = horizon
	}
	slices.SortStableFunc(all, func(a, b claim) int { return bytes.Compare(a.desc.Span.Start, b.desc.Span.Start) })
	return all
}

// suspects lists the replicas of the ranges that have any of the flags. If the ranges do not fit
// end to end it lists all, since a census does not show which overlap.
func (s *Service) suspects(ctx context.Context, c *census, space api.Space, signs flags) []claim {
	t := c.of(space)
	if t.misfit || !t.whole() && !t.covered() {
		return s.claims(ctx, space, nil)
	}
	var only []uint64
	for id, r := range t.served {
		if r.flags&signs != 0 && len(only) < maxSuspects {
			only = append(only, id)
		}
	}
	if len(only) == 0 {
		return nil
	}
	return s.claims(ctx, space, only)
}

// overlaps visits each pair of claims to the same key, in both orders. They must be sorted.
func overlaps(claims []claim, visit func(a, b claim)) {
	for i, a := range claims {
		for _, b := range claims[i+1:] {
			if !a.desc.Span.Contains(b.desc.Span.Start) {
				break
			}
			visit(a, b)
			visit(b, a)
		}
	}
}

// noteTwoHolders adds to the findings the ranges whose keys another node serves too.
func (s *Service) noteTwoHolders(ctx context.Context, c *census, space api.Space) {
	var pairs [][2]claim
	var ids []uint64
	served := slices.DeleteFunc(s.suspects(ctx, c, space, contested), func(c claim) bool { return c.lease == 0 })
	overlaps(served, func(a, b claim) {
		// The holder of a range that has just split may be the last to hear so.
		if a.desc.ID == b.desc.ID || ranges.Diverged(a.desc, b.desc) || a.desc.Outlives(b.desc) || b.desc.Outlives(a.desc) {
			pairs, ids = append(pairs, [2]claim{a, b}), append(ids, uint64(a.desc.ID))
		}
	})
	if len(pairs) == 0 {
		return
	}
	// The lease may have moved between the two answers. If both leases still stand, they stood together.
	type held struct {
		node  ranges.NodeID
		id    ranges.ID
		lease uint64
	}
	standing, named := map[held]bool{}, map[ranges.ID]bool{}
	for _, again := range s.claims(ctx, space, ids) {
		standing[held{again.node, again.desc.ID, again.lease}] = true
	}
	stands := func(c claim) bool { return standing[held{c.node, c.desc.ID, c.lease}] }
	for _, pair := range pairs {
		if id := pair[0].desc.ID; stands(pair[0]) && stands(pair[1]) && !named[id] {
			named[id] = true
			c.findings.add(twoHolders, uint64(id))
		}
	}
}

// Reconcile looks for keys whose histories have moved apart. It has one of each outbid the
// others, whose replicas then give way. It returns the winners, even with an error.
func (s *Service) Reconcile(ctx context.Context) ([]*ranges.Descriptor, error) {
	c := s.census(ctx, &api.SurveyRequest{Question: api.SurveyQuestion_SURVEY_QUESTION_STATUS})
	answering := s.answering(c)
	// Users' ranges come second, or their winners could be published in a directory that then loses.
	system, err := answering.reconcile(ctx, c, api.Space_SPACE_SYSTEM)
	if err != nil {
		return system, err
	}
	user, err := answering.reconcile(ctx, c, api.Space_SPACE_USER)
	return append(system, user...), err
}

func (s *Service) reconcile(ctx context.Context, c *census, space api.Space) (winners []*ranges.Descriptor, err error) {
	// A replica of a history that no longer serves can still keep the other's off its node.
	for _, b := range bids(s.suspects(ctx, c, space, contested|underReplicated|atRisk)) {
		winner, failure := s.outbid(ctx, b)
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("range %d: %w", b.holder.desc.ID, failure))
			continue
		}
		winners = append(winners, winner)
		// A node that misses this is told at a later look, if its replica is in the way.
		askAll(ctx, s, api.AdminLocalServer.Supersede, &api.SupersedeRequest{Winner: winner.Proto()})
	}
	return winners, err
}

// bid is a holder whose history is to go on, and the latest descriptor of any that it replaces.
type bid struct {
	holder claim
	rival  *ranges.Descriptor
}

func bids(claims []claim) (all []bid) {
	rivals, beaten := map[claim]*ranges.Descriptor{}, map[claim]bool{}
	overlaps(claims, func(a, b claim) {
		// One that has merely been removed does not serve, since a holder moves its lease before it leaves.
		rival := b.lease != 0 || ranges.Diverged(a.desc, b.desc)
		if a.lease == 0 || !rival || !a.desc.CanReplace(b.desc) {
			return
		}
		beaten[b] = beaten[b] || a.desc.Beats(b.desc)
		if b.desc.Generation >= cmp.Or(rivals[a], b.desc).Generation {
			rivals[a] = b.desc
		}
	})
	for _, c := range claims {
		if rivals[c] != nil && !beaten[c] {
			all = append(all, bid{c, rivals[c]})
		}
	}
	return all
}

func (s *Service) outbid(ctx context.Context, b bid) (*ranges.Descriptor, error) {
	holder, err := s.node(b.holder.node)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	resp, err := holder.OutbidHeld(ctx, &api.OutbidHeldRequest{RangeId: uint64(b.holder.desc.ID), Rival: b.rival.Proto()})
	if err != nil {
		return nil, err
	}
	return ranges.FromProto(resp.GetWinner()), nil
}
