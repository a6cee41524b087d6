package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// pauses reports whether a holder sends no entries to the follower at the other end of link, because that
// node cannot keep up and the range has a quorum without it. Its CPU is then left for its own clients,
// and for the ranges that need it. It is caught up later, at its own pace, like a node that was away.
//
// One that only lags and holds no lease goes on logging, since the range may come to need it at any moment.
func (r *Followers) pauses(link *peer.Link) bool {
	h := &link.Latest
	return (h.Strain == health.Strained || h.Strain == health.Lagging && h.Work.Leases > 0) && r.hasQuorumWithin(h.Strain-1)
}

// hasQuorumWithin reports whether a leader can do without the followers that are quiet, lack entries, or
// report more than the given strain. The leader of a system range never does without any.
func (r *Followers) hasQuorumWithin(strain health.Strain) bool {
	s := r.set
	return !r.State.Desc.System() && r.Doubts().Quorum(r.State.Desc, func(member ranges.Replica) bool {
		l := s.Peers.Link(member.Node)
		return (l == nil || l.Latest.Strain <= strain) && s.Peers.QuietOf(member.Node) < peer.RedirectQuiet &&
			!r.lacks(member.ID) && !slices.Contains(r.Behind, member.ID) && !r.Group.Skipped(member.ID)
	})
}
