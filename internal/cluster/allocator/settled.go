package allocator

import (
	"math/bits"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// settled has the kinds of range that one survey has found to need no move. A
// holder has a few dozen kinds, however many ranges it has.
type settled map[kind]bool

// kind is all that a range's next move depends on, with its size and load to within a factor of two.
type kind struct {
	voters [placement.Replicas]ranges.NodeID
	// policy and only are the first of its regions and of its confinement, and so are shared by the ranges of one policy.
	policy, only      *string
	size, load        int
	forLoad, forBytes bool
	// short is set if it is short of a voter, and so may rest for that reason alone.
	short bool
}

// plan is planMove for a range that no job has.
func (s settled) plan(r *stats.Report, c *cluster, f *flow) plan {
	if len(r.Desc.Replicas) != placement.Replicas || midMove(r.Desc) || r.Desc.System() {
		return planMove(r, c, f, waited{})
	}
	subject := c.subject(r)
	k := kind{
		size: magnitude(r.Size, c.limits.Bytes), load: magnitude(int64(r.Load), int64(c.limits.Load)),
		forLoad: subject.ForLoad, forBytes: subject.ForBytes, short: spareVoters(r) < placement.Replicas/2,
	}
	if len(subject.Preferred) > 0 {
		k.policy = &subject.Preferred[0]
	}
	if len(subject.Only) > 0 {
		k.only = &subject.Only[0]
	} else if subject.Only != nil {
		return planMove(r, c, f, waited{})
	}
	for i, member := range r.Desc.Replicas {
		k.voters[i] = member.Node
	}
	if slices.Sort(k.voters[:]); s[k] {
		return plan{}
	}
	p := planMove(r, c, f, waited{})
	s[k] = p.action == rest && p.move.InTheWay == nil
	return p
}

// magnitude changes at each of placement's thresholds, which are the limit halved up to six times.
func magnitude(n, limit int64) int { return bits.Len64(uint64(max(n, 0) * 64 / max(limit, 1))) }
