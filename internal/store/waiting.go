package store

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// Waiting is a range that hears a majority of its voters and still has no quorum, because
// too few of them are proved. It resumes when its silent voters return, or when an operator
// confirms the disks of its unproved ones.
type Waiting struct {
	Range  ranges.ID
	System bool
	// Unproved lists the voters that are heard and do not count, and Silent those that take no part.
	Unproved, Silent []ranges.NodeID
}

// waitListEvery is how often a node goes over its replicas for those that wait.
const waitListEvery = 500 * time.Millisecond

// waitList is the latest such list. Status shares it, so it is replaced and never changed.
type waitList struct {
	ranges []Waiting
	at     clock.Mono
}

func (w *waitList) refresh(replicas entries, now clock.Mono) []Waiting {
	if now.Sub(w.at) < waitListEvery {
		return w.ranges
	}
	w.ranges, w.at = nil, now
	for _, e := range replicas {
		if e.replica.awaitsProof() {
			w.ranges = append(w.ranges, e.replica.describeWait())
		}
	}
	w.ranges = slices.Clip(w.ranges)
	return w.ranges
}

func (r *localReplica) awaitsProof() bool {
	// The keeper looks again whenever a voter comes or goes, so it rules out most replicas cheaply.
	if r.keeping.reason != keeper.AwaitingProof && r.keeping.campaigns < fruitlessCampaigns && len(r.stragglers()) == 0 {
		return false
	}
	return r.state.Desc.Majority(r.mayVote) && !r.doubts().Quorum(r.state.Desc, r.mayVote)
}

func (r *localReplica) describeWait() Waiting {
	desc, doubts := r.state.Desc, r.doubts()
	w := Waiting{Range: desc.ID, System: desc.System()}
	for _, member := range desc.Replicas {
		switch {
		case !member.Votes():
		case !r.mayVote(member):
			w.Silent = append(w.Silent, member.Node)
		case doubts.Of(member.ID) != proof.Proved:
			w.Unproved = append(w.Unproved, member.Node)
		}
	}
	return w
}

// unprovedVoters returns the nodes whose confirmation would end the range's wait, or nil if it does not wait.
func (r *localReplica) unprovedVoters() (nodes []uint32) {
	if r.awaitsProof() {
		for _, node := range r.describeWait().Unproved {
			nodes = append(nodes, uint32(node))
		}
	}
	return nodes
}
