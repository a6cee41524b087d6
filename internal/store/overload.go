package store

import (
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/health"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// A node's strain has two measures: how much waits for its log and its engine, and
// its starvation. It gives up work in steps, so that what
// keeps leases alive goes last. Renewals share each range's log with the writes, so
// it is the leaders that must hold back, before a majority has to drop anything.
const (
	// Past busyBacklog it takes no leases, which it could not serve until then, and
	// its peers pause its catching up.
	busyBacklog = 2 << 20
	// Past strainedBacklog a range refuses writes unless it has a
	// majority without such nodes.
	strainedBacklog = 6 << 20
	// Past maxHolderBacklog it refuses writes to the ranges that it holds. It does so
	// too once they would wait maxHolderWait to be applied, which outlasts a hiccup.
	maxHolderBacklog = 16 << 20
	maxHolderWait    = 500 * time.Millisecond
	// Past maxFollowerBacklog it drops user ranges' appends. Their leaders go on
	// without it, and send them again once it answers a ping.
	maxFollowerBacklog = 32 << 20

	// A holder also refuses writes while maxProposedBytes have yet to commit. Each
	// counts at least writeOverhead, which makes it 8,000 of the smallest: what the
	// busiest range is owed after a failover.
	maxProposedBytes = 32 << 20
	writeOverhead    = 4 << 10
)

func (s *Store) backlog() int { return s.log.Buffered() + s.applier.bytes }

func (s *Store) strain() health.Strain {
	byBacklog := health.AtEase
	switch backlog := s.backlog(); {
	case backlog > strainedBacklog:
		byBacklog = health.Strained
	case backlog > busyBacklog:
		byBacklog = health.Busy
	}
	return max(byBacklog, s.starvation.strain(s.now.Mono))
}

// admit returns the refusal of a write that the range should not take on, or nil.
func (r *localReplica) admit(q *request) *api.Response {
	s, desc := r.store, r.state.Desc
	unstrained := func(member ranges.Replica) bool {
		l := s.links.find(member.Node)
		return l == nil || l.Latest.Strain < health.Strained && l.Condition() != health.Silent
	}
	hasRoom := func(member ranges.Replica) bool {
		l := s.links.find(member.Node)
		return member.Votes() && l != nil && l.Latest.Flags&health.Full == 0 && l.Condition() != health.Silent
	}
	var why string
	switch {
	case q.system():
		return nil
	case s.self.diskFull && q.shape.Grows && slices.ContainsFunc(desc.Replicas, hasRoom):
		why = fmt.Sprintf("the disk of node %d is nearly full, and the lease has yet to move to a node with room", s.cfg.Node)
	case s.self.diskFull && q.shape.Grows:
		return refusal(api.Code_CODE_DISK_FULL, desc, fmt.Sprintf("the disk of node %d is nearly full", s.cfg.Node))
	case s.admission.proposedBytes > maxProposedBytes:
		why = fmt.Sprintf("node %d has over %d MiB of writes in flight", s.cfg.Node, maxProposedBytes>>20)
	case s.backlog() > maxHolderBacklog || s.applier.wait(s.now.Mono) > maxHolderWait:
		why = fmt.Sprintf("node %d has over %d MiB or %v of writes to apply", s.cfg.Node, maxHolderBacklog>>20, maxHolderWait)
	case !desc.Majority(unstrained):
		why = fmt.Sprintf("most replicas of range %d are short of CPU, or have over %d MiB of writes to apply", desc.ID, strainedBacklog>>20)
	default:
		return nil
	}
	return s.overloaded(why)
}

func (s *Store) overloaded(why string) *api.Response {
	s.CountOverload()
	return refusal(api.Code_CODE_OVERLOADED, nil, why)
}

// CountOverload counts a request that the node refused for load.
func (s *Store) CountOverload() { s.board.overloads.Add(1) }
