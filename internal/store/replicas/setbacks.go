package replicas

import (
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// Replicas give an election or a move the time that it could need. These are the signs that one has failed before that.

// abortsMoveAt returns when a leader that is Moving takes the lease back.
func (r *Leadership) abortsMoveAt() clock.Mono {
	s := r.set
	if target := r.handover.sentTo; !s.Peers.Reaches(r.Member(target).Node) || r.declinedUntil[target] > s.Loop.Now.Mono {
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

// outvoted reports whether the replica's first campaign cannot win, and the given voter is among those that have refused it.
func (r *Election) outvoted(by ranges.ReplicaID) bool {
	return r.campaigns == 1 && r.Group.Standing() == consensus.Standing{Term: r.takeover.standsIn} && r.Group.VotedAgainst(by) &&
		!r.State.Desc.Majority(func(member ranges.Replica) bool { return !r.Group.VotedAgainst(member.ID) && r.set.Peers.Hears(member) })
}

// standAgain follows the arrival of the entries for want of which the replica was outvoted. The voters have
// left the last leader's term already, so a pre-vote would protect nobody.
func (r *Election) standAgain() {
	if !r.Closed && r.campaigns == 1 && r.Group.Standing() == (consensus.Standing{Term: r.takeover.standsIn}) {
		r.campaign(true)
	}
}
