package recovery

import (
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/ops/admin/explain"
)

// noteUnproved looks at a range that has kept a majority. If some of that majority have rebooted, the range
// waits for its other voters, and would do so for ever once they are given up.
func (p *Plan) noteUnproved(s *stretch, desc *ranges.Descriptor) {
	missing := func(member ranges.Replica) bool { return member.Votes() && p.host(member.Node) == nil }
	if s.served() || !slices.ContainsFunc(desc.Replicas, missing) {
		return
	}
	for _, c := range s.copies {
		if c.live() && c.GetApplied().GetId() == uint64(desc.ID) {
			p.Unproved = append(p.Unproved, c.GetUnprovedVoters()...)
		}
	}
	slices.Sort(p.Unproved)
	p.Unproved = slices.Compact(p.Unproved)
}

// Unconfirmed says how to end the wait of such ranges, or is nil if there are none. A confirmation does for them
// what a rebuild would: they go on from the newest surviving log, in a new recovery epoch.
func (p *Plan) Unconfirmed() error {
	if len(p.Unproved) == 0 {
		return nil
	}
	return fmt.Errorf("some ranges have kept a majority, and wait because part of it has rebooted: if the silent nodes will never return, run '%s' first. "+
		"Those ranges then go on from their newest copies, and lose writes only if one of those disks was restored",
		explain.ConfirmCommand(&api.WaitingRanges{Unproved: p.Unproved}))
}
