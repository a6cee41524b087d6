package replicas

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// pace returns how long a sync takes on the quickest quorum of the range's voters that is heard.
// It is zero unless every such quorum has a slow disk. After a power cut, one slow disk is enough for that.
func (r *keeping) pace() time.Duration {
	s, desc := r.set, r.State.Desc
	if !s.Peers.Self.SlowDisks {
		return 0
	}
	doubts := r.proving.doubtsIf(false)
	if !doubts.Quorum(desc, s.Peers.Hears) {
		doubts = r.Doubts() // The range can go on only with the disks that an operator has confirmed.
	}
	var least time.Duration
	for _, member := range desc.Replicas {
		limit, _ := s.Peers.PaceOf(member.Node)
		enough := doubts.Quorum(desc, func(other ranges.Replica) bool {
			pace, heard := s.Peers.PaceOf(other.Node)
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
