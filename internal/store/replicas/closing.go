package replicas

import (
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// closeTime gives a timestamp to a renewal or an acquisition that is about to be proposed. Once
// that entry commits, no write can have a lower one, so a feed's marks pass a range that is idle.
func (r *Leadership) closeTime(c *replica.Command) {
	s := r.set
	s.server.Timestamps.Observe(r.State.Time, s.Loop.Now.Mono)
	now := s.server.Timestamps.Read(s.server.Now())
	if p := r.Shared.Pipeline.Load(); p != nil {
		var idle bool
		if c.Closed, idle = p.CloseTime(now); !idle {
			return // A write that is on its way to the log already has its timestamp, and will close time itself.
		}
	}
	c.Time, r.closed = now, max(r.closed, now)
}

// CloseTimeNow has a holder log an extra renewal, unless some entry is already on its way to
// close a recent time. It reports whether it has.
func (r *Replica) CloseTimeNow() bool {
	if r.Closed || !r.Holding() || len(r.proposals) > 0 || r.set.Peers.Self.Condition == health.Silent || !r.HearsQuorum() {
		return false
	}
	// The regular renewals stay spread out as they were.
	due := r.leadership.renewAt
	r.leadership.renew(consensus.Soon)
	r.leadership.renewAt = due
	return true
}
