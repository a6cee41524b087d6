package verify

import (
	"fmt"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/checker"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
)

// maxExamples is how many violations of one promise are described in a result. The
// timeline has them all.
const maxExamples = 10

// findings are the violations of one promise.
type findings struct {
	count    int
	examples []string
}

// timing is a promise with a time limit.
type timing struct {
	findings
	trials int
	worst  time.Duration
}

// feedTally is what the run's consumer of a feed has seen.
type feedTally struct {
	findings
	changes, marks, restarts int
}

type recoveries struct{ system, user timing }

// tally adds up a run's evidence. Its methods are safe for concurrent use, and its
// fields are for the goroutine that plays the rounds, while no method runs.
type tally struct {
	mu sync.Mutex

	linearizable, durable, refusals, ledger, exclusive, sound findings
	repaired, outsiders, backups, transfers, originals        findings
	quiet, busy                                               recoveries
	moments                                                   momentsTally
	home, answered, clocks                                    timing

	// closed is about the days that were closed, under so many dated transfers.
	closed        findings
	closes, dated int
	// serializable is about the transactions on plain keys, of which transacted were acknowledged.
	serializable findings
	transacted   int

	feed feedTally

	rounds []Round
	kinds  map[Kind]int

	answers, unknown, acknowledged, refused int
	longestSearch                           time.Duration
	ledgerAnswers, posts, restoredSteps     int64
	merchants, leaseChanges, sightings      int
	moved, declined, holds                  int
	parts, refunds, exceeding               int
	flips, strangers, restores              int
	firstWrongClock                         time.Time
}

// add reports whether the violation is among the examples.
func (t *tally) add(f *findings, violation string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if f.count++; f.count > maxExamples {
		return false
	}
	f.examples = append(f.examples, violation)
	return true
}

func (t *tally) count(kind Kind) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.kinds == nil {
		t.kinds = map[Kind]int{}
	}
	t.kinds[kind]++
	if (kind == "wrong-clock" || kind == mostClocksWrong) && t.firstWrongClock.IsZero() {
		t.firstWrongClock = time.Now()
	}
}

func (t *tally) searched(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.longestSearch = max(t.longestSearch, took)
}

func (t *tally) countOps(ops []checker.Op) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, op := range ops {
		switch marked := op.Request.Mark != 0; op.Answer.Outcome {
		case checker.Unknown:
			if op.Request.Writes() {
				t.unknown++
			}
		case checker.Refused:
			if marked {
				t.refused++
			}
		default:
			t.answers++
			if marked && op.Answer.Outcome == checker.Done {
				t.acknowledged++
			}
		}
	}
}

// promises gives the verdicts. With no evidence, a promise is not said to hold.
func (t *tally) promises() (all []Promise) {
	add := func(f findings, tested bool, claim, measured string, args ...any) {
		p := Promise{Claim: claim, Verdict: Held, Measured: fmt.Sprintf(measured, args...), Violations: f.count, Examples: f.examples}
		if f.count > 0 {
			p.Verdict = Broken
		} else if !tested {
			p.Verdict = Untested
		}
		all = append(all, p)
	}
	timed := func(t timing, claim string, limit time.Duration) {
		add(t.findings, t.trials > 0, fmt.Sprintf(claim, limit.Seconds()), "worst %v in %d rounds", seconds(t.worst), t.trials)
	}
	add(t.exclusive, t.leaseChanges > 0, "no two nodes serve a range at once", "%d lease changes, %d sightings", t.leaseChanges, t.sightings)
	add(t.linearizable, t.answers > 0, "every history is linearizable", "%d answers, %d unknown writes, longest search %v", t.answers, t.unknown, seconds(t.longestSearch))
	add(t.serializable, t.transacted > 0, "transactions are whole and strictly serializable", "%d acknowledged", t.transacted)
	add(t.durable, t.acknowledged > 0, "acknowledged writes survive, applied once", "%d traced", t.acknowledged)
	add(t.refusals, t.refused > 0, "refused writes never happen", "%d traced", t.refused)
	add(t.ledger, t.posts > 0, "money is conserved, each post applied once", "%d answers, %d posts, %d merchants", t.ledgerAnswers, t.posts, t.merchants)
	add(t.transfers, t.moved > 0, "transfers and holds are whole, and keep floors", "%d transfers, %d declines, %d holds", t.moved, t.declined, t.holds)
	add(t.originals, t.refunds > 0, "no capture or refund exceeds its original", "%d partial captures, %d refunds, %d refused", t.parts, t.refunds, t.exceeding)
	add(t.closed, t.closes > 0, "a closed day never changes; accounts keep their rules", "%d days, %d transfers", t.closes, t.dated)
	add(t.feed.findings, t.feed.changes > 0, "a feed has every change in order, and whole cuts", "%d changes, %d marks, %d restarts", t.feed.changes, t.feed.marks, t.feed.restarts)
	timed(t.quiet.system, "no traffic: system ranges regain a lease in %.0f s", drill.SystemLimit)
	timed(t.quiet.user, "no traffic: user ranges regain a lease in %.0f s", drill.UserLimit)
	timed(t.busy.system, "under load: system ranges regain a lease in %.0f s", drill.SystemLimit)
	timed(t.busy.user, "under load: user ranges regain a lease in %.0f s", drill.UserLimit)
	timed(t.answered, "with a majority, requests are answered in %.0f s", requestTimeout)
	timed(t.home, "99%% of leases are home in %.0f s", drill.HomeLimit)
	timed(t.clocks, "writes succeed in %.0f s once clocks are right", clockLimit)
	add(t.repaired, t.flips > 0, "damage is never served, and is repaired", "%d wrong bits or bytes", t.flips)
	add(t.outsiders, t.strangers > 0, "copies, twins and other clusters take no part", "%d strangers", t.strangers)
	add(t.backups, t.restores > 0, "a restore gives a state that existed", "%d restores, %d dependent steps", t.restores, t.restoredSteps)
	add(t.moments.findings, t.moments.restores > 0, "a continuous backup restores any moment", "%d restores, %d posts", t.moments.restores, t.moments.posts)
	add(t.sound, len(t.rounds) > 0, "no node crashes or misjudges its disk", "%d rounds", len(t.rounds))
	return all
}
