package lifecycle

import (
	"maps"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// overridePatience is how long an epoch gets to begin without a replica that it would cost a write. A range is due a lease in that time.
const overridePatience = 10 * time.Second

// resistsOverride reports whether m would cut a write that may have been acknowledged, for a leader that is
// starting a recovery epoch. That cannot be so if the leader's log was as late before the override.
//
// The replica ignores such a leader, and is fenced and saved once the epoch has begun. Until then the leader may need its
// keys to repair its own. If the epoch does not begin, the replica stops, so that an operator chooses.
func (s *Service) resistsOverride(r *replicas.Replica, m *consensus.Message) bool {
	if m.Kind != consensus.Append || m.Overrides.Index == 0 {
		return false
	}
	if last := r.Outlook().State.Applied; !m.Overrides.Before(last) || !r.Group.Contradicts(m, last.Index) {
		return false
	}
	switch until, resists := s.resisting[r]; {
	case !resists:
		s.resisting[r] = s.loop.Now.Mono.Add(overridePatience)
	case s.loop.Now.Mono >= until:
		s.StopForked(r)
	}
	return true
}

// NoteLent follows a replica's giving some of its keys to another's repair, which may be what an epoch waits for.
func (s *Service) NoteLent(r *replicas.Replica) {
	if _, resists := s.resisting[r]; resists {
		s.resisting[r] = s.loop.Now.Mono.Add(overridePatience)
	}
}

// forgetOverrides drops the replicas that no overriding leader has pressed for a long time.
func (s *Service) forgetOverrides() {
	maps.DeleteFunc(s.resisting, func(_ *replicas.Replica, until clock.Mono) bool { return s.loop.Now.Mono.Sub(until) > overridePatience })
}
