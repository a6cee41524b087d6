package store

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// reviewPasses bounds how often one turn goes back for what it has just caused.
const reviewPasses = 4

// schedule is the keeper's working state.
type schedule struct {
	agenda keeper.Agenda[*localReplica]
	budget keeper.Budget
	nodes  keeper.Nodes
	// givenLoad has left this node too recently for its own load to show.
	givenLoad int

	// These are reused.
	facts keeper.Range
	due   []decided
}

type decided struct {
	replica  *localReplica
	decision keeper.Decision
	urgency  keeper.Urgency
}

// keeping is what the keeper remembers about a replica from one look to the next.
type keeping struct {
	slot   keeper.Slot
	reason keeper.Reason
	// campaigns counts those since a leader was last known, and restraint is the
	// earliest time for the next.
	campaigns int
	restraint clock.Mono
	// heldBackAt is when it last learned of an election that is under way, or zero.
	heldBackAt clock.Mono
	// reclaiming puts it first in the order of candidates, until a leader is known.
	reclaiming bool
	// No move starts before movesResumeAt, unless the last one's target, sentTo, has had the
	// lease. It outlives the tenure, since a target that stands and loses ends that.
	sentTo        ranges.ReplicaID
	movesResumeAt clock.Mono
	// queued means that it is in elections.queue.
	queued bool
	load   meter
	// pieceAt is when a piece of a large message last left this leader, or came from it.
	pieceAt clock.Mono
}

// Slot implements keeper.Scheduled.
func (r *localReplica) Slot() *keeper.Slot { return &r.keeping.slot }

// poke has the keeper look at the replica in this turn.
func (r *localReplica) poke() {
	if !r.closed {
		r.store.schedule.agenda.Set(r, r.store.now.Mono)
	}
}

func (s *Store) pokeAll() {
	for _, e := range s.index.current {
		e.replica.poke()
	}
}

// SetPlacement says where leases belong from now on.
func (s *Store) SetPlacement(table *placement.Table) {
	s.board.placement.Store(table)
	s.inbox.post(func() {
		if s.placement != table {
			s.placement = table
			s.pokeAll()
		}
	}, nil)
}

// review carries out the keeper's decisions for every replica that is due.
func (s *Store) review() {
	plan, now := &s.schedule, s.now.Mono
	plan.budget.Elections = s.elections.release()
	for pass := 0; ; pass++ {
		s.host.Process()
		if plan.agenda.Next() > now || pass == reviewPasses {
			return
		}
		for plan.agenda.Next() <= now {
			r := plan.agenda.Take()
			facts := r.facts()
			d := keeper.Decide(facts, plan.nodes, now)
			urgency := keeper.Urgency{System: facts.Desc.System(), Action: d.Action, Rank: d.Rank, Load: facts.Load}
			if d.Action == keeper.Renew {
				urgency.Lapses = facts.Lapses
			}
			plan.due = append(plan.due, decided{r, d, urgency})
		}
		slices.SortStableFunc(plan.due, func(a, b decided) int { return a.urgency.Compare(b.urgency) })
		for _, next := range plan.due {
			next.replica.carryOut(next.decision)
		}
		clear(plan.due)
		plan.due = plan.due[:0]
	}
}

func (r *localReplica) carryOut(d keeper.Decision) {
	s, now := r.store, r.store.now.Mono
	if d.Action == keeper.Move {
		// The moves before it have changed the nodes' shares.
		d = keeper.Decide(r.facts(), s.schedule.nodes, now)
	}
	if !s.schedule.budget.Spend(d, r.state.Desc.System()) {
		d.Next = s.pulse.next
		if d.Action == keeper.Campaign {
			d.Next = clock.Never
			s.elections.wait(r)
		}
		d.Action = keeper.Wait
	}
	r.keeping.reason = d.Reason
	s.schedule.agenda.Set(r, min(d.Next, r.expireProposals(d.Reason)))

	switch d.Action {
	case keeper.Wait:
		s.counters.countRefusal(d.Reason)
	case keeper.Campaign:
		r.campaign(d.Rank)
	case keeper.Ask:
		r.ask()
	case keeper.Acquire:
		r.acquire()
	case keeper.Renew:
		r.renew(consensus.Lazy)
	case keeper.Revive:
		r.renew(consensus.Urgent)
	case keeper.Move:
		r.move(d.Target, d.Reason)
	case keeper.AbortMove:
		r.abortMove()
	case keeper.StepDown:
		r.resign()
	}
	r.watchGap()
	if len(r.parked) > 0 {
		r.unpark()
	}
}

// expireProposals lets go of callers whose proposals are stuck, and returns when
// it next might.
func (r *localReplica) expireProposals(reason keeper.Reason) clock.Mono {
	if reason == keeper.NoMajority || reason == keeper.DiskStalled {
		r.releaseWaiters()
	}
	if r.tenure != nil || len(r.proposals) == 0 && r.transfer.done == nil {
		return clock.Never
	}
	if deadline := r.since.Add(abandonAfter); r.store.now.Mono < deadline {
		return deadline
	}
	r.abandonProposals()
	return clock.Never
}

// facts returns what the keeper needs. It is good until the next call for any replica.
func (r *localReplica) facts() *keeper.Range {
	s, held := r.store, r.state.Lease
	r.keeping.load.read(r.door.requests.Load(), s.now.Mono)
	facts := &s.schedule.facts
	*facts = keeper.Range{
		Desc: r.state.Desc, Self: r.member(r.self), Preferred: s.placement.Preferred(r.state.Desc), Load: r.keeping.load.rate,
		Leader: r.leader(), Since: r.since, Heir: held.Target, Restraint: r.keeping.restraint, Damaged: r.damaged(),
		Doubts: r.doubts(), Pace: r.pace(), HeldBackAt: r.keeping.heldBackAt,
	}
	if r.keeping.reclaiming {
		facts.Heir = r.self
	}
	t := r.tenure
	if t == nil {
		facts.Promised, facts.Outdated = max(r.promised(), r.carriedUntil()), r.group.Outdated()
		return facts
	}
	facts.Tenure, facts.RenewAt, facts.DoubtedAt = t.phase, t.renewAt, r.takeover.doubtedAt
	facts.Waited = s.now.Mono.Sub(max(r.since, t.phaseSetAt))
	if t.phase == keeper.Elected {
		if _, plain := r.inherit(); plain {
			facts.Tenure = keeper.Vacant
		}
	}
	switch {
	case facts.Tenure == keeper.Vacant:
		facts.Free = r.free()
	case t.phase == keeper.Holding && t.extendedAt < s.self.steppedAt:
		facts.Unservable = true
	case t.phase == keeper.Holding && (r.uncounted() || len(r.missingNames()) > 0):
		facts.RenewAt, facts.Unservable = s.now.Mono, !t.vouchers.majority(r.state.Desc, s.now)
	}
	facts.Lapses, facts.AcquiredAt, facts.MoveDeadline = max(t.serveUntil.Mono.Add(lease.Stasis), r.carriedUntil()), t.acquiredAt, t.moveDeadline
	facts.Busy, facts.CaughtUp = t.changingRange, r.mayTakeOver
	return facts
}

// promised returns when the lease that a follower's log shows runs out. A follower
// hears of a renewal's commit only with the next entry, so it has to count one
// that it has not applied. Counting more would let a leader that cannot commit
// hold it off for ever.
func (r *localReplica) promised() clock.Mono {
	until := r.state.Lease.Lapses(r.leaseSeen)
	r.group.Unapplied(func(e consensus.Entry) bool {
		c, _ := replica.DecodeCommand(e.Data) // Apply panics on a bad one.
		if c.Period.Length != 0 {
			until = max(until, e.Appended.Add(c.Period.Length))
		}
		return c.Period.Length == 0
	})
	return until
}
