package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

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
func (r *Replica) holdsVote(m *consensus.Message) bool {
	k := &r.Keeping
	if m.Kind != consensus.Vote || m.From != k.sentTo || k.heldVote != nil || !r.movingWithWrites() {
		return false
	}
	k.heldVote = &heldVote{*m, r.Set.Loop.Now.Mono.Add(health.Tick)}
	r.Poke()
	return true
}

func (r *Replica) movingWithWrites() bool {
	return r.LeaderState != nil && r.LeaderState.Phase == keeper.Moving && slices.ContainsFunc(r.proposals, func(p Proposal) bool { return p.write != nil })
}

// releaseVote answers a request that has been held for long enough.
func (r *Replica) releaseVote() {
	if held := r.Keeping.heldVote; held != nil && (!r.movingWithWrites() || r.Set.Loop.Now.Mono >= held.until) {
		r.Keeping.heldVote = nil
		r.step(&held.request)
	}
}
