package replicas

import (
	"iter"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/store/rows"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// waitListEvery is how often a node goes over its replicas for those that wait.
const waitListEvery = 500 * time.Millisecond

// waitList is the latest such list. Status shares it, so it is replaced and never changed.
type waitList struct {
	ranges []stats.Waiting
	at     clock.Mono
}

func (w *waitList) refresh(replicas iter.Seq[*Replica], now clock.Mono) []stats.Waiting {
	if now.Sub(w.at) < waitListEvery {
		return w.ranges
	}
	w.ranges, w.at = nil, now
	for r := range replicas {
		if r.proving.awaitsProof() {
			w.ranges = append(w.ranges, r.proving.describeWait())
		}
	}
	w.ranges = slices.Clip(w.ranges)
	return w.ranges
}

// mayAwaitProof rules out most replicas cheaply, since the keeper looks again whenever a voter comes or goes.
func (r *proving) mayAwaitProof() bool {
	return r.keeping.reason == keeper.AwaitingProof || r.election.campaigns >= fruitlessCampaigns || len(r.stragglers()) > 0
}

func (r *proving) awaitsProof() bool {
	return r.mayAwaitProof() && r.State.Desc.Majority(r.mayVote) && !r.Doubts().Quorum(r.State.Desc, r.mayVote)
}

func (r *proving) describeWait() stats.Waiting {
	desc, doubts := r.State.Desc, r.Doubts()
	w := stats.Waiting{Range: desc.ID, System: desc.System()}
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

// UnprovedVoters returns the nodes whose confirmation would end the range's wait, or nil if it does not wait.
func (r *Replica) UnprovedVoters() (nodes []uint32) {
	if r.proving.awaitsProof() {
		for _, node := range r.proving.describeWait().Unproved {
			nodes = append(nodes, uint32(node))
		}
	}
	return nodes
}

// AwaitingProof lists the ranges that wait for proof. The result must not be changed.
func (s *Set) AwaitingProof() []stats.Waiting {
	return s.waitList.refresh(s.rows.With(rows.Unsettled), s.Loop.Now.Mono)
}
