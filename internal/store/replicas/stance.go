package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/rows"
)

// A review of one replica is the keeper's last resort. Each leaves the replica in a stance, in which the
// usual next decisions need none. Poke ends any stance, and audit.go compares them all with keeper.Decide.

func (r *keeping) stance() rows.Stance { return r.set.rows.Stance(r.row) }

// Poke has the keeper review the replica in this turn, or as soon as those before it allow.
func (r *Replica) Poke() { r.set.rows.Hasten(r.keeping.row, rows.Unsettled, r.set.Loop.Now.Mono) }

// remind is Poke for a leader, after a change that is in its node or its peers and not in its range.
func (r *keeping) remind() { r.set.rows.Hasten(r.row, r.stance(), r.set.Loop.Now.Mono) }

// regroup follows a change in the range's members, or in where its lease belongs.
func (r *keeping) regroup() {
	r.set.rows.Regroup(r.row, r.State.Desc, r.set.placement.Preferred(r.State.Desc))
	r.Poke()
}

// preferred lists the regions where the lease belongs, as far as they rank the range's members.
func (r *keeping) preferred() []string {
	if r.Closed {
		return nil
	}
	return r.set.rows.Cohort(r.row).Preferred
}

// enlist follows a change in the replica's leader, or in the keeper's reason.
func (r *keeping) enlist() {
	leader := rows.NoLeader
	if r.leadership != nil || r.reason == keeper.Following {
		leader = ranges.NodeID(r.Shared.Leader.Load())
	}
	r.set.rows.SetLeader(r.row, leader)
}

// stanceAfter returns the one that a review leaves the replica in.
func (r *keeping) stanceAfter(d keeper.Decision, facts *keeper.Range) rows.Stance {
	switch user := !facts.Desc.System(); {
	case r.Holding() && user && !facts.Damaged && len(facts.Doubts) == 0 && !r.proving.lacksNames():
		return rows.Holding
	case d.Reason == keeper.Following:
		return r.followersStance()
	case d.Reason == keeper.NoMajority && d.Fetch && user && r.bystander() && !r.awaitsCampaign() && r.fetching.levelWithAllHeard():
		return rows.Stranded
	default:
		return rows.Unsettled
	}
}

// followersStance is for one whose leader is healthy. A leader that the descriptor does not list
// yet is forgotten as soon as another stranger writes, with no event.
func (r *keeping) followersStance() rows.Stance {
	if _, listed := r.State.Desc.Replica(r.Group.Standing().Leader); listed && r.bystander() && !r.proving.mayAwaitProof() {
		return rows.Following
	}
	return rows.Unsettled
}

// decideWithCohort reports false if the replica needs a review of its own.
func (r *keeping) decideWithCohort() (decided, bool) {
	s, t, now := r.set, r.leadership, r.set.Loop.Now.Mono
	if r.stance() != rows.Holding || s.Peers.Self.SlowDisks || t.extendedAt < s.Peers.Self.SteppedAt || r.leadership.needsNewStreak() {
		return decided{}, false
	}
	held := keeper.Held{
		RenewAt: t.renewAt, Lapses: t.serveUntil.Mono.Add(lease.Stasis), AcquiredAt: t.acquiredAt,
		Load: r.load(), Busy: t.ChangingRange, Detour: r.handover.detour,
	}
	d, ok := s.rows.Cohort(r.row).Verdict(s.schedule.pass, s.schedule.memo.nodes, now).For(&held, now)
	if ok && s.Loop.Audit {
		r.auditShared(d)
	}
	return decided{r.Replica, d, keeper.Urgency{Action: d.Action, Lapses: held.Lapses, Load: held.Load}, rows.Holding}, ok
}

// followExtension puts a follower's deadline off when it has applied an extension of the lease. Its memory
// is in the processor's cache now, and would not be for a review.
func (r *keeping) followExtension() {
	if r.stance() != rows.Following {
		return
	}
	r.rate() // A follower's meter is read nowhere else until its leader fails.
	until := keeper.FollowsUntil(r.State.Desc, r.promisedUntil())
	if r.set.rows.Postpone(r.row, until); r.set.Loop.Audit {
		r.auditPostponed(until)
	}
}

// followChange follows an acquisition or a release. To a follower those only move the time at which it would campaign.
func (r *keeping) followChange() {
	if r.reason != keeper.Following || !r.bystander() {
		r.Poke()
		return
	}
	if r.gap.watchGap(); r.State.Lease.Released {
		r.set.rows.Hasten(r.row, r.stance(), keeper.FollowsUntil(r.State.Desc, r.appliedUntil()))
	}
}

// levelled lists the voters whose logs were found level with a replica's, when that had the given end and commit index.
type levelled struct {
	end, committed replica.Position
	voters         []ranges.ReplicaID
}

// compareLogs is shown each message for a follower that has no healthy leader.
func (r *fetching) compareLogs(m *consensus.Message) {
	level := r.Group.Level(m)
	voters := slices.DeleteFunc(r.levelVoters(), func(id ranges.ReplicaID) bool { return id == m.From })
	if level {
		r.levelled = &levelled{r.Group.End(), r.Group.Committed(), append(voters, m.From)}
		return
	}
	if r.levelled != nil {
		r.levelled.voters = voters
	}
	r.keeping.unstrand()
}

func (r *fetching) levelVoters() []ranges.ReplicaID {
	if l := r.levelled; l != nil && l.end == r.Group.End() && l.committed == r.Group.Committed() {
		return l.voters
	}
	return nil
}

// levelWithAllHeard reports whether another round of fetches could change nothing. Any voter whose
// log changes has a round of its own, which shows this replica that they are no longer level.
// Names that are not known to be committed need the acknowledgements that supplies bring.
func (r *fetching) levelWithAllHeard() bool {
	level := r.levelVoters()
	return len(r.proving.loggedNames()) == 0 && !slices.ContainsFunc(r.State.Desc.Replicas, func(member ranges.Replica) bool {
		return member.Votes() && member.ID != r.Self && r.set.Peers.Hears(member) && !slices.Contains(level, member.ID)
	})
}

// forgetLevels follows a change in a link to one of the range's members.
func (r *fetching) forgetLevels() {
	r.levelled = nil
	r.keeping.unstrand()
}

func (r *keeping) unstrand() {
	if r.stance() == rows.Stranded {
		r.Poke()
	}
}

// lookAgain sets the replica's deadline, and leaves its stance.
func (r *keeping) lookAgain(at clock.Mono) { r.set.rows.Set(r.row, r.stance(), at) }
