package replicas

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

const (
	// absentGrace lets a follower apply the split that makes its replica, before it
	// is sent a snapshot for lack of one.
	absentGrace = 300 * time.Millisecond
	// leastTakeOverLag is what 5,000 posts a second put in flight to a far follower. It covers
	// a burst that the range's measured rate does not show yet.
	leastTakeOverLag = 2500
)

// watch says that by the time due, followers should have the entries through index.
type watch struct {
	replica    *Replica
	leadership *Leadership
	index      uint64
	due        clock.Mono
}

// watchQueue is in order of time. Only a range with entries that some healthy follower may lack is ever there.
type watchQueue struct {
	// list has a zero replica where a watch has been called off. taken counts the watches that have left it.
	list  []watch
	taken int
}

// Followers is what a leader knows of them beyond what Raft does.
type Followers struct {
	*Leadership
	// watch numbers the range's watch among all that the node has had, from 1, or is zero.
	watch int
	// Behind lists those that failed the last check.
	Behind []ranges.ReplicaID
	// lacking lists those that wait for entries to be read back.
	lacking []*lack
	// absent says when each was first reported to have no replica.
	absent map[ranges.ReplicaID]clock.Mono
	// DamagedUntil says for how long each that has asked for a refill counts as damaged.
	DamagedUntil map[ranges.ReplicaID]clock.Mono
	quorum       quorum
	// These hold Behind and the quorum's members, unless there are more than usual.
	fewBehind, fewNear [4]ranges.ReplicaID
}

// WatchFollowers has a leader check, a little later, that its followers have its entries so far.
func (r *Followers) WatchFollowers() {
	if s, q := r.set, &r.set.watched; r.watch == 0 {
		q.list = append(q.list, watch{r.Replica, r.leadership, r.Group.Last(), s.Loop.Now.Mono.Add(peer.FollowerCheck + s.Peers.Self.Lag.TimeoutExtension())})
		r.watch = q.taken + len(q.list)
	}
}

// checkEarly follows an acknowledgement. If no other answer is to come, the check is made now, while the
// replica is in the processor's cache.
func (r *Followers) checkEarly() {
	s := r.set
	if r.watch == 0 || !r.Group.AllAnswered() {
		return
	}
	silent := make([]ranges.ReplicaID, 0, len(r.fewBehind))
	for _, member := range r.State.Desc.Replicas {
		switch skipped := r.Group.Skipped(member.ID); {
		case skipped && s.Peers.ConditionOf(member.Node) == health.Silent:
			silent = append(silent, member.ID) // Its return is an event.
		case skipped, !r.proving.proved(member):
			return
		}
	}
	s.watched.list[r.watch-1-s.watched.taken].replica, r.watch = nil, 0
	if !slices.Equal(r.Behind, silent) || s.Loop.Now.Mono >= r.quorum.staleAt {
		r.Behind = append(r.Behind[:0], silent...)
		r.chooseQuorum()
	}
}

// FollowerStates is good until the next call for any replica.
func (r *Replica) FollowerStates() []consensus.Follower {
	scratch := &r.set.scratch
	*scratch = r.Group.Followers((*scratch)[:0])
	return *scratch
}

// CheckFollowers runs on each tick, and makes the checks that are due.
func (s *Set) CheckFollowers() {
	// A silent peer is sent no entries. Were it not told so, it would say that it has caught up
	// from the moment that it hears us again until we have heard it.
	for _, l := range s.Peers.Links {
		if l.Condition() == health.Silent && l.Shared > 0 && s.Peers.Self.Leases > 0 {
			l.BehindAt = s.Loop.Now.Mono
		}
	}
	q, due := &s.watched, 0
	for due < len(q.list) && q.list[due].due <= s.Loop.Now.Mono {
		due++
	}
	for batch := range slices.Chunk(q.list[:due], prefetch.Batch) {
		prefetch.All(batch, func(w watch, depth prefetch.Depth) {
			if w.replica != nil {
				w.replica.PrefetchSteady(depth)
			}
		})
		for _, w := range batch {
			if w.replica != nil && w.replica.leadership == w.leadership {
				w.replica.leadership.Followers.check(w)
			}
		}
	}
	q.list, q.taken = slices.Delete(q.list, 0, due), q.taken+due
}

func (r *Followers) check(w watch) {
	r.watch = 0
	r.noteStragglers()
	if r.findBehind(w) || r.Group.Last() > w.index {
		r.WatchFollowers()
	}
}

// findBehind notes the followers that lack the watched entry or are not proved, and pings those that
// it could help. It reports whether any is on a healthy node.
func (r *Followers) findBehind(w watch) (behind bool) {
	s := r.set
	r.Behind = r.Behind[:0]
	for _, follower := range r.FollowerStates() {
		if follower.Replicating && follower.Match >= w.index && r.proving.proved(r.Member(follower.Replica)) {
			continue
		}
		r.Behind = append(r.Behind, follower.Replica)
		l := s.Peers.Link(r.Member(follower.Replica).Node)
		if l.Condition() == health.Silent {
			continue // Its return is an event.
		}
		l.BehindAt = s.Loop.Now.Mono
		behind = true
		if !l.Out.Congested() && !r.lacks(follower.Replica) {
			r.queuePing(follower.Replica)
		}
		if follower.NeedsSnapshot {
			r.Upkeep.WantSnapshot(follower.Replica)
		}
	}
	r.chooseQuorum()
	r.hastenCatchUps()
	return behind
}

// repair brings back a follower whose node has returned. It may not know who leads.
func (r *Followers) repair(follower ranges.ReplicaID) {
	if f := &r.Followers; !slices.Contains(f.Behind, follower) {
		f.Behind = append(f.Behind, follower)
	}
	r.set.Peers.Link(r.Member(follower).Node).BehindAt = r.set.Loop.Now.Mono
	r.queuePing(follower)
	r.hastenCatchUps()
	r.WatchFollowers()
}

// hastenSnapshot does not wait for the next check of a follower, since a new leader
// may be unable to commit anything without it.
func (r *Followers) hastenSnapshot(id ranges.ReplicaID) {
	if slices.ContainsFunc(r.FollowerStates(), func(f consensus.Follower) bool { return f.Replica == id && f.NeedsSnapshot }) {
		r.Upkeep.WantSnapshot(id)
	}
}

// filling reports whether a follower waits for a snapshot, and its node is taking others. A new leader would go to the back of that queue.
func (r *Followers) filling() bool {
	return slices.ContainsFunc(r.State.Desc.Replicas, func(member ranges.Replica) bool {
		l := r.set.Peers.Link(member.Node)
		return l != nil && l.QuickSnapshots && l.Condition() != health.Silent && member.Votes() && r.Upkeep.SnapshotWanted(member.ID)
	})
}

// noteAbsent follows a report that a follower's node has no such replica.
func (r *Replica) noteAbsent(id ranges.ReplicaID) {
	if r.leadership == nil {
		// A voter that skips a split, by a snapshot of the parent or by leaving it,
		// never gets the right half. It cannot vote until it has one, so if most are
		// like that there will never be a leader to send it.
		if _, member := r.State.Desc.Replica(id); member && (r.election.campaigns > 1 || r.fetching.rounds > 1 || r.State.Desc.System()) {
			r.Upkeep.WantSnapshot(id)
			if r.State.Desc.System() {
				// It is refused until the parent has caught up there, and only the
				// next campaign sends another.
				r.election.backoffUntil = min(r.election.backoffUntil, r.set.Loop.Now.Mono.Add(keeper.ElectionTime))
				r.Poke()
			}
		}
		return
	}
	f, now := &r.leadership.Followers, r.set.Loop.Now.Mono
	switch first, noted := f.absent[id]; {
	case !noted:
		if f.absent == nil {
			f.absent = make(map[ranges.ReplicaID]clock.Mono)
		}
		f.absent[id] = now
	case now.Sub(first) >= absentGrace:
		delete(f.absent, id)
		r.Upkeep.WantSnapshot(id)
	}
	r.leadership.Followers.WatchFollowers()
}

// CaughtUp reports whether f has nearly all of a leader's log, is keeping up, is proved, and is not damaged.
func (r *Followers) CaughtUp(f consensus.Follower) bool {
	t := r.leadership
	return f.Replicating && f.Match >= t.acquired && r.Group.Last()-f.Match <= r.takeOverLag(f.Replica) &&
		r.set.Loop.Now.Mono >= t.Followers.DamagedUntil[f.Replica] && r.proving.enrolled(r.Member(f.Replica)) &&
		!slices.Contains(t.Followers.Behind, f.Replica) && r.set.Peers.ConditionOf(r.Member(f.Replica).Node) >= health.Healthy
}

// takeOverLag returns how many entries a follower may lack and still be keeping up.
func (r *Followers) takeOverLag(follower ranges.ReplicaID) uint64 {
	return entriesInFlight(r.keeping.rate(), r.set.Peers.Link(r.Member(follower).Node).Distance())
}

// entriesInFlight allows for appends and replies that each wait for a tick, and for one more tick of syncs and bursts.
func entriesInFlight(rate float64, trip time.Duration) uint64 {
	return max(leastTakeOverLag, uint64(rate*(trip+3*health.Tick).Seconds()))
}

// MayTakeOver reports whether a lease sent to the follower would be served at once.
func (r *Followers) MayTakeOver(id ranges.ReplicaID) bool {
	s := r.set
	return s.Loop.Now.Mono >= max(r.handover.movesResumeAt, r.declinedUntil[id]) && !s.Peers.Link(r.Member(id).Node).Out.Congested() &&
		slices.ContainsFunc(r.FollowerStates(), func(f consensus.Follower) bool { return f.Replica == id && r.CaughtUp(f) })
}
