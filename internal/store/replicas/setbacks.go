package replicas

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

// Replicas give an election or a move the time that it could need. These are the signs that one has failed before that.

// abortsMoveAt returns when a leader that is Moving takes the lease back.
func (r *Leadership) abortsMoveAt() clock.Mono {
	s := r.set
	if !s.Peers.Reaches(r.Member(r.handover.sentTo).Node) {
		return 0
	}
	// A target that is only slow would still campaign, and depose the holder that had taken the lease back.
	return r.moveDeadline.Add(keeper.StormTime(r.State.Desc, s.Peers.Node(s.Loop.Node).Work) / 2)
}

// forgetCandidate ends a follower's wait for the last candidate, if that is on a node which has fallen silent.
// Otherwise each lease that had lately moved there would fail over half a second after the rest.
func (r *Election) forgetCandidate(node ranges.NodeID) {
	if r.campaigns == 0 && r.Member(r.candidate).Node == node && !r.set.Peers.Reaches(node) {
		r.backoffUntil, r.heldBackAt = 0, 0
	}
}

// indispensable reports whether no other replica can be elected without this one's vote, as after a region's loss.
func (r *Election) indispensable() bool {
	return !r.State.Desc.Majority(func(member ranges.Replica) bool { return member.ID != r.Self && r.set.Peers.Hears(member) })
}
