package replicas

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// A leader may log its acquisition early, while the last holder may still be serving. Followers then sync it, and
// the writes that follow it, while that holder's promises run out. A fence keeps them all from committing until then.
//
// To commit early and hold back only the answers would not do. A third leader would ask only about the second, and
// serve beside the first. So the fence binds every leader that finds such an entry in its log.
//
// It is always about the applied lease. An early acquisition replaces a lease whose own acquisition its proposer had
// applied, and no replica gets the entry without the proposer's commit index.

// mayAcquireEarly is false while there are names to log. Replicas that have no leader commit
// those by themselves, and with them all that comes before.
func (r *Leadership) mayAcquireEarly() bool {
	return r.set.Loop.Version.Allows(version.FencedCommits) && len(r.proving.missingNames()) == 0
}

// inheritFence runs as the replica begins to lead, before anything can commit in its term.
func (r *Leadership) inheritFence() {
	committed := r.Group.Committed().Index
	r.Group.Unapplied(func(e consensus.Entry) bool {
		if e.Index > committed && replica.KindOf(e.Data) == replica.Acquire {
			if c, _ := replica.DecodeCommand(e.Data); c.Early { // Apply panics on a bad one.
				r.Group.Fence()
			}
		}
		return !r.Group.Fenced()
	})
}

// fencedUntil returns when the fence may be lifted, or clock.Never if that is not known yet.
func (r *Leadership) fencedUntil() clock.Mono {
	if r.State.Applied.Index < r.Group.Committed().Index {
		return clock.Never // The applied lease may not be the one that is to be replaced.
	}
	return r.takeover.Free()
}

// liftFence lets the leader commit.
func (r *Leadership) liftFence() {
	r.gap.Finish(measure.Promises, r.set.Loop.Now.Mono)
	r.Group.LiftFence()
}
