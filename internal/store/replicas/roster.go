package replicas

import (
	"iter"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

// roster finds the replicas that a node's failure concerns, without touching the others. Each
// of those would be a cache miss or three, and a pass over a node's 6,667 would take milliseconds.
type roster []rosterEntry

type rosterEntry struct {
	// leader is the node that leads the range, which may be this one, or unsettled.
	leader  ranges.NodeID
	replica *Replica
}

// unsettled stands for the leader of a follower that is doing anything but following a healthy one.
const unsettled ranges.NodeID = 0

func (all *roster) add(r *Replica) {
	r.Keeping.rosterIndex, *all = len(*all), append(*all, rosterEntry{unsettled, r})
}

func (all *roster) remove(r *Replica) {
	i, last := r.Keeping.rosterIndex, len(*all)-1
	moved := (*all)[last]
	(*all)[i], moved.replica.Keeping.rosterIndex = moved, i
	*all = slices.Delete(*all, last, last+1)
}

// ledBy yields the replicas that are listed under any of the nodes. None may be closed meanwhile.
func (all *roster) ledBy(nodes ...ranges.NodeID) iter.Seq[*Replica] {
	return func(yield func(*Replica) bool) {
		for _, e := range *all {
			if slices.Contains(nodes, e.leader) && !yield(e.replica) {
				return
			}
		}
	}
}

// enlist follows a change in the replica's leader, or in the keeper's reason.
func (r *Replica) enlist() {
	leader := unsettled
	if r.LeaderState != nil || r.Keeping.Reason == keeper.Following {
		leader = ranges.NodeID(r.Shared.Leader.Load())
	}
	if !r.Closed {
		r.Set.roster[r.Keeping.rosterIndex].leader = leader
	}
}
