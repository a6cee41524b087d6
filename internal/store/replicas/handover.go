package replicas

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// A move is an election, and takes two round trips. The holder takes no writes meanwhile, but as a rule it goes on
// answering reads: it keeps its support, since nobody asks the voters about it, and the target's fence lets nothing
// commit. The target pings it once it needs nobody else. It then stops, and its answer from the new term is its word.

// handover is a replica's part in the planned moves of its range's lease. It outlives
// a leadership, since a target that stands and loses ends that.
type handover struct {
	*Replica
	// declineAt is when a follower that has refused a move next tells its leader so. It is zero once it could take over.
	declineAt clock.Mono
	// No move starts before movesResumeAt, unless the last one's target, sentTo, has had the lease.
	sentTo        ranges.ReplicaID
	movesResumeAt clock.Mono
	// held is nil unless the holder is putting off its target's term, which it does for up to keepsTermFor.
	held         *heldTerm
	keepsTermFor time.Duration
	// invitedTo is the term for which a holder last told this replica to stand.
	invitedTo uint64
	transfer  transfer
	detour    keeper.Detour
}

// heldTerm is the target's election, of which the holder has yet to take notice.
//
// Even one that has stopped serving has a reason to wait. A neighbour's request for a vote comes long before the
// acknowledgements of the writes that were in flight. If the holder left its term then, it would ignore those, and the writes'
// callers would wait two more round trips to hear from the new holder. The target needs a vote from another region anyway.
type heldTerm struct {
	messages []consensus.Message
	until    clock.Mono
}

// mayServeOn is false for a holder whose word may come later than a commit would, since the writes wait for it.
func (r *Leadership) mayServeOn(target ranges.Replica) bool {
	s := r.set
	me := &s.Peers.Self
	prompt := !me.Slow() && !me.Lag.Starved && !me.Clogging.Degraded(s.Loop.Now.Mono)
	near := s.Peers.Link(target.Node).Distance() <= r.Followers.quorum.trip+peer.Soon
	return prompt && near && r.dispensable() && r.Serving() && !r.ChangingRange && s.Loop.Version.Allows(version.FencedCommits)
}

// dispensable reports whether an election should be as quick without this replica's vote. That takes all the other voters.
func (r *Leadership) dispensable() bool {
	desc := r.State.Desc
	return len(r.Doubts()) == 0 && desc.Majority(func(member ranges.Replica) bool { return member.ID != r.Self }) &&
		!slices.ContainsFunc(desc.Replicas, func(member ranges.Replica) bool {
			l := r.set.Peers.Link(member.Node)
			return member.Votes() && l != nil && (!r.set.Peers.Hears(member) || l.Promptness().Slow)
		})
}

// servingOn reports whether the replica is handing over, and still answers reads.
func (r *Replica) servingOn() bool {
	return r.leadership != nil && r.leadership.Phase == keeper.Moving && r.leadership.servesOn
}

// keepsTerm reports whether m, which would depose a holder that is handing over, has been put aside.
func (r *handover) keepsTerm(m *consensus.Message) bool {
	if m.Term <= r.Group.Standing().Term || !r.gainsByItsTerm() {
		return false
	}
	switch fromTarget := m.From == r.sentTo; {
	case m.Kind == consensus.Ping && fromTarget:
		r.takeHeld() // It has called for the word.
		return false
	case m.Kind == consensus.Vote && fromTarget:
	case r.servingOn() && (m.Kind == consensus.Append && fromTarget || m.Kind == consensus.AppendReply):
	default:
		return false
	}
	if r.held == nil {
		r.held = &heldTerm{until: r.set.Loop.Now.Mono.Add(r.keepsTermFor)}
		r.Poke()
	}
	r.held.messages = append(r.held.messages, m.Clone())
	return true
}

func (r *handover) gainsByItsTerm() bool {
	return r.servingOn() ||
		r.leadership != nil && r.leadership.Phase == keeper.Moving && slices.ContainsFunc(r.proposals, func(p Proposal) bool { return p.write != nil })
}

// releaseHeld lets the holder be deposed, once it has waited for long enough or has nothing to wait for.
func (r *handover) releaseHeld() {
	if held := r.held; held != nil && (!r.gainsByItsTerm() || r.set.Loop.Now.Mono >= held.until || r.servingOn() && !r.leadership.dispensable()) {
		r.takeHeld()
	}
}

func (r *handover) takeHeld() {
	if held := r.held; held != nil {
		r.held = nil
		for i := range held.messages {
			r.step(&held.messages[i])
		}
	}
}

// invited reports whether the replica stood for the present term because the holder told it to.
func (r *handover) invited() bool { return r.invitedTo != 0 && r.invitedTo == r.Group.Standing().Term }

// awaitsWord reports whether the leader is fenced, and expects the last holder to say soon that it has stopped.
func (r *Leadership) awaitsWord() bool {
	s := r.set
	return r.Group.Fenced() && r.handover.invited() && s.Loop.Now.Mono.Sub(r.election.since) < keeper.SplitVoteTime && s.Peers.Reaches(r.takeover.Subject().Node)
}

// callForWord tells the holder that invited a fenced leader to stop, so that its word and its acknowledgement are the last
// that the commit needs. From another region they take as long as anybody's.
func (r *Leadership) callForWord() {
	holder := r.Member(r.State.Lease.Holder.Replica)
	if r.pingedAt == 0 && r.handover.invited() && !r.takeover.yielded && (holder.Region != r.Member(r.Self).Region || r.Group.AwaitsOnly(holder.ID)) {
		r.pingedAt = r.set.Loop.Now.Mono
		r.Group.Ping(holder.ID)
	}
}
