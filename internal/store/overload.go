package store

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/health"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// A node sheds writes in three steps, by how much waits for its log and its engine.
// Renewals share each range's log with the writes, so it is the leaders that must
// hold back, before a majority has to drop anything.
const (
	// Past strainedBacklog it says so, and a range refuses writes unless it has a
	// majority without such nodes.
	strainedBacklog = 6 << 20
	// Past maxFollowerBacklog it drops user ranges' appends. Their leaders go on
	// without it, and send them again once it answers a ping.
	maxFollowerBacklog = 24 << 20
	// Past maxHolderBacklog it refuses writes to the ranges that it holds.
	maxHolderBacklog = 32 << 20

	// A holder also refuses writes while maxProposedBytes have yet to commit. Each
	// counts at least writeOverhead, which makes it 8,000 of the smallest: what the
	// busiest range is owed after a failover.
	maxProposedBytes = 32 << 20
	writeOverhead    = 4 << 10
)

func (s *Store) backlog() int { return s.log.Buffered() + s.applier.bytes }

// admit returns the refusal of a write that the range should not take on, or nil.
func (r *localReplica) admit(q *request) *api.Response {
	s, desc := r.store, r.state.Desc
	unstrained := func(member ranges.Replica) bool {
		l := s.links.find(member.Node)
		return l == nil || l.Latest.Flags&health.Strained == 0 && l.Condition() != health.Silent
	}
	var why string
	switch {
	case q.system():
		return nil
	case s.self.diskFull && q.shape.Grows:
		return refusal(api.Code_CODE_DISK_FULL, desc, fmt.Sprintf("the disk of node %d is nearly full", s.cfg.Node))
	case s.admission.proposedBytes > maxProposedBytes || s.backlog() > maxHolderBacklog:
		why = fmt.Sprintf("node %d has over %d MiB of writes in flight", s.cfg.Node, maxHolderBacklog>>20)
	case !desc.Majority(unstrained):
		why = fmt.Sprintf("most replicas of range %d are short of CPU, or have over %d MiB of writes to apply", desc.ID, strainedBacklog>>20)
	default:
		return nil
	}
	s.counters.Overloads++
	return refusal(api.Code_CODE_OVERLOADED, nil, why)
}
