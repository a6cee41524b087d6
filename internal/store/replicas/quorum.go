package replicas

import (
	"cmp"
	"slices"
	"time"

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

func (r *Replica) chooseQuorum() {
	f, desc := &r.LeaderState.Followers, r.State.Desc
	link := func(id ranges.ReplicaID) *peer.Link { return r.Set.Peers.Links.Find(r.Member(id).Node) }
	trip := func(id ranges.ReplicaID) time.Duration { return link(id).Trip() }
	near := f.quorum.members[:0]
	for _, member := range desc.Replicas {
		if member.ID != r.Self && member.Votes() && !slices.Contains(f.Behind, member.ID) {
			near = append(near, member.ID)
		}
	}
	slices.SortFunc(near, func(a, b ranges.ReplicaID) int { return cmp.Compare(trip(a), trip(b)) })
	if needed := len(desc.Replicas) / 2; needed > 0 && needed <= len(near) {
		// Of two that are about as near, it counts on the node that shares more ranges with this one.
		// Urgent appends then go to fewer peers, and share frames with those peers' own.
		if last := needed - 1; needed < len(near) && trip(near[needed])-trip(near[last]) < sameDistance && link(near[needed]).Shared > link(near[last]).Shared {
			near[last] = near[needed]
		}
		f.quorum = quorum{near[:needed], trip(near[needed-1])}
	} else {
		f.quorum = quorum{members: near[:0]}
	}
}
