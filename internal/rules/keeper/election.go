package keeper

import (
	"cmp"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

func follow(r *Range, nodes Nodes, now clock.Mono) Decision {
	grace, patience := r.grace(), r.patience(nodes(r.Self.Node))
	// vacant is when the range was left without a working leader.
	var vacant clock.Mono
	var reason Reason
	var storm, slowestStorm time.Duration
	switch leader := nodes(r.Leader.Node); {
	case !r.Self.Votes():
		return wait(Learning, clock.Never)
	case r.Leader.ID == 0:
		vacant, reason = r.Since, NoLeader
	case leader.Condition < health.Healthy:
		vacant, reason = max(r.Since, now.Add(health.Silence-leader.Quiet)), LeaderSilent
		storm, slowestStorm = StormTime(r.Desc, leader.Work), stormOf(r.Desc, leader.Work.Leases)
	default:
		// This catches a single stuck range on a node whose heartbeats are fine.
		vacant, reason = max(r.Promised, r.Since).Add(grace), Stuck
		if now < vacant {
			return wait(Following, OnTick(vacant))
		}
		if now < vacant.Add(patience) && !r.Outdated {
			return wait(Following, OnTick(now.Add(grace)))
		}
	}

	// A node that cannot work would win only to be replaced, and one that hears no
	// majority or lacks entries cannot win.
	quorum := hearsQuorum(r, nodes, health.Silence)
	unproved := !quorum && r.Desc.Majority(func(member ranges.Replica) bool { return hears(r, nodes(member.Node), health.Silence) })
	leaderless, silent := reason != Stuck, reason == LeaderSilent
	switch {
	case r.Outdated:
		_, first := rank(r, nodes)
		return Decision{Reason: CatchingUp, Target: first, Fetch: leaderless, Next: OnTick(now.Add(grace))}
	case nodes(r.Self.Node).Condition == health.Silent:
		return wait(DiskStalled, clock.Never)
	case nodes(r.Self.Node).Stalled:
		return wait(DiskStalled, OnTick(now+1))
	case unproved && r.Desc.Joint():
		// Only a campaign can show that the outgoing voter has gone, and needs no proof.
		reason = AwaitingProof
	case !quorum:
		if reason = NoMajority; unproved {
			reason = AwaitingProof
		}
		d := Decision{Reason: reason, Fetch: leaderless, Next: OnTick(now.Add(grace))}
		if r.Desc.System() {
			// Its peers may be healthy only by the timeout extension, so that no event will come.
			d.Next = OnTick(now + 1)
		} else if silent && now < vacant.Add(hiccup) {
			// A fetch would make a leader that needs this voter step down, in every range that the two share.
			d.Fetch, d.Next = false, vacant.Add(hiccup)
		}
		return d
	}
	ahead, first := rank(r, nodes)
	if ahead > 0 {
		// The first in line is more likely to be busy than unable, above all while it is still starting other campaigns.
		// It may be short of CPU however few requests the range's last holder had.
		working := nodes(first.Node).CampaignedAt.Add(SplitVoteTime)
		vacant = min(max(working, vacant.Add(storm/4)), vacant.Add(2*slowestStorm))
	}
	if turn := max(vacant, r.backoffUntil()).Add(time.Duration(ahead) * max(stagger, r.Reach)); now < turn {
		return Decision{Reason: reason, Target: first, Next: turn}
	}
	return Decision{Action: Campaign, Reason: reason, Rank: ahead, Next: now.Add(ElectionTime)}
}

// AfterLeaderChange is a short cut to Decide, for a voter that has just learned of a new term or of
// another replica's leadership. It gives a time before which Decide would only wait, or reports false.
func AfterLeaderChange(desc *ranges.Descriptor, leader ranges.Replica, backoffUntil clock.Mono, nodes Nodes, now clock.Mono) (Decision, bool) {
	if leader.ID == 0 {
		return wait(NoLeader, backoffUntil), now < backoffUntil
	}
	return wait(Following, OnTick(now.Add(TimingOf(desc).Grace))), nodes(leader.Node).Condition >= health.Healthy
}

// Suspected reports whether a leader that has been quiet for so long may be about to be replaced.
func Suspected(quiet time.Duration) bool { return quiet >= deposeAfter }

// JustTimedOut reports whether a leader that has been quiet for so long is silent, while a
// voter with the longest timeout may not suspect it yet.
func JustTimedOut(quiet time.Duration) bool {
	return quiet >= health.Silence && quiet < health.Silence+deposeAfter
}

// FirstInLine reports whether the follower would be the first to campaign if its leader failed.
func FirstInLine(r *Range, nodes Nodes) bool {
	ahead, _ := rank(r, nodes)
	return ahead == 0
}

// rank returns how many replicas should get to campaign before this one, and the first of them.
// Every follower works out nearly the same order, so votes are seldom split.
func rank(r *Range, nodes Nodes) (ahead int, first ranges.Replica) {
	for _, other := range r.Desc.Replicas {
		if !other.Votes() || other.ID == r.Leader.ID || other.ID == r.Self.ID || other.ID == r.Outrun || Suspected(nodes(other.Node).Quiet) {
			continue
		}
		if compareCandidates(r, nodes, other, r.Self) < 0 {
			ahead++
		}
		if first.ID == 0 || compareCandidates(r, nodes, other, first) < 0 {
			first = other
		}
	}
	if r.Damaged || r.Outdated {
		ahead += 2 * len(r.Desc.Replicas)
	} else if nodes(r.Self.Node).Leaving {
		ahead += len(r.Desc.Replicas) // It is the holder of last resort.
	}
	if ahead == 0 {
		return 0, ranges.Replica{}
	}
	return ahead, first
}

// compareCandidates puts slow nodes last. One that took its share of a failure's elections would be the last to finish them.
func compareCandidates(r *Range, nodes Nodes, a, b ranges.Replica) int {
	named := func(heir ranges.ReplicaID) int { return compareBool(a.ID != heir, b.ID != heir) }
	return cmp.Or(
		named(r.Heir), compareBool(nodes(a.Node).Slow, nodes(b.Node).Slow), named(r.Heirs[0]), named(r.Heirs[1]),
		CompareByPolicy(r.Desc.ID, r.Preferred, a, b),
	)
}

// CompareByPolicy gives the order in which a range's replicas campaign if its holder has named no heirs.
func CompareByPolicy(id ranges.ID, preferred []string, a, b ranges.Replica) int {
	return cmp.Or(
		compareBool(a.Role == api.Role_ROLE_OUTGOING, b.Role == api.Role_ROLE_OUTGOING),
		cmp.Compare(Preference(preferred, a.Region), Preference(preferred, b.Region)),
		cmp.Compare(shuffle(id, a.Node), shuffle(id, b.Node)),
	)
}

func compareBool(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

// Preference returns region's place among the preferred ones, where 0 is home.
func Preference(preferred []string, region string) int {
	if i := slices.Index(preferred, region); i >= 0 {
		return i
	}
	return len(preferred)
}

// shuffle orders nodes differently for each range, so that a dead node's leases
// spread over its peers.
func shuffle(id ranges.ID, node ranges.NodeID) uint64 {
	const golden = 0x9e3779b97f4a7c15
	x := (uint64(id)<<32 ^ uint64(node)) * golden
	return (x ^ x>>32) * golden
}

// MayDepose reports whether the replica should heed candidate's pre-vote. Without
// this guard one broken link would let a follower unseat a holder that still has
// its majority.
func MayDepose(r *Range, candidate ranges.ReplicaID, nodes Nodes, now clock.Mono) bool {
	switch r.Leader.ID {
	case 0, candidate:
		return true
	case r.Self.ID:
		return false
	}
	return nodes(r.Leader.Node).Quiet >= deposeAfter || now >= max(r.Promised, r.Since).Add(r.grace()/2)
}

// Shuns reports whether a follower should ignore its leader, which has been
// quiet for so long. A leader that hears nothing or has a stalled disk still sends. One
// entry from it would end a campaign, or leave the candidate's log too short to win.
func Shuns(backoffUntil clock.Mono, quiet time.Duration, now clock.Mono) bool {
	return now < backoffUntil && quiet >= deposeAfter
}
