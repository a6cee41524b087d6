package replicas

import (
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// closeTime gives a timestamp to a renewal or an acquisition that is about to be proposed. Once
// that entry commits, no write can have a lower one, so a feed's marks pass a range that is idle.
func (r *Replica) closeTime(c *replica.Command) {
	s := r.Set
	if !s.Loop.Version.Allows(version.Feeds) {
		return
	}
	s.server.Timestamps.Observe(r.State.Time, s.Loop.Now.Mono)
	now := s.server.Timestamps.Read(s.server.Now())
	// A write that is on its way to the log already has its timestamp, and will close time itself.
	if p := r.Shared.Pipeline.Load(); p == nil || p.CloseTime(now) {
		c.Time, r.LeaderState.closed = now, max(r.LeaderState.closed, now)
	}
}

// publishTime follows every change of State. It comes before the engine is given a write, so a
// read that sees the write also sees its timestamp.
func (r *Replica) publishTime() {
	r.Shared.Time.Store(int64(r.State.Time))
	r.Set.server.Timestamps.Observe(r.State.Time, r.Set.Loop.Now.Mono)
}
