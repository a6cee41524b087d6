package sim

import (
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// Result is how one seed's run ended.
type Result struct {
	// Violation is empty if every promise was kept.
	Violation string
	// Timeline tells of the nodes and of the range at fault. It is empty after a
	// run that passed, unless it was asked for.
	Timeline string
	// Trace is a checksum of every frame, snapshot and answer, with their times.
	Trace uint32
	Tally
}

// Tally shows how much a run did, so that one which tests nothing can be noticed.
type Tally struct {
	Elapsed                                 time.Duration
	Turns, Faults, OldDisks, Confirmations  uint64
	Operations, UnknownOutcomes             uint64
	Transactions, Aborts, Adoptions         uint64
	FeedChanges, FeedsJudged, FeedGaps      uint64
	Transfers, Captures, Voids, Expiries    uint64
	Acquisitions, Moves, Splits, Merges     uint64
	MembershipSteps, Snapshots, Checkpoints uint64

	// LongestRecovery is the longest that a user range and a system range lacked a
	// lease once faults eased, and LongestFailover after the one fault that followed.
	LongestRecovery, LongestFailover [2]time.Duration
	LongestHome                      time.Duration
}

func (t *Tally) add(c stats.Counters) {
	t.Add(Tally{Acquisitions: c.Acquisitions, Moves: c.Moves, Splits: c.Splits, Snapshots: c.SnapshotsInstalled, Checkpoints: c.Checkpoints})
}

// Add sums the counts, and keeps the longer of each time.
func (t *Tally) Add(other Tally) {
	t.Elapsed += other.Elapsed
	t.Turns += other.Turns
	t.Faults += other.Faults
	t.OldDisks += other.OldDisks
	t.Confirmations += other.Confirmations
	t.Operations += other.Operations
	t.UnknownOutcomes += other.UnknownOutcomes
	t.Acquisitions += other.Acquisitions
	t.Transactions += other.Transactions
	t.Transfers += other.Transfers
	t.Captures += other.Captures
	t.Voids += other.Voids
	t.Expiries += other.Expiries
	t.Aborts += other.Aborts
	t.Adoptions += other.Adoptions
	t.FeedChanges += other.FeedChanges
	t.FeedsJudged += other.FeedsJudged
	t.FeedGaps += other.FeedGaps
	t.Moves += other.Moves
	t.Splits += other.Splits
	t.Merges += other.Merges
	t.MembershipSteps += other.MembershipSteps
	t.Snapshots += other.Snapshots
	t.Checkpoints += other.Checkpoints
	t.LongestHome = max(t.LongestHome, other.LongestHome)
	for space := range t.LongestRecovery {
		t.LongestRecovery[space] = max(t.LongestRecovery[space], other.LongestRecovery[space])
		t.LongestFailover[space] = max(t.LongestFailover[space], other.LongestFailover[space])
	}
}

// Run draws a cluster and its faults from the seed. After a spell of chaos the
// cluster must recover with no traffic, and then get over one more fault. With
// verbose, the timeline covers every range whatever the outcome.
func Run(seed uint64, verbose bool) Result { return runSeed(seed, verbose, func(*world) {}) }

// RunWithRouters is Run with the clients' calls going through real routers.
func RunWithRouters(seed uint64, verbose bool) Result {
	return runSeed(seed, verbose, func(w *world) { w.startRouters(pick[uint32](w, 0, 1, 4), nil) })
}

// runSeed calls prepare just before the faults and the traffic begin.
func runSeed(seed uint64, verbose bool, prepare func(*world)) Result {
	w := newWorld(seed)
	v := attempt(func() {
		w.found(layout{
			machines: 5 + w.random.IntN(maxMachines-4), rangesPerRegion: 2 + w.random.IntN(7), systemRanges: 2 + w.random.IntN(2),
			delay:      pick(w, time.Millisecond, 15*time.Millisecond, 35*time.Millisecond),
			logEntries: pick(w, 40, 150, 600), ballast: w.chance(0.05), busy: seed%2 == 1,
			version: pick(w, version.Oldest, version.Latest, version.Latest),
		})
		w.advance(w.between(0, 4*time.Second))
		prepare(w)
		w.rage(w.between(10*time.Second, 40*time.Second))
		w.ease()
		w.settle()
		w.tally.LongestRecovery = w.gaps.longest
		w.strike()
	})

	var result Result
	switch {
	case verbose:
		result.Timeline = w.tell(0)
	case v != nil:
		result.Timeline = w.tell(v.about)
	}
	if v != nil {
		result.Violation = fmt.Sprintf("at %.3f: %s", w.now.Seconds(), v.what)
	}
	w.close()
	result.Trace, result.Tally = w.trace, w.tally
	result.Elapsed = w.now
	return result
}
