package sim

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "the first seed to run")
	seedCount   = flag.Uint64("seeds", 24, "how many seeds to run, on GOMAXPROCS cores")
	scriptSeeds = flag.Uint64("script-seeds", 1, "how many seeds to run each script with")
	verbose     = flag.Bool("timeline", false, "print the timeline of every range, even for a seed that passes")
)

// maxTimelines keeps the output of a long run readable.
const maxTimelines = 3

func TestSeeds(t *testing.T) {
	var (
		mu     sync.Mutex
		total  Tally
		failed int
		runs   errgroup.Group
	)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runs.Go(func() error {
			result := Run(seed, *verbose)
			mu.Lock()
			defer mu.Unlock()
			total.Add(result.Tally)
			if result.Timeline != "" && (*verbose || failed < maxTimelines) {
				t.Logf("timeline of seed %d:\n%s", seed, result.Timeline)
			}
			if result.Violation != "" {
				failed++
				t.Errorf("seed %d fails %s\nreplay: go test ./internal/testkit/sim -run Seeds -seed %[1]d -seeds 1", seed, result.Violation)
			}
			return nil
		})
	}
	_ = runs.Wait() // Failures go to t.
	t.Logf("%d of %d seeds failed: %+v", failed, *seedCount, total)
	if *seedCount >= 20 && min(total.Operations, total.UnknownOutcomes, total.Moves, total.Splits, total.Merges, total.MembershipSteps, total.Snapshots, total.Transactions, total.Adoptions, total.FeedChanges, total.FeedsJudged) == 0 ||
		*seedCount >= 200 && min(total.OldDisks, total.Confirmations, total.Transfers, total.Captures, total.Voids, total.Expiries) == 0 {
		t.Error("the seeds no longer exercise all that they should")
	}
}

func TestSameSeedSameRun(t *testing.T) {
	t.Parallel()
	traces := make(map[uint32]bool)
	seeds := max(*seedCount/8, 2)
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		first, second := Run(seed, true), Run(seed, true)
		if first != second {
			t.Errorf("seed %d gave trace %08x with %+v, and then %08x with %+v", seed, first.Trace, first.Tally, second.Trace, second.Tally)
		}
		traces[first.Trace] = true
	}
	if uint64(len(traces)) != seeds {
		t.Errorf("%d seeds gave %d traces", seeds, len(traces))
	}
}
