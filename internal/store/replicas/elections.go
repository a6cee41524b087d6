package replicas

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// Election is one replica's part in choosing its range's leader.
type Election struct {
	*Replica
	// since is when the leader or the term last changed.
	since clock.Mono
	// ledTerm is the latest in which it has known a leader.
	ledTerm uint64
	// campaigns counts those since a leader was last known, and backoffUntil is the
	// earliest time for the next.
	campaigns    int
	backoffUntil clock.Mono
	// asideUntil is the part of backoffUntil that is not for any one election.
	asideUntil clock.Mono
	// heldBackAt is when it last learned of an election that is under way, or zero.
	heldBackAt clock.Mono
	// firstInLine is the other replica that is expected to take over a range with no leader, or zero.
	firstInLine ranges.ReplicaID
	// candidate is the replica that last asked for its vote, and outrun is as in keeper.Range.
	candidate, outrun ranges.ReplicaID
	// reclaiming puts it first in the order of candidates, until a leader is known.
	reclaiming bool
}

// Since returns when the leader or the term last changed.
func (r *Election) Since() clock.Mono { return r.since }

// Campaigns counts the replica's since a leader was last known.
func (r *Election) Campaigns() int { return r.campaigns }

// StandAside keeps the replica from campaigning for so long.
func (r *Election) StandAside(length time.Duration) {
	r.asideUntil = r.set.Loop.Now.Mono.Add(length)
	r.backoffUntil = r.asideUntil
}

// campaign starts with a pre-vote, unless the replica is to stand at once.
func (r *Election) campaign(atOnce bool) {
	s := r.set
	attempts := r.campaigns
	if r.State.Desc.System() {
		// Whatever has made its campaigns fail may end at any moment, and the range then has 3 s to find a holder.
		attempts = min(attempts, fruitlessCampaigns-1)
	}
	// A pre-vote that is sent again throws no votes away, so the time for a storm comes only with HoldBack, once the replica stands.
	r.backoffUntil = s.Loop.Now.Mono.Add(keeper.Backoff(attempts, s.Loop.Random.Float64()) + r.tripExtension())
	r.campaigns++
	r.gap.watchGap()
	r.gap.Campaigns++
	r.gap.Finish(measure.Turn, s.Loop.Now.Mono)
	r.takeover.standsIn = r.Group.Standing().Term + 1
	r.proving.considerOverride()
	r.Cursor.ApplyDeferred() // A winner takes no write until the engine has these, and the votes take a round trip anyway.
	if atOnce {
		r.Group.Stand()
	} else {
		r.Group.Campaign()
	}
	// A voter with a more recent log either wins by itself, or says that it cannot. This is for one that tries in vain.
	if r.campaigns > fruitlessCampaigns {
		r.fetching.fetch()
	}
	s.Loop.Counters.Campaigns++
}

// noteRival shortens the wait after a first campaign, if m shows that another replica has stood in the same
// term. They may have split the vote. If the rival has won all the same, it will have been heard by then.
func (r *Election) noteRival(m *consensus.Message) {
	s := r.set
	if m.Kind == consensus.Vote && r.campaigns == 1 && m.Term == r.takeover.standsIn && r.takeover.Inquiry.Term == m.Term {
		r.backoffUntil = min(r.backoffUntil, s.Loop.Now.Mono.Add(keeper.SplitVoteTime+s.Peers.Self.Lag.TimeoutExtension()))
		r.Poke()
	}
}

// electionExtension is added to the time that an election is given.
func (r *Election) electionExtension() time.Duration {
	if holder := r.set.Peers.Node(r.takeover.Subject().Node); keeper.Suspected(holder.Quiet) {
		return max(r.tripExtension(), keeper.StormTime(r.State.Desc, holder.Work))
	}
	return r.tripExtension()
}

// tripExtension is the part of that which the measured round trips and syncs call for.
func (r *Election) tripExtension() time.Duration {
	return max(r.set.Peers.Self.Lag.TimeoutExtension(), keeper.DistanceTime(r.farthestTrip(), r.usualSync()))
}

// farthestTrip returns the longest round trip to a voter that is heard. It leaves out queues, which have their own allowance.
func (r *Election) farthestTrip() (longest time.Duration) {
	for _, member := range r.State.Desc.Replicas {
		if l := r.set.Peers.Link(member.Node); l != nil && member.Votes() && l.Condition() != health.Silent {
			longest = max(longest, l.Distance())
		}
	}
	return longest
}

// usualSync stands for the voters' syncs, with their waits for a core. A candidate that tried again before
// its votes could be back would end its own election, and on starved nodes would do so every time.
func (r *Election) usualSync() time.Duration {
	me := &r.set.Peers.Self
	if !r.set.Loop.ShortOfCPU() {
		return me.Disk.Usual() // The tail may be that of a stall which has ended.
	}
	// A backoff that followed the tail of a long stall would outlast that stall many times over.
	return max(me.Disk.Usual(), min(me.Slowness.Promptness().Tail, health.Silence))
}

// HoldBack gives an election that is under way time to finish.
func (r *Election) HoldBack() {
	r.backoffUntil = max(r.backoffUntil, r.set.Loop.Now.Mono.Add(keeper.ElectionTime+r.electionExtension()))
	r.heldBackAt = r.set.Loop.Now.Mono
}

// end follows the finding of a leader. The time that its election was given ends too. In a storm that is over a
// second, and if the winner were deposed meanwhile, every replica would wait it out before any campaigned.
func (r *Election) end() {
	r.campaigns, r.outrun, r.reclaiming, r.heldBackAt = 0, 0, false, 0
	r.backoffUntil, r.ledTerm = min(r.backoffUntil, r.asideUntil), r.Group.Standing().Term
}

// shuns reports whether m is from a leader that is being replaced. The winner of the election that the replica is
// waiting for is never that, however late its heartbeats: it would find its first entry lost only after peer.FollowerCheck.
func (r *Election) shuns(m *consensus.Message, from *peer.Link) bool {
	now := r.set.Loop.Now.Mono
	return (m.Kind == consensus.Append || m.Kind == consensus.Ping) && m.Term == r.Group.Standing().Term && m.Term == r.ledTerm &&
		keeper.Shuns(r.backoffUntil, from.Quiet(now), now)
}

// Reclaim has a leader campaign at once, when a later term has deposed it and brought no
// rival. That term is usually of a campaign that was cut off. The followers may not have
// heard of it, and would back nobody else until the lease had lapsed.
func (r *Election) Reclaim() {
	r.backoffUntil, r.heldBackAt, r.reclaiming = 0, 0, true
}

// leaderSuspected reports whether a majority of the voters have just said that they do not hear
// the leader. They would grant a pre-vote, so asking for one would only cost a round trip.
func (r *Election) leaderSuspected() bool {
	s, leader := r.set, r.Leader()
	return leader.ID != 0 && s.Peers.ConditionOf(leader.Node) < health.Healthy && r.State.Desc.Majority(func(member ranges.Replica) bool {
		l := s.Peers.Link(member.Node)
		return member.ID == r.Self || l != nil && l.Heartbeats.Suspects(leader.Node, s.Loop.Now.Mono)
	})
}

// campaignIsPremature reports whether the leader has only just timed out, and too few voters would back a campaign
// yet. Those that still hear the leader would ignore a pre-vote, and the next would wait out a whole election.
// Those that are falling quiet themselves suggest that it is this node which has been cut off.
func (r *Election) campaignIsPremature() bool {
	s, now := r.set, r.set.Loop.Now.Mono
	leader := s.Peers.Link(r.Leader().Node)
	if leader == nil || !keeper.JustTimedOut(leader.QuickQuiet) {
		return false
	}
	return !r.State.Desc.Majority(func(member ranges.Replica) bool {
		l := s.Peers.Link(member.Node)
		return l == nil || !keeper.Suspected(l.Quiet(now)) && !l.Heartbeats.Trusts(leader.Node, now)
	})
}
