package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// handover is a replica's part in the planned moves of its range's lease. It outlives
// a leadership, since a target that stands and loses ends that.
type handover struct {
	*Replica
	// declineAt is when a follower that has refused a move next tells its leader so. It is zero once it could take over.
	declineAt clock.Mono
	// No move starts before movesResumeAt, unless the last one's target, sentTo, has had the lease.
	sentTo        ranges.ReplicaID
	movesResumeAt clock.Mono
	heldVote      *heldVote
	transfer      transfer
	detour        keeper.Detour
}

// heldVote is the request for a vote from the target of a move, which the old holder has yet to answer.
//
// A neighbour's comes long before the acknowledgements of the writes that were in flight. If the
// holder left its term then, it would ignore those, and the writes' callers would wait two more
// round trips to hear from the new holder. The target needs a vote from another region anyway.
type heldVote struct {
	request consensus.Message
	until   clock.Mono
}

// holdsVote reports whether m has been put aside.
func (r *handover) holdsVote(m *consensus.Message) bool {
	if m.Kind != consensus.Vote || m.From != r.sentTo || r.heldVote != nil || !r.movingWithWrites() {
		return false
	}
	r.heldVote = &heldVote{*m, r.set.Loop.Now.Mono.Add(health.Tick)}
	r.Poke()
	return true
}

func (r *handover) movingWithWrites() bool {
	return r.leadership != nil && r.leadership.Phase == keeper.Moving && slices.ContainsFunc(r.proposals, func(p Proposal) bool { return p.write != nil })
}

// releaseVote answers a request that has been held for long enough.
func (r *handover) releaseVote() {
	if held := r.heldVote; held != nil && (!r.movingWithWrites() || r.set.Loop.Now.Mono >= held.until) {
		r.heldVote = nil
		r.step(&held.request)
	}
}
