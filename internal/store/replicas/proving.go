package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// proving is one replica's part in package proof's rules, beyond the roll in its state.
type proving struct {
	*Replica
	// pending has the names in a leader's log that it has not applied, in order. A replica that
	// knows no leader has them as of its last campaign, and any other has none.
	pending []proof.Name
	// overrideTerm is the term that the replica last stood for without hearing a quorum. In that term it
	// counts the voters whose disks an operator has confirmed, until it has named them.
	overrideTerm uint64
	// awaitsEpoch means that it has won that term, and may not acquire the lease until a new recovery epoch has begun.
	awaitsEpoch bool
	// inheritedEpoch and beforeOverride are what pendingOverride returned when the replica began to lead.
	inheritedEpoch uint64
	beforeOverride replica.Position
	// replied lists the voters that have answered a pre-vote or taken a snapshot, since a campaign first failed.
	replied []ranges.ReplicaID
}

// fruitlessCampaigns take about three seconds, which is enough to send most absent voters a snapshot.
const fruitlessCampaigns = 4

// noteReply follows an answer to a pre-vote.
func (r *proving) noteReply(from ranges.ReplicaID) {
	if r.election.campaigns > 1 && !slices.Contains(r.replied, from) {
		r.replied = append(r.replied, from)
	}
}

// VoterFilled follows the landing of a snapshot that a candidate sent for the sake of a vote. The candidate
// campaigns again at once. That only repeats a campaign which the voter could not answer, so it does not
// lengthen the backoff, and the voter no longer counts as ignoring the candidate.
func (r *Election) VoterFilled(voter ranges.ReplicaID) {
	r.proving.noteReply(voter)
	r.campaignAgain()
}

// campaignAgain follows the removal of what made the last campaign fail.
func (r *Election) campaignAgain() {
	if r.campaigns > 1 {
		r.campaigns--
	}
	r.backoffUntil = 0
	r.Poke()
}

// mayVote reports whether a member's vote can be expected, and would be of use. A straggler's would elect a leader to no purpose.
func (r *proving) mayVote(member ranges.Replica) bool {
	return r.answers(member) && !slices.Contains(r.stragglers(), member.ID)
}

// answers reports whether a member can be expected to take part in an election. A node that is heard
// may have no replica to vote with, and no room for one. A copy takes no part until its peers have found it current.
func (r *proving) answers(member ranges.Replica) bool {
	if l := r.set.Peers.Link(member.Node); l != nil && l.Latest.Flags&health.Unproved != 0 {
		return false
	}
	ignoresUs := r.election.campaigns >= fruitlessCampaigns && member.ID != r.Self && !r.Group.Gone(member.ID) && !slices.Contains(r.replied, member.ID)
	return r.set.Peers.Hears(member) && !ignoresUs
}

// Claim implements consensus.Owner.
func (r *Replica) Claim() proof.Claim { return r.set.Peers.Claims.Own }

// Weigh implements consensus.Owner.
func (r *Replica) Weigh(id ranges.ReplicaID, claim proof.Claim) proof.Weight {
	pending := r.proving.pending
	if r.leadership == nil {
		pending = r.proving.loggedNames()
	}
	claim.Trusted = claim.Trusted || claim.Confirmed && r.proving.overriding()
	return r.State.Roll.Weigh(id, claim, pending)
}

// overriding includes the term before overrideTerm, in which the replica asks for pre-votes.
func (r *proving) overriding() bool {
	term, override := r.Group.Standing().Term, r.overrideTerm
	return term == override || term+1 == override && r.leadership == nil
}

// loggedNames returns those in the entries that have not been applied.
func (r *proving) loggedNames() (names []proof.Name) {
	r.Group.Unapplied(func(e consensus.Entry) bool {
		if replica.KindOf(e.Data) == replica.Prove {
			c, _ := replica.DecodeCommand(e.Data) // Apply panics on an entry that cannot be decoded.
			names = append(names, c.Names...)
		}
		return true
	})
	return names
}

// Doubts returns the voters that a leader does not count as proved. For a follower it only
// forecasts an election, in which a confirmed disk would count if it had to.
func (r *Replica) Doubts() proof.Doubts {
	return r.proving.doubtsIf(r.leadership == nil || r.proving.overriding())
}

func (r *proving) doubtsIf(confirmsCount bool) (doubts proof.Doubts) {
	for _, member := range r.State.Desc.Replicas {
		claim := r.set.Peers.ClaimOf(member.Node)
		claim.Trusted = claim.Confirmed && confirmsCount || r.Group.Gone(member.ID)
		if w := r.State.Roll.Weigh(member.ID, claim, r.pending); w != proof.Proved && member.Votes() {
			doubts = append(doubts, proof.Doubt{Replica: member.ID, Weight: w})
		}
	}
	return doubts
}

// proved reports whether a member counts by itself, with no operator's word.
func (r *proving) proved(member ranges.Replica) bool {
	return r.State.Roll.Weigh(member.ID, r.set.Peers.ClaimOf(member.Node), r.pending) == proof.Proved
}

// ProvedCurrent reports whether this replica is known to remember all that it has acknowledged.
func (r *Replica) ProvedCurrent() bool {
	return r.State.Roll.Weigh(r.Self, r.Claim(), nil) == proof.Proved
}

// enrolled reports whether a member is proved and waits for no name. Only then may the range
// come to depend on it.
func (r *proving) enrolled(member ranges.Replica) bool {
	return r.proved(member) && !r.State.Roll.Lacks(member, r.set.Peers.ClaimOf(member.Node).Incarnation, nil)
}

// considerOverride runs before each campaign. An operator's word counts only as a last resort,
// since the range must then start a new recovery epoch.
func (r *proving) considerOverride() {
	r.pending, r.overrideTerm = r.loggedNames(), 0
	// A sealed range can start no epoch, so nothing would save the writes of a silent voter that had overwritten the seal.
	if r.needsOverride() && !r.Outlook().Final.Desc.Sealed {
		r.overrideTerm = r.Group.Standing().Term + 1
	}
}

// needsOverride reports whether the range has a quorum only if confirmed disks count.
func (r *proving) needsOverride() bool {
	needsWord := func(votes func(ranges.Replica) bool) bool {
		return !r.doubtsIf(false).Quorum(r.State.Desc, votes) && r.Doubts().Quorum(r.State.Desc, votes)
	}
	// A straggler may have recovered, which only a new leader can find out.
	return len(r.doubtsIf(false)) > 0 && (needsWord(r.mayVote) || needsWord(r.answers))
}

// SealInDoubt reports whether only a silent voter or a recovery can settle a seal in the log. One that has applied needs no leader.
func (r *Replica) SealInDoubt() bool {
	return !r.State.Desc.Sealed && r.Group.Standing().Leader == 0 && r.proving.needsOverride() && r.Outlook().Final.Desc.Sealed
}

// restartProving follows a change of term or leader.
func (r *proving) restartProving() {
	switch {
	case r.Group.Leading():
		*r = proving{Replica: r.Replica, pending: r.loggedNames(), overrideTerm: r.overrideTerm}
		r.inheritedEpoch, r.beforeOverride = r.pendingOverride()
		if r.overriding() {
			r.leadership.fenceOverride()
		}
	case r.Group.Standing().Leader != 0:
		*r = proving{Replica: r.Replica}
	}
}

// fenceOverride starts a recovery epoch, in case the operator was wrong and a silent voter has later writes.
// The confirmed voters are named only after that, so no successor can count them without the epoch.
func (r *Leadership) fenceOverride() {
	r.set.Loop.Counters.Overrides++
	r.proving.awaitsEpoch = true
	// After an error the leader never acquires, and is soon replaced.
	r.ProposeEpoch(false, func(err error) {
		if err == nil && r.leadership == r {
			r.proving.awaitsEpoch = false
			r.Poke()
		}
	})
}

// missingNames returns those that a leader should log. It leaves out a node that is silent, whose claim
// may be out of date, and a copy that takes no part yet, whose original may still be running.
func (r *proving) missingNames() (names []proof.Name) {
	s := r.set
	for _, member := range r.State.Desc.Replicas {
		i := s.Peers.ClaimOf(member.Node).Incarnation
		if !r.State.Roll.Lacks(member, i, r.pending) {
			continue
		}
		if l := s.Peers.Link(member.Node); l == nil || l.Condition() != health.Silent && l.Latest.Flags&health.Unproved == 0 {
			names = append(names, proof.Name{Replica: member.ID, Incarnation: i})
		}
	}
	return names
}

// lacksNames reports whether missingNames would return any, if every member's node were heard.
func (r *proving) lacksNames() bool {
	return slices.ContainsFunc(r.State.Desc.Replicas, func(member ranges.Replica) bool {
		return r.State.Roll.Lacks(member, r.set.Peers.ClaimOf(member.Node).Incarnation, r.pending)
	})
}

// proposeNames logs c, which renews the lease or does nothing, with the given names.
func (r *Leadership) proposeNames(c *replica.Command, names []proof.Name, priority consensus.Priority) {
	c.Kind, c.Names, c.SavedFirst = replica.Prove, names, true
	r.Propose(c, priority, Proposal{})
	r.Group.SaveLastFirst()
	// A follower counts the named replicas only once it knows of the commit, and may have to stand at any time.
	r.Group.AnnounceLast()
	r.proving.pending = append(r.proving.pending, names...)
	r.recount()
}

// applyNames follows an entry that has changed the roll.
func (r *proving) applyNames(e *consensus.Entry, names []proof.Name) {
	r.pending = r.pending[min(len(names), len(r.pending)):]
	if e.Term == r.overrideTerm {
		r.overrideTerm = 0
	}
	// A process that restarts applies only what it knows to be committed.
	r.Group.SaveCommit()
	r.reweigh()
}

// reweigh follows a change in the roll, or in a member's claim.
func (r *proving) reweigh() {
	r.Group.Reweigh()
	r.recount()
	r.Poke()
}
