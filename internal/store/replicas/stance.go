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

func (r *Replica) stance() rows.Stance { return r.Set.rows.Stance(r.Keeping.row) }

// Poke has the keeper review the replica in this turn, or as soon as those before it allow.
func (r *Replica) Poke() { r.Set.rows.Hasten(r.Keeping.row, rows.Unsettled, r.Set.Loop.Now.Mono) }

// remind is Poke for a leader, after a change that is in its node or its peers and not in its range.
func (r *Replica) remind() { r.Set.rows.Hasten(r.Keeping.row, r.stance(), r.Set.Loop.Now.Mono) }

// regroup follows a change in the range's members, or in where its lease belongs.
func (r *Replica) regroup() {
	r.Set.rows.Regroup(r.Keeping.row, r.State.Desc, r.Set.placement.Preferred(r.State.Desc))
	r.Poke()
}

// preferred lists the regions where the lease belongs, as far as they rank the range's members.
func (r *Replica) preferred() []string {
	if r.Closed {
		return nil
	}
	return r.Set.rows.Cohort(r.Keeping.row).Preferred
}

// enlist follows a change in the replica's leader, or in the keeper's reason.
func (r *Replica) enlist() {
	leader := rows.NoLeader
	if r.LeaderState != nil || r.Keeping.Reason == keeper.Following {
		leader = ranges.NodeID(r.Shared.Leader.Load())
	}
	r.Set.rows.SetLeader(r.Keeping.row, leader)
}

// stanceAfter returns the one that a review leaves the replica in.
func (r *Replica) stanceAfter(d keeper.Decision, facts *keeper.Range) rows.Stance {
	switch user := !facts.Desc.System(); {
	case r.Holding() && user && !facts.Damaged && len(facts.Doubts) == 0 && !r.lacksNames():
		return rows.Holding
	case d.Reason == keeper.Following:
		return r.followersStance()
	case d.Reason == keeper.NoMajority && d.Fetch && user && r.bystander() && !r.Keeping.awaitsCampaign() && r.levelWithAllHeard():
		return rows.Stranded
	default:
		return rows.Unsettled
	}
}

// followersStance is for one whose leader is healthy. A leader that the descriptor does not list
// yet is forgotten as soon as another stranger writes, with no event.
func (r *Replica) followersStance() rows.Stance {
	if _, listed := r.State.Desc.Replica(r.Group.Standing().Leader); listed && r.bystander() && !r.mayAwaitProof() {
		return rows.Following
	}
	return rows.Unsettled
}

// decideWithCohort reports false if the replica needs a review of its own.
func (r *Replica) decideWithCohort() (decided, bool) {
	s, t, now := r.Set, r.LeaderState, r.Set.Loop.Now.Mono
	if r.stance() != rows.Holding || s.Peers.Self.SlowDisks || t.extendedAt < s.Peers.Self.SteppedAt || r.needsNewStreak() {
		return decided{}, false
	}
	held := keeper.Held{
		RenewAt: t.renewAt, Lapses: t.serveUntil.Mono.Add(lease.Stasis), AcquiredAt: t.acquiredAt,
		Load: r.load(), Busy: t.ChangingRange, Detour: r.detour,
	}
	d, ok := s.rows.Cohort(r.Keeping.row).Verdict(s.schedule.pass, s.schedule.memo.nodes, now).For(&held, now)
	if ok && s.Loop.Audit {
		r.auditShared(d)
	}
	return decided{r, d, keeper.Urgency{Action: d.Action, Lapses: held.Lapses, Load: held.Load}, rows.Holding}, ok
}

// followExtension puts a follower's deadline off when it has applied an extension of the lease. Its memory
// is in the processor's cache now, and would not be for a review.
func (r *Replica) followExtension() {
	if r.stance() != rows.Following {
		return
	}
	r.rate() // A follower's meter is read nowhere else until its leader fails.
	until := keeper.FollowsUntil(r.State.Desc, r.promisedUntil())
	if r.Set.rows.Postpone(r.Keeping.row, until); r.Set.Loop.Audit {
		r.auditPostponed(until)
	}
}

// levelled lists the voters whose logs were found level with a replica's, when that had the given end and commit index.
type levelled struct {
	end, committed replica.Position
	voters         []ranges.ReplicaID
}

// compareLogs is shown each message for a follower that has no healthy leader.
func (r *Replica) compareLogs(m *consensus.Message) {
	level := r.Group.Level(m)
	voters := slices.DeleteFunc(r.levelVoters(), func(id ranges.ReplicaID) bool { return id == m.From })
	if level {
		r.Keeping.levelled = &levelled{r.Group.End(), r.Group.Committed(), append(voters, m.From)}
		return
	}
	if r.Keeping.levelled != nil {
		r.Keeping.levelled.voters = voters
	}
	r.unstrand()
}

func (r *Replica) levelVoters() []ranges.ReplicaID {
	if l := r.Keeping.levelled; l != nil && l.end == r.Group.End() && l.committed == r.Group.Committed() {
		return l.voters
	}
	return nil
}

// levelWithAllHeard reports whether another round of fetches could change nothing. Any voter whose
// log changes has a round of its own, which shows this replica that they are no longer level.
// Names that are not known to be committed need the acknowledgements that supplies bring.
func (r *Replica) levelWithAllHeard() bool {
	level := r.levelVoters()
	return len(r.loggedNames()) == 0 && !slices.ContainsFunc(r.State.Desc.Replicas, func(member ranges.Replica) bool {
		return member.Votes() && member.ID != r.Self && r.Set.Peers.Hears(member) && !slices.Contains(level, member.ID)
	})
}

// forgetLevels follows a change in a link to one of the range's members.
func (r *Replica) forgetLevels() {
	r.Keeping.levelled = nil
	r.unstrand()
}

func (r *Replica) unstrand() {
	if r.stance() == rows.Stranded {
		r.Poke()
	}
}

// lookAgain sets the replica's deadline, and leaves its stance.
func (r *Replica) lookAgain(at clock.Mono) { r.Set.rows.Set(r.Keeping.row, r.stance(), at) }
