package replicas

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// sameDistance is about how much the round trips to two busy nodes in one place differ.
const sameDistance = 2 * time.Millisecond

// quorum is the followers that a leader counts on for its writes: the nearest that
// make a majority with it. Frames to the others can be fewer and fuller.
type quorum struct {
	// members is nearest first, and is empty while too few are keeping up.
	members []ranges.ReplicaID
	// trip is the round trip to the last of them.
	trip time.Duration
	// staleAt is when it is worth choosing again, although no follower has fallen behind.
	staleAt clock.Mono
}

// priority says how soon a write must reach a follower that is trip away.
func (q *quorum) priority(follower ranges.ReplicaID, trip time.Duration) consensus.Priority {
	switch {
	case len(q.members) == 0:
		return consensus.Urgent
	case trip+2*peer.Soon < q.trip:
		return consensus.Soon // Its answer will still be here before the one that the commit waits for.
	case slices.Contains(q.members, follower):
		return consensus.Urgent
	case trip <= q.trip+peer.Soon+loop.MinRound:
		return consensus.Soon // It stands in for a member that is slow or has failed.
	default:
		return consensus.Lazy // It is needed only if two others fail.
	}
}

func (r *Followers) chooseQuorum() {
	type voter struct {
		id     ranges.ReplicaID
		trip   time.Duration
		shared int
	}
	desc := r.State.Desc
	near := make([]voter, 0, 8)
	for _, member := range desc.Replicas {
		if member.ID != r.Self && member.Votes() && !slices.Contains(r.Behind, member.ID) {
			l := r.set.Peers.Link(member.Node)
			near = append(near, voter{member.ID, l.Trip(), l.Shared})
			for i := len(near) - 1; i > 0 && near[i].trip < near[i-1].trip; i-- {
				near[i], near[i-1] = near[i-1], near[i]
			}
		}
	}
	r.quorum = quorum{members: r.quorum.members[:0], staleAt: r.set.Loop.Now.Mono.Add(peer.FollowerCheck)}
	needed := len(desc.Replicas) / 2
	if needed == 0 || needed > len(near) {
		return
	}
	// Of two that are about as near, it counts on the node that shares more ranges with this one.
	// Urgent appends then go to fewer peers, and share frames with those peers' own.
	if last := needed - 1; needed < len(near) && near[needed].trip-near[last].trip < sameDistance && near[needed].shared > near[last].shared {
		near[last] = near[needed]
	}
	for _, v := range near[:needed] {
		r.quorum.members, r.quorum.trip = append(r.quorum.members, v.id), v.trip
	}
}
