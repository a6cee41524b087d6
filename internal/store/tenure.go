package store

import (
	"errors"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/rules/vouch"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// failedMovePause keeps a target that cannot take over from costing a range more
// than a small share of its time.
const failedMovePause = 5 * time.Second

// tenure is a leader's hold on its range's lease. It lives in memory and ends with
// the Raft term, so a holder that restarts or is deposed cannot go on serving.
type tenure struct {
	phase keeper.Tenure
	// phaseSetAt is when setPhase last ran, or zero.
	phaseSetAt clock.Mono
	// acquired is the index of the acquisition, and data the last task that must
	// be in the engine before the lease is served.
	acquired uint64
	data     ticket
	// serveUntil rests on the latest extension that has applied.
	serveUntil clock.Time
	// proposedIn and provenIn are the epochs of the latest entries to be proposed
	// and to apply. vouchers has the streaks that were known by provenIn.
	proposedIn, provenIn vouch.Epoch
	vouchers             *vouchers
	// pingedAt is when the last holder was last asked whether it has given up.
	pingedAt clock.Mono
	// extendedAt is when the latest extension was proposed.
	extendedAt, renewAt clock.Mono
	// acquiredAt and moveDeadline are those of keeper.Range.
	acquiredAt, moveDeadline clock.Mono
	changingRange            bool
	// kept is the left half, from when a split is proposed until it applies.
	kept *ranges.Descriptor
	// opening means that the pipeline waits for the engine.
	opening bool

	followers followers
}

func (r *localReplica) holding() bool { return r.tenure != nil && r.tenure.phase == keeper.Holding }

func (r *localReplica) acquiring() bool { return r.tenure != nil && r.tenure.phase == keeper.Acquiring }

// leadsOn reports whether the replica leads, and is not handing over.
func (r *localReplica) leadsOn() bool { return r.tenure != nil && r.tenure.phase != keeper.Moving }

// setPhase is the only way into or out of Holding.
func (r *localReplica) setPhase(phase keeper.Tenure) {
	count := &r.store.self.leases
	if r.holding() {
		*count--
	}
	r.tenure.phase, r.tenure.phaseSetAt = phase, r.store.now.Mono
	if r.holding() {
		*count++
	}
	if !r.holding() && !r.acquiring() {
		r.closePipeline()
	}
	r.openPipeline()
	r.publishGrant()
	r.poke()
}

func (r *localReplica) endTenure() {
	if r.tenure != nil {
		r.setPhase(keeper.Vacant)
		r.tenure = nil
	}
}

// publishGrant shows request goroutines what the tenure now allows.
func (r *localReplica) publishGrant() {
	s, t := r.store, r.tenure
	if !r.holding() || !s.applier.reached(t.data) {
		r.door.grant.Store(nil)
		return
	}
	g := &grant{desc: r.state.Desc, sequence: r.state.Lease.Sequence, until: t.serveUntil, vouchers: t.vouchers, lost: r.state.Lost}
	if t.kept != nil {
		g.desc = t.kept
	}
	r.door.grant.Store(g)
	if len(r.parked) > 0 {
		r.poke()
	}
}

// ask seeks proof that the last holder has stopped: its own word if it can be
// reached, and otherwise its vouchers'.
func (r *localReplica) ask() {
	now, t := r.store.now.Mono, r.tenure
	r.askVoters()
	if l := r.store.links.find(r.subject().Node); l != nil && now.Sub(l.LatestAt) < health.Silence && now.Sub(t.pingedAt) >= 2*health.Beat {
		t.pingedAt = now
		r.group.Ping(r.state.Lease.Holder.Replica)
	}
}

// stamp gives c a fresh period.
func (r *localReplica) stamp(c *replica.Command) {
	s, timing := r.store, keeper.TimingOf(r.state.Desc)
	c.Period = lease.Period{Expires: s.now.Wall.Add(timing.Lease), Length: timing.Lease}
	r.tenure.extendedAt, r.tenure.renewAt = s.now.Mono, s.now.Mono.Add(timing.Renew)
}

func (r *localReplica) acquire() {
	if r.proving.awaitsEpoch || r.awaitsMatch() || r.holdsAcquisition() {
		return
	}
	inherited, _ := r.inherit()
	c := replica.Command{Kind: replica.Acquire, Seen: inherited.state.Lease, Holder: lease.Holder{Replica: r.self, Process: r.store.cfg.Process}}
	c.Epoch = r.epochToStamp()
	r.stamp(&c)
	// Leases taken in one storm would otherwise be renewed in one, for ever.
	renew := keeper.TimingOf(r.state.Desc).Renew
	r.tenure.renewAt = r.tenure.renewAt.Add(-time.Duration(r.store.random.Int64N(int64(renew) * 4 / 5)))
	r.cause = r.acquisitionCause()
	r.setPhase(keeper.Acquiring)
	r.addProposal(proposal{position: r.append(&c, consensus.Announced)})
	if names := r.missingNames(); len(names) > 0 {
		r.proposeNames(new(replica.Command), names, consensus.Urgent)
	}
}

func (r *localReplica) renew(haste consensus.Haste) {
	c := replica.Command{Kind: replica.Renew}
	r.stamp(&c)
	if names := r.missingNames(); len(names) > 0 {
		r.proposeNames(&c, names, haste)
	} else {
		r.propose(&c, haste, proposal{})
	}
	r.store.counters.RenewalEntries++
}

// propose logs c under the lease that the replica holds, or is acquiring. If the
// acquisition is refused, so is c.
func (r *localReplica) propose(c *replica.Command, haste consensus.Haste, p proposal) replica.Position {
	s := r.store
	c.Sequence, c.Epoch = r.state.Lease.Sequence, r.epochToStamp()
	if r.acquiring() {
		c.Sequence++
	}
	if c.Kind == replica.Write && s.self.condition != health.Silent &&
		s.now.Mono.Sub(r.tenure.extendedAt) >= keeper.TimingOf(r.state.Desc).Piggyback() {
		r.stamp(c)
	}
	c.Signature = r.signature()
	p.position = r.append(c, haste)
	r.addProposal(p)
	return p.position
}

// move gives the lease up for good, and asks target to take over. The target has
// to win an election to acquire it, which a replica that is behind cannot.
func (r *localReplica) move(target ranges.Replica, reason keeper.Reason) {
	s := r.store
	r.closeGap() // A lease may be sent home in the turn that recovered it.
	r.setPhase(keeper.Moving)
	r.propose(&replica.Command{Kind: replica.Release, Target: target.ID}, consensus.Announced, proposal{})
	r.group.Transfer(target.ID)

	var slowest time.Duration
	for _, member := range r.state.Desc.Replicas {
		if link := s.links.find(member.Node); link != nil && link.Condition() == health.Fit {
			slowest = max(slowest, link.RoundTrip)
		}
	}
	r.tenure.moveDeadline = s.now.Mono.Add(keeper.MoveTime(slowest))
	r.keeping.sentTo, r.keeping.movesResumeAt = target.ID, r.tenure.moveDeadline.Add(failedMovePause)
	r.cause = string(reason)
	s.give(target.Node, r.keeping.load.rate)
	s.counters.Moves++
	if reason == keeper.Balancing {
		s.counters.BalancingMoves++
	}
}

func (r *localReplica) abortMove() {
	r.group.Transfer(r.self)
	r.setPhase(keeper.Vacant)
	r.store.counters.FailedMoves++
}

// resign steps down and says so, so that followers need not wait the lease out.
func (r *localReplica) resign() {
	r.group.StepDown()
	if r.group.Leading() {
		// A sole voter is its own majority. It must not give its word and go on holding.
		r.store.schedule.agenda.Set(r, r.store.pulse.next)
		return
	}
	for _, member := range r.state.Desc.Replicas {
		if member.ID != r.self {
			r.notify(member.ID, consensus.Resign)
		}
	}
	r.holdBack()
	r.store.counters.StepDowns++
}

// advanceTenure follows a command that was proposed in this tenure.
func (r *localReplica) advanceTenure(c *replica.Command, outcome replica.Outcome, p *proposal) {
	s, t := r.store, r.tenure
	if outcome.Prolonged {
		t.serveUntil = lease.ServeUntil(p.at, c.Period.Length)
	}
	recount := t.vouchers == nil || p.epoch > t.provenIn || c.Kind == replica.Reconfigure
	if recount {
		t.provenIn, t.vouchers = p.epoch, r.vouchersThrough(p.epoch)
	}
	switch {
	case c.Kind == replica.Acquire && outcome.Prolonged:
		t.acquired, t.data, t.acquiredAt = r.state.Applied.Index, r.ticket, s.now.Mono
		t.changingRange, t.kept = false, nil
		r.setPhase(keeper.Holding)
		if !s.applier.reached(t.data) {
			s.applier.after(t.data, func() {
				if r.tenure == t {
					r.publishGrant()
				}
			})
		}
		s.counters.Acquisitions++
		signal(s.board.changed)
	case c.Kind == replica.Acquire, r.holding() && (c.Kind == replica.Split && outcome.Refused != nil || errors.Is(outcome.Refused, replica.ErrOutOfOrder)):
		// A refused split leaves keys that this sequence may never serve again, and a
		// refused write leaves effects in the pipeline that the range does not have.
		r.setPhase(keeper.Vacant)
	case c.Kind == replica.Split, c.Kind == replica.Reconfigure, c.Kind == replica.Outbid, c.Kind == replica.Nothing:
		t.changingRange, t.kept = false, nil
		r.publishGrant()
		r.openPipeline()
	case outcome.Prolonged, recount:
		r.publishGrant()
	}
}

// leaseChanged follows an acquisition or a release, whoever proposed it.
func (r *localReplica) leaseChanged() {
	now := r.state.Lease
	r.yielded = false
	if now.Released {
		r.leaseSeen = r.store.now.Mono
	} else if now.Holder.Replica == r.keeping.sentTo {
		r.keeping.movesResumeAt = 0
	}
	r.record()
	r.noteEpoch()
	r.poke()
	switch {
	case now.Released:
	case now.Holder.Replica == r.transfer.target:
		r.finishTransfer(nil)
	case r.transfer.done != nil:
		r.finishTransfer(fmt.Errorf("%w: node %d took the lease instead", ErrTargetUnready, r.member(now.Holder.Replica).Node))
	}
}
