package store

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// pace returns how long a sync takes on the quickest quorum of the range's voters that is heard.
// It is zero unless every such quorum has a slow disk. After a power cut, one slow disk is enough for that.
func (r *localReplica) pace() time.Duration {
	s, desc := r.store, r.state.Desc
	if !s.self.slowDisks {
		return 0
	}
	doubts := r.doubtsIf(false)
	if !doubts.Quorum(desc, s.hears) {
		doubts = r.doubts() // The range can go on only with the disks that an operator has confirmed.
	}
	var least time.Duration
	for _, member := range desc.Replicas {
		limit, _ := s.paceOf(member.Node)
		enough := doubts.Quorum(desc, func(other ranges.Replica) bool {
			pace, heard := s.paceOf(other.Node)
			return heard && pace <= limit
		})
		switch {
		case enough && limit == 0:
			return 0
		case enough && (least == 0 || limit < least):
			least = limit
		}
	}
	return least
}

// paceOf returns the health.Disk.Latest of a node, which may be this one.
func (s *Store) paceOf(node ranges.NodeID) (pace time.Duration, heard bool) {
	if node == s.cfg.Node {
		return s.self.disk.Latest(), true
	}
	if l := s.links.find(node); l != nil && l.Condition() != health.Silent {
		return l.Latest.Pace, true
	}
	return 0, false
}
