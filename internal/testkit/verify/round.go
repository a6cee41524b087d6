package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/bank"
	"tallybrook.example/leasekeeper/internal/testkit/books"
	"tallybrook.example/leasekeeper/internal/testkit/checker"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
	"tallybrook.example/leasekeeper/internal/testkit/periods"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// patience is how many times its limit a round waits, so that a miss has a figure.
const patience = 2

// round is a plan being played. It begins and ends with the cluster whole.
type round struct {
	*run
	plan
	rand   *rand.Rand
	groups []*group
	damage lab.Damage
	record Round
	// bank is nil in a round that makes no transfers.
	bank *bank.Bank
	// periods is nil if the round closes no day.
	periods *periods.Run
	// transactions is nil if the round has none.
	transactions *books.Books
	// background is work that an episode leaves running until the cluster is whole.
	background sync.WaitGroup
	// cleanups undo what episodes made, the last first.
	cleanups []func() error
}

// fork returns dice for another goroutine.
func (r *round) fork() *rand.Rand { return rand.New(rand.NewPCG(r.rand.Uint64(), 0)) }

func (r *round) broke(p *findings, format string, args ...any) {
	r.run.broke(p, "round %d (%v): %s", r.number, r.plan, fmt.Sprintf(format, args...))
}

// playRound returns an error if the run cannot go on.
func (r *run) playRound(ctx context.Context) error {
	finding, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	census, err := r.lab.Await(finding, lab.Counts{User: r.cluster.Ranges, System: 1})
	if err != nil {
		return err
	}
	p := r.schedule.next(census.Busiest(r.cluster.IDs()))
	rd := &round{run: r, plan: p, rand: rand.New(rand.NewPCG(r.opts.Seed, ^uint64(p.number)))}
	rd.groups = rd.placeGroups(census)
	rd.record = Round{Number: p.number, Faults: p.String(), Traffic: !p.quiet, Timed: p.timed, Began: seconds(r.log.now())}
	r.log.note("ROUND %d: %v", p.number, p)
	rd.stage()
	if err := errors.Join(rd.play(ctx), rd.cleanUp()); err != nil {
		return fmt.Errorf("round %d (%v): %w", p.number, p, err)
	}
	r.tally.rounds = append(r.tally.rounds, rd.record)
	r.say("%v", rd.record)
	return nil
}

func (r *round) play(ctx context.Context) error {
	if r.quiet {
		return r.failAndRecover(ctx)
	}
	t, err := r.startTraffic(ctx)
	if err != nil {
		return err
	}
	stopTicks, failure := r.startTicks(ctx)
	if failure == nil {
		failure = r.failAndRecover(ctx)
		stopTicks()
	}
	report, err := t.finish()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	r.judgeTraffic(report)
	if report.Unfinished != "" {
		err = errors.Join(err, errors.New(report.Unfinished))
	}
	if failure == nil {
		failure = r.settleBank(ctx)
		err = errors.Join(err, r.judgeTransactions(ctx), r.judgePeriods(ctx))
	}
	// A cluster that did not recover may still have given a wrong answer.
	return errors.Join(failure, err, r.closeGroups(ctx, r.groups))
}

func (r *round) failAndRecover(ctx context.Context) error {
	defer r.background.Wait()
	if err := r.runSteps(ctx, func(e episode) step { return e.prepare }); err != nil {
		return err
	}
	operating, stopOperating := context.WithCancel(ctx)
	operated := r.operate(operating)
	defer operated()
	defer stopOperating()
	if err := r.copyDisks(ctx); err != nil {
		return err
	}
	r.watch.startTiming()
	sleep(ctx, lead)
	for _, s := range r.strikes {
		sleep(ctx, s.after)
		if err := r.inflict(ctx, s); err != nil {
			return err
		}
		r.tally.count(s.kind)
	}
	// Nothing but the keeper may bring a lease back in a quiet round.
	if r.quiet && len(r.strikes) > 0 {
		stopOperating()
	}
	sleep(ctx, r.hold)
	if r.timed {
		r.watch.awaitAll(ctx, patience*drill.UserLimit)
	}
	stopOperating()

	home, failure := r.heal(ctx)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err := errors.Join(failure, r.judgeTimes(home)); err != nil {
		return err
	}
	if err := r.judgeNodes(ctx); err != nil {
		return err
	}
	r.background.Wait()
	return r.runSteps(ctx, func(e episode) step { return e.judge })
}

// within records one trial of a promise that has a time limit.
func (r *round) within(t *timing, took, limit time.Duration, what string) Seconds {
	t.trials, t.worst = t.trials+1, max(t.worst, took)
	if took > limit {
		// A load that cannot be read shows as 0, and judgeTimes returns the error.
		load, _ := loadAverage()
		r.broke(&t.findings, "%s for %v, at a load average of %.0f", what, seconds(took), load)
	}
	return seconds(took)
}

func (r *round) judgeTimes(home time.Duration) (err error) {
	if r.record.Load, err = loadAverage(); err != nil {
		return err
	}
	unserved := func(g checker.Gap) string {
		return fmt.Sprintf("from %v, range %d had no lease", g.From.Round(time.Millisecond), g.Range)
	}
	r.record.Home = r.within(&r.tally.home, home, drill.HomeLimit, "over 1% of leases were away")
	if r.timed {
		limits := &r.tally.busy
		if r.quiet {
			limits = &r.tally.quiet
		}
		system, user := r.watch.gaps()
		r.record.System = r.within(&limits.system, system.Length, drill.SystemLimit, unserved(system))
		r.record.User = r.within(&limits.user, user.Length, drill.UserLimit, unserved(user))
	}
	return nil
}

// diskOf returns what the round did to a node's disk. Damage to its tables, a late mount
// and a move to a copy are no harm: they lose no log, so the node must keep its identity.
func (r *round) diskOf(id lab.NodeID) harm {
	for _, s := range r.strikes {
		switch {
		case s.harm == unharmed || s.victims[0] != id:
		case s.harm == corrupted && filepath.Ext(r.damage.Path) == ".sst":
			return unharmed
		default:
			return s.harm
		}
	}
	return unharmed
}

// judgeNodes sees the cluster repaired.
func (r *round) judgeNodes(ctx context.Context) error {
	began := r.log.now()
	ids, err := r.awaitWhole(ctx)
	if err != nil {
		return err
	}
	r.record.Whole = r.record.Home + seconds(r.log.now()-began)
	r.log.note("the cluster is whole")
	r.judgeIdentities(ids)
	return nil
}

// judgeIdentities compares the nodes' IDs, by address, with those last seen. A node that gives up
// an honest disk is a fault, since a power cut could make a majority do so.
func (r *round) judgeIdentities(ids map[string]uint32) {
	for _, n := range r.cluster.Nodes {
		switch same, fate := ids[n.Addr] == r.ids[n.Addr], r.diskOf(n.ID); {
		case !same && fate == unharmed:
			r.broke(&r.tally.sound, "node %d gave up a disk that had lost nothing: see %s", n.ID, n.Log())
		case same && fate != unharmed && fate != corrupted:
			r.broke(&r.tally.sound, "node %d serves as its old self on a disk that lost writes", n.ID)
		}
	}
	r.ids = ids
}

func (r *round) judgeTraffic(report workload.Report) {
	t := &r.tally
	t.ledgerAnswers += report.Answered
	if report.Wrong > 0 {
		r.broke(&t.ledger, "%d wrong answers, the first: %s", report.Wrong, report.WrongExamples[0])
	}
	r.record.WorstWait = seconds(report.WorstWait.Duration())
	if !r.timed {
		return
	}
	t.answered.trials, t.answered.worst = t.answered.trials+1, max(t.answered.worst, report.WorstWait.Duration())
	if report.Failed > 0 {
		r.broke(&t.answered.findings, "%d ledger requests failed, the first: %s", report.Failed, report.FailedExamples[0])
	}
	for _, g := range r.groups {
		for _, op := range g.history.Ops {
			if o := op.Answer.Outcome; op.Client < patientCallers && (o == checker.Refused || o == checker.Unknown) {
				r.broke(&t.answered.findings, "%s, sent at %v: %v", g.name, op.Sent, &op)
			}
		}
	}
}
