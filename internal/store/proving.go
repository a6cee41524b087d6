package store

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
	// replied lists the voters that have answered a pre-vote, since a campaign first failed.
	replied []ranges.ReplicaID
}

// fruitlessCampaigns take about three seconds, which is enough to send most absent voters a snapshot.
const fruitlessCampaigns = 4

// noteReply follows an answer to a pre-vote.
func (r *localReplica) noteReply(from ranges.ReplicaID) {
	if r.keeping.campaigns > 1 && !slices.Contains(r.proving.replied, from) {
		r.proving.replied = append(r.proving.replied, from)
	}
}

// mayVote reports whether a member can be expected to take part in an election. A node that is heard
// may have no replica to vote with, and no room for one. A straggler's vote would elect a leader to no purpose.
func (r *localReplica) mayVote(member ranges.Replica) bool {
	ignoresUs := r.keeping.campaigns >= fruitlessCampaigns && member.ID != r.self && !slices.Contains(r.proving.replied, member.ID)
	return r.store.hears(member) && !ignoresUs && !slices.Contains(r.stragglers(), member.ID)
}

// Claim implements consensus.Owner.
func (r *localReplica) Claim() proof.Claim { return r.store.claims.own }

// Weigh implements consensus.Owner.
func (r *localReplica) Weigh(id ranges.ReplicaID, claim proof.Claim) proof.Weight {
	pending := r.proving.pending
	if r.tenure == nil {
		pending = r.loggedNames()
	}
	claim.Trusted = claim.Trusted || claim.Confirmed && r.overriding()
	return r.state.Roll.Weigh(id, claim, pending)
}

// overriding includes the term before overrideTerm, in which the replica asks for pre-votes.
func (r *localReplica) overriding() bool {
	term, override := r.group.Standing().Term, r.proving.overrideTerm
	return term == override || term+1 == override && r.tenure == nil
}

// loggedNames returns those in the entries that have not been applied.
func (r *localReplica) loggedNames() (names []proof.Name) {
	r.group.Unapplied(func(e consensus.Entry) bool {
		c, _ := replica.DecodeCommand(e.Data) // Apply panics on an entry that cannot be decoded.
		names = append(names, c.Names...)
		return true
	})
	return names
}

// doubts returns the voters that a leader does not count as proved. For a follower it only
// forecasts an election, in which a confirmed disk would count if it had to.
func (r *localReplica) doubts() proof.Doubts {
	return r.doubtsIf(r.tenure == nil && r.store.claims.naming || r.overriding())
}

func (r *localReplica) doubtsIf(confirmsCount bool) (doubts proof.Doubts) {
	for _, member := range r.state.Desc.Replicas {
		claim := r.store.claimOf(member.Node)
		claim.Trusted = claim.Trusted || claim.Confirmed && confirmsCount || r.group.Gone(member.ID)
		if w := r.state.Roll.Weigh(member.ID, claim, r.proving.pending); w != proof.Proved && member.Votes() {
			doubts = append(doubts, proof.Doubt{Replica: member.ID, Weight: w})
		}
	}
	return doubts
}

// proved reports whether a member counts by itself, with no operator's word.
func (r *localReplica) proved(member ranges.Replica) bool {
	return r.state.Roll.Weigh(member.ID, r.store.claimOf(member.Node), r.proving.pending) == proof.Proved
}

// enrolled reports whether a member is proved and waits for no name. Only then may the range
// come to depend on it.
func (r *localReplica) enrolled(member ranges.Replica) bool {
	claims := &r.store.claims
	return r.proved(member) && (!claims.naming || !r.state.Roll.Lacks(member.ID, r.store.claimOf(member.Node).Incarnation, nil))
}

// considerOverride runs before each campaign. An operator's word counts only as a last resort,
// since the range must then start a new recovery epoch.
func (r *localReplica) considerOverride() {
	r.proving.pending, r.proving.overrideTerm = r.loggedNames(), 0
	if desc := r.state.Desc; !r.doubtsIf(false).Quorum(desc, r.mayVote) && r.doubts().Quorum(desc, r.mayVote) {
		r.proving.overrideTerm = r.group.Standing().Term + 1
	}
}

// restartProving follows a change of term or leader.
func (r *localReplica) restartProving() {
	switch {
	case r.group.Leading():
		r.proving = proving{pending: r.loggedNames(), overrideTerm: r.proving.overrideTerm}
		r.proving.inheritedEpoch, r.proving.beforeOverride = r.pendingOverride()
		if r.overriding() {
			r.fenceOverride()
		}
	case r.group.Standing().Leader != 0:
		r.proving = proving{}
	}
}

// fenceOverride starts a recovery epoch, in case the operator was wrong and a silent voter has later writes.
// The confirmed voters are named only after that, so no successor can count them without the epoch.
func (r *localReplica) fenceOverride() {
	r.store.counters.Overrides++
	r.proving.awaitsEpoch = true
	t := r.tenure
	// After an error the leader never acquires, and is soon replaced.
	r.proposeEpoch(false, func(err error) {
		if err == nil && r.tenure == t {
			r.proving.awaitsEpoch = false
			r.poke()
		}
	})
}

// missingNames returns those that a leader should log. It leaves out a node that is silent, whose claim
// may be out of date, and a copy that takes no part yet, whose original may still be running.
func (r *localReplica) missingNames() (names []proof.Name) {
	s := r.store
	if !s.claims.naming {
		return nil
	}
	for _, member := range r.state.Desc.Replicas {
		i := s.claimOf(member.Node).Incarnation
		if !r.state.Roll.Lacks(member.ID, i, r.proving.pending) {
			continue
		}
		if l := s.links.find(member.Node); l == nil || l.Condition() != health.Silent && l.Latest.Flags&health.Unproved == 0 {
			names = append(names, proof.Name{Replica: member.ID, Incarnation: i})
		}
	}
	return names
}

// proposeNames logs c, which renews the lease or does nothing, with the given names.
func (r *localReplica) proposeNames(c *replica.Command, names []proof.Name, haste consensus.Haste) {
	c.Kind, c.Names = replica.Prove, names
	r.propose(c, haste, proposal{})
	// A follower counts the named replicas only once it knows of the commit, and may have to stand at any time.
	r.group.AnnounceLast()
	r.proving.pending = append(r.proving.pending, names...)
	r.recount()
}

// applyNames follows an entry that has changed the roll.
func (r *localReplica) applyNames(e *consensus.Entry, names []proof.Name) {
	r.proving.pending = r.proving.pending[min(len(names), len(r.proving.pending)):]
	if e.Term == r.proving.overrideTerm {
		r.proving.overrideTerm = 0
	}
	// A process that restarts applies only what it knows to be committed.
	r.group.SaveCommit()
	r.reweigh()
}

// reweigh follows a change in the roll, or in a member's claim.
func (r *localReplica) reweigh() {
	r.group.Reweigh()
	r.recount()
	r.poke()
}
