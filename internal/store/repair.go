package store

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

const (
	// followerCheck is how long followers get to acknowledge an entry before the
	// leader pings them. A renewal takes up to three beats and a round trip.
	followerCheck = 500 * time.Millisecond
	// absentGrace lets a follower apply the split that makes its replica, before it
	// is sent a snapshot for lack of one.
	absentGrace = 300 * time.Millisecond
	// maxTakeOverLag is what 5,000 posts a second put in flight to the farthest
	// follower, whose appends and replies each wait for a beat.
	maxTakeOverLag = 2500
)

// repairs finds followers that have fallen behind. Only a range with entries that
// some healthy follower may lack is ever looked at.
type repairs struct {
	// watched is in order of time.
	watched []watch
	scratch []consensus.Follower

	// damaged lists the local replicas that wait to be refilled, and some that are closed.
	damaged []*localReplica
	// unnoted counts the reports of untrusted data that the engine has yet to take in.
	// Until it has, it would give that data to a salvage.
	unnoted int
	// These are under way.
	pins []*pin
	sums []*summing
	// sumBytes is what paced checksums may still read in this beat.
	sumBytes             int
	comparisons          []*comparison
	salvages, pieceReads int
	// pieceRequests counts those ever made.
	pieceRequests uint64

	// holding lists the replicas that hold their logs for a snapshot.
	holding []*localReplica

	sizes   Sizes
	sizedAt clock.Mono
}

// upkeep is what a replica knows about its stored data.
type upkeep struct {
	births state.Births
	// void has the right halves of the splits in its log that are known never to have happened.
	void    []ranges.ID
	sealing sealingPlace
	// damage is nil unless the replica waits to be refilled.
	damage *damage
	// awaited has the pins at entries that it has yet to apply.
	awaited []*pin
	holds   holds
}

// endUpkeep follows the replica's closing.
func (r *localReplica) endUpkeep() {
	if r.damaged() && r.upkeep.damage.salvage != nil {
		r.upkeep.damage.salvage.fail(errUnpinned)
	}
	r.failPins()
}

// tendRepairs runs on each beat.
func (s *Store) tendRepairs() {
	s.tendHolds()
	s.checkFollowers()
	s.tendDamaged()
	s.paceSums()
	s.tendSealing()
	s.sumSizes()
	for _, c := range slices.Clone(s.repairs.comparisons) {
		c.advance()
	}
}

// abandon follows the stopping of the store. The engine cannot be closed with pins open.
func (q *repairs) abandon() {
	for len(q.comparisons) > 0 {
		q.comparisons[0].end(ErrStopped)
	}
	for len(q.pins) > 0 {
		q.pins[0].release()
	}
}

// watch says that by the time due, followers should have the entries through index.
type watch struct {
	replica *localReplica
	tenure  *tenure
	index   uint64
	due     clock.Mono
}

// followers is what a leader knows of them beyond what Raft does.
type followers struct {
	watched bool
	// behind lists those that failed the last check.
	behind []ranges.ReplicaID
	// lacking lists those that wait for entries to be read back.
	lacking []*lack
	// absent says when each was first reported to have no replica.
	absent map[ranges.ReplicaID]clock.Mono
	// damagedUntil says for how long each that has asked for a refill counts as damaged.
	damagedUntil map[ranges.ReplicaID]clock.Mono
	quorum       quorum
}

func (r *localReplica) watchFollowers() {
	if f, s := &r.tenure.followers, r.store; !f.watched {
		f.watched = true
		s.repairs.watched = append(s.repairs.watched, watch{r, r.tenure, r.group.Last(), s.now.Mono.Add(followerCheck + s.self.lag.patience())})
	}
}

// followerStates is good until the next call for any replica.
func (r *localReplica) followerStates() []consensus.Follower {
	scratch := &r.store.repairs.scratch
	*scratch = r.group.Followers((*scratch)[:0])
	return *scratch
}

func (s *Store) checkFollowers() {
	// A silent peer is sent no entries. Were it not told so, it would say that it has caught up
	// from the moment that it hears us again until we have heard it.
	for _, l := range s.links {
		if l.Condition() == health.Silent && l.shared > 0 && s.self.leases > 0 {
			l.behindAt = s.now.Mono
		}
	}
	for len(s.repairs.watched) > 0 && s.repairs.watched[0].due <= s.now.Mono {
		w := s.repairs.watched[0]
		s.repairs.watched = s.repairs.watched[1:]
		r := w.replica
		if r.tenure != w.tenure {
			continue
		}
		r.tenure.followers.watched = false
		r.noteStragglers()
		if r.findBehind(w.index) || r.group.Last() > w.index {
			r.watchFollowers()
		}
	}
}

// findBehind notes the followers that lack the entry at index or are not proved, and pings those that
// it could help. It reports whether any is on a healthy node.
func (r *localReplica) findBehind(index uint64) (behind bool) {
	s, f := r.store, &r.tenure.followers
	f.behind = f.behind[:0]
	for _, follower := range r.followerStates() {
		if follower.Replicating && follower.Match >= index && r.proved(r.member(follower.Replica)) {
			continue
		}
		f.behind = append(f.behind, follower.Replica)
		l := s.links.find(r.member(follower.Replica).Node)
		if l.Condition() == health.Silent {
			continue // Its return is an event.
		}
		l.behindAt = s.now.Mono
		behind = true
		if !l.out.congested() && !f.lacks(follower.Replica) {
			r.group.Ping(follower.Replica)
		}
		if follower.NeedsSnapshot {
			s.wantSnapshot(r, follower.Replica)
		}
	}
	r.chooseQuorum()
	r.hastenCatchUps()
	return behind
}

// repair brings back a follower whose node has returned. It may not know who leads.
func (r *localReplica) repair(follower ranges.ReplicaID) {
	if f := &r.tenure.followers; !slices.Contains(f.behind, follower) {
		f.behind = append(f.behind, follower)
	}
	r.store.links.find(r.member(follower).Node).behindAt = r.store.now.Mono
	r.group.Ping(follower)
	r.watchFollowers()
}

// hastenSnapshot does not wait for the next check of a follower, since a new leader
// may be unable to commit anything without it.
func (r *localReplica) hastenSnapshot(id ranges.ReplicaID) {
	if slices.ContainsFunc(r.followerStates(), func(f consensus.Follower) bool { return f.Replica == id && f.NeedsSnapshot }) {
		r.store.wantSnapshot(r, id)
	}
}

// noteAbsent follows a report that a follower's node has no such replica.
func (r *localReplica) noteAbsent(id ranges.ReplicaID) {
	if r.tenure == nil {
		// A voter that skips a split, by a snapshot of the parent or by leaving it,
		// never gets the right half. It cannot vote until it has one, so if most are
		// like that there will never be a leader to send it.
		if _, member := r.state.Desc.Replica(id); member && (r.keeping.campaigns > 1 || r.state.Desc.System()) {
			r.store.wantSnapshot(r, id)
			if r.state.Desc.System() {
				// It is refused until the parent has caught up there, and only the
				// next campaign sends another.
				r.keeping.restraint = min(r.keeping.restraint, r.store.now.Mono.Add(keeper.ElectionTime))
				r.poke()
			}
		}
		return
	}
	f, now := &r.tenure.followers, r.store.now.Mono
	switch first, noted := f.absent[id]; {
	case !noted:
		if f.absent == nil {
			f.absent = make(map[ranges.ReplicaID]clock.Mono)
		}
		f.absent[id] = now
	case now.Sub(first) >= absentGrace:
		delete(f.absent, id)
		r.store.wantSnapshot(r, id)
	}
	r.watchFollowers()
}

// caughtUp reports whether f has nearly all of a leader's log, is keeping up, is proved, and is not damaged.
func (r *localReplica) caughtUp(f consensus.Follower) bool {
	t := r.tenure
	return f.Replicating && f.Match >= t.acquired && r.group.Last()-f.Match <= maxTakeOverLag &&
		r.store.now.Mono >= t.followers.damagedUntil[f.Replica] && r.enrolled(r.member(f.Replica)) &&
		!slices.Contains(t.followers.behind, f.Replica) && r.store.node(r.member(f.Replica).Node).Condition >= health.Healthy
}

// mayTakeOver reports whether a lease sent to the follower would be served at once.
func (r *localReplica) mayTakeOver(id ranges.ReplicaID) bool {
	s := r.store
	return s.now.Mono >= r.keeping.movesResumeAt && !s.links.find(r.member(id).Node).out.congested() &&
		slices.ContainsFunc(r.followerStates(), func(f consensus.Follower) bool { return f.Replica == id && r.caughtUp(f) })
}
