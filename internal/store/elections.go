package store

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

const (
	// electionsPerTurn keeps a turn to a few milliseconds when a region is lost, so
	// that system ranges and heartbeats never wait long for the next.
	electionsPerTurn = 128
	// The allowance for a beat is halved while campaigns meet stormLag, and rises by a
	// quarter while the node has under half of that. It starts low, since all of a new
	// cluster's nodes want theirs at once. At the least, four peers still share out
	// 1,333 leases within 9 s.
	stormLag                                   = 100 * time.Millisecond
	minElections, firstElections, maxElections = 4, 32, 2048
)

// elections paces the campaigns of user ranges.
type elections struct {
	// left is the rest of this beat's allowance.
	allowance, left int
	// queue has the replicas that were refused a campaign. They cost nothing there,
	// whereas deciding for thousands again on each beat would take most of a core.
	queue []*localReplica
}

// refill starts a beat. A node that is out of touch keeps to the first allowance: most
// of its ranges have leaders and leases, which its logs do not show yet.
func (e *elections) refill(lag time.Duration, outOfTouch bool) {
	switch used := e.left < e.allowance; {
	case outOfTouch:
		e.allowance = min(e.allowance, firstElections)
	case lag < stormLag/2:
		e.allowance += e.allowance / 4
	case lag < stormLag:
		e.allowance++
	case used:
		e.allowance /= 2
	}
	e.allowance = min(max(e.allowance, minElections), maxElections)
	e.left = e.allowance
}

// Below heavyLoad requests a second it is not requests that the CPU goes on.
const heavyLoad = 1000

// electionLag is the node's lag, unless there are requests left to refuse first.
func (s *Store) electionLag() time.Duration {
	if s.self.work.rate >= heavyLoad && s.admission.Starvation(s.now.Mono) < health.Strained {
		return 0
	}
	return s.self.lag.latest
}

// outOfTouch reports whether most of the node's peers are silent, or find it behind.
func (s *Store) outOfTouch() bool {
	count := 0
	for _, l := range s.links {
		if l.Condition() == health.Silent || l.Latest.Flags&health.Behind != 0 {
			count++
		}
	}
	return 2*count > len(s.links)
}

func (e *elections) wait(r *localReplica) {
	if !r.keeping.queued {
		r.keeping.queued, e.queue = true, append(e.queue, r)
	}
}

// release returns how many campaigns may start in this turn, and has the keeper look
// at as many of those that wait.
func (e *elections) release() int {
	room := min(e.left, electionsPerTurn)
	released := e.queue[:min(room, len(e.queue))]
	for _, r := range released {
		r.keeping.queued = false
		r.poke()
	}
	clear(released)
	e.queue = e.queue[len(released):]
	return room
}

// due returns when to release more, if that is before the next beat.
func (e *elections) due(now clock.Mono) clock.Mono {
	if len(e.queue) > 0 && e.left > 0 {
		return now.Add(minRound)
	}
	return clock.Never
}

func (r *localReplica) campaign(rank int) {
	s, k := r.store, &r.keeping
	k.restraint = s.now.Mono.Add(keeper.Backoff(k.campaigns, s.random.Float64()) + s.self.lag.patience())
	k.campaigns++
	r.takeover.standsIn = r.group.Standing().Term + 1
	r.considerOverride()
	r.unshelve() // A winner takes no write until the engine has these, and the votes take a round trip anyway.
	// Only the best-placed follower does so, or two that timed out together would split the vote.
	if rank == 0 && k.campaigns == 1 && r.leaderSuspected() {
		r.group.Stand()
	} else {
		r.group.Campaign()
	}
	if !r.state.Desc.System() {
		s.elections.left--
	}
	s.counters.Campaigns++
}

// holdBack gives an election that is under way time to finish.
func (r *localReplica) holdBack() {
	r.keeping.restraint = max(r.keeping.restraint, r.store.now.Mono.Add(keeper.ElectionTime+r.store.self.lag.patience()))
	r.keeping.heldBackAt = r.store.now.Mono
}

// reclaim has a leader campaign at once, when a later term has deposed it and brought no
// rival. That term is usually of a campaign that was cut off. The followers may not have
// heard of it, and would back nobody else until the lease had lapsed.
func (r *localReplica) reclaim() {
	r.keeping.restraint, r.keeping.heldBackAt, r.keeping.reclaiming = 0, 0, true
}
