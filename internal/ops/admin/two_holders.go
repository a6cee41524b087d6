package admin

import (
	"bytes"
	"context"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// maxSuspects bounds the ranges that one status asks about by ID.
const maxSuspects = 1000

const twoHolders = "two nodes hold the lease, each for another history of the keys: run 'leasekeeper recover' to see which would go on"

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

// suspects lists the replicas of the ranges that more than one node says that it serves. If the ranges do not fit
// end to end it lists all, since a census does not show which overlap.
func (s *Service) suspects(ctx context.Context, c *census, space api.Space) []claim {
	t := c.of(space)
	if t.misfit || !t.whole() && !t.covered() {
		return s.claims(ctx, space, nil)
	}
	var only []uint64
	for id, r := range t.served {
		if r.flags&contested != 0 && len(only) < maxSuspects {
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
	served := slices.DeleteFunc(s.suspects(ctx, c, space), func(c claim) bool { return c.lease == 0 })
	overlaps(served, func(a, b claim) {
		// The holder of a range that has just split may be the last to hear so.
		if a.desc.ID == b.desc.ID || ranges.Apart(a.desc, b.desc) {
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
