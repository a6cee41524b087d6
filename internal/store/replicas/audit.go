package replicas

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/store/rows"
)

// auditShared panics unless a review of the replica agrees with what its cohort has decided.
func (r *keeping) auditShared(shared keeper.Decision) {
	nodes, now := r.set.schedule.memo.nodes, r.set.Loop.Now.Mono
	if !keeper.Agrees(shared, r.facts(), nodes, now) || len(r.proving.missingNames()) > 0 {
		r.failAudit(fmt.Sprintf("its cohort decides %+v", shared), keeper.Decide(r.facts(), nodes, now))
	}
}

// auditPostponed panics if a follower whose leader stayed healthy would have anything to do a tick before the given time.
func (r *keeping) auditPostponed(until clock.Mono) {
	facts := r.facts()
	if d := keeper.Decide(facts, r.set.schedule.nodes, until.Add(-health.Tick)); d.Reason != keeper.Following && r.set.Peers.Hears(facts.Leader) && facts.Self.Votes() {
		r.failAudit("its deadline is put off", d)
	}
}

// auditSkipped panics if a replica that the keeper is not about to look at has anything to do.
func (s *Set) auditSkipped() {
	now := s.Loop.Now.Mono
	for r := range s.rows.With(rows.Following) {
		// Its deadline may rest on an extension that has since been refused, as a review's may.
		if !s.Peers.Hears(r.Leader()) || !r.Member(r.Self).Votes() {
			r.keeping.failAudit("it is left to follow", keeper.Decide(r.keeping.facts(), s.schedule.nodes, now))
		}
	}
	if s.Peers.Self.Lag.TimeoutExtension() > 0 {
		return // As that grows, a review counts peers that have given no sign of life.
	}
	for r := range s.rows.With(rows.Stranded) {
		if s.rows.Due(r.keeping.row) != clock.Never {
			continue // It has news, and waits for a ping.
		}
		// A disk that stalls only adds a reason to wait.
		d := keeper.Decide(r.keeping.facts(), s.schedule.nodes, now)
		if d.Reason != keeper.DiskStalled && (d.Reason != keeper.NoMajority || !r.fetching.levelWithAllHeard()) {
			r.keeping.failAudit("it is left stranded", d)
		}
	}
}

func (r *keeping) failAudit(assumed string, own keeper.Decision) {
	panic(fmt.Sprintf("range %d on node %d: %s, and a review decides %+v from %+v", r.State.Desc.ID, r.set.Loop.Node, assumed, own, *r.facts()))
}
