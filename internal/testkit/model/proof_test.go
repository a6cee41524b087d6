//go:build !race

// A search is one goroutine, so the race detector would only slow these down.

package model

import (
	"flag"
	"testing"
)

var large = flag.Bool("large", false, "also search the larger bounds, which takes minutes and gigabytes")

var (
	pipelined  = Bounds{InFlight: 2, Questions: true}
	badClocks  = Bounds{InFlight: 1, Drift: true, StoppedClocks: 1}
	restarts   = Bounds{InFlight: 1, Restarts: true, Drift: true}
	operations = Bounds{InFlight: 1, Split: true, Moves: true, Writes: true}
	newPeer    = Bounds{InFlight: 1, Replace: APeer}
	newHolder  = Bounds{InFlight: 1, Replace: TheHolder}
)

func TestEveryHistoryIsSafe(t *testing.T) {
	for _, c := range []struct {
		name   string
		bounds Bounds
		large  bool
	}{
		{"two entries in flight", pipelined, false},
		{"bad clocks", badClocks, false},
		{"restarts", restarts, false},
		{"splits, moves and writes", operations, false},
		{"a peer is replaced", newPeer, false},
		{"the holder is outgoing", newHolder, false},

		{"large/questions with bad clocks", Bounds{InFlight: 1, Questions: true, Drift: true, StoppedClocks: 1}, true},
		{"large/questions with restarts", Bounds{InFlight: 1, Questions: true, Drift: true, Restarts: true}, true},
		{"large/questions with operations", Bounds{InFlight: 2, Questions: true, Split: true, Moves: true, Writes: true}, true},
		{"large/questions while a peer is replaced", Bounds{InFlight: 1, Questions: true, Replace: APeer}, true},
		{"large/questions while the holder is outgoing", Bounds{InFlight: 1, Questions: true, Replace: TheHolder}, true},
		{"large/restarts with bad clocks", Bounds{InFlight: 1, Drift: true, StoppedClocks: 1, Restarts: true}, true},
		{"large/restarts with two in flight", Bounds{InFlight: 2, Drift: true, Restarts: true}, true},
		{"large/operations with bad clocks", Bounds{InFlight: 1, Drift: true, StoppedClocks: 1, Split: true, Moves: true, Writes: true}, true},
		{"large/operations with restarts", Bounds{InFlight: 1, Restarts: true, Split: true, Moves: true, Writes: true}, true},
		{"large/replacement with two in flight", Bounds{InFlight: 2, Replace: APeer}, true},
		{"large/replacement with a split and moves", Bounds{InFlight: 1, Split: true, Moves: true, Replace: APeer}, true},
	} {
		if c.large && !*large {
			continue
		}
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			wantSafe(t, &Model{Bounds: c.bounds})
		})
	}
}

// checker is either of the models.
type checker interface{ Check() Result }

func wantSafe(t *testing.T, m checker) {
	t.Helper()
	r := m.Check()
	if r.Found != "" {
		t.Fatalf("%s:\n%s", r.Found, r.History)
	}
	t.Logf("%d states", r.States)
}

func wantUnsafe(t *testing.T, m checker) {
	t.Helper()
	r := m.Check()
	if r.Found == "" {
		t.Fatalf("all %d states are safe", r.States)
	}
	t.Logf("after %d states, %s:\n%s", r.States, r.Found, r.History)
}

// Each case's bounds lie within some that TestEveryHistoryIsSafe searches, so the
// missing rule is to blame. Run with -v to read the histories.
func TestEveryRuleIsNeeded(t *testing.T) {
	var (
		drift   = Bounds{InFlight: 1, Drift: true}
		stopped = Bounds{InFlight: 1, StoppedClocks: 1}
		restart = Bounds{InFlight: 1, Restarts: true}
	)
	var removed Rule
	for _, c := range []struct {
		name string
		Model
	}{
		{"a margin before a promise ends", Model{drift, Margin}},
		{"the wall clock", Model{stopped, WallClock}},
		{"the monotonic clock", Model{stopped, MonotonicClock}},
		{"own term first, and exact swap", Model{plain, OwnTermFirst | ExactSwap}},
		{"data first", Model{operations, DataFirst}},
		{"end with the term", Model{plain, EndWithTerm}},
		{"end with the process", Model{restart, EndWithProcess}},
		{"stop before resigning", Model{plain, StopBeforeResigning}},
		{"forget the word", Model{plain, ForgetWord}},
		{"stop before a release", Model{operations, StopBeforeRelease}},
		{"acquire after an aborted move", Model{operations, AcquireAfterAbort}},
		{"stop serving the right half", Model{operations, StopRightHalf}},
		{"count from the send", Model{plain, CountFromSend}},
		{"both times from the same frame", Model{drift, SameFrame}},
		{"count a streak once applied", Model{plain, CountOnceApplied}},
		{"propose after learning", Model{plain, ProposeAfterLearning}},
		{"a lapse ends a streak", Model{plain, LapseEndsStreak}},
		{"a streak names its process", Model{restart, StreakNamesProcess}},
		{"support after a start", Model{restart, SupportAfterStart}},
		{"ask once standing", Model{plain, AskOnceStanding}},
		{"an answer counts only in its term", Model{plain, AnswerInItsTerm}},
		{"name the range in later promises", Model{plain, NameLaterPromises}},
		{"wait for earlier promises", Model{plain, WaitForEarlierPromises}},
		{"forget before a receipt", Model{plain, ForgetBeforeReceipt}},
		{"the holder never denies itself", Model{plain, HolderNeverDenies}},
		{"a majority of streaks", Model{plain, MajorityOfStreaks}},
		{"a majority of answers", Model{plain, MajorityOfAnswers}},
		{"streaks of each half", Model{newPeer, StreaksOfEachHalf}},
		{"answers of each half", Model{newPeer, AnswersOfEachHalf}},
		// These bounds are within the large ones only.
		{"one step at a time", Model{Bounds{InFlight: 2, Replace: APeer}, OneStepAtATime}},
	} {
		removed |= c.Without
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			wantUnsafe(t, &c.Model)
		})
	}
	if removed != allRules {
		t.Errorf("no case removes the rules %b", allRules&^removed)
	}
}

// A leader that has applied an entry of its term has missed no change to the lease, and one
// that has missed any is refused by the swap. The store keeps both.
func TestOwnTermFirstAndExactSwapCoverForEachOther(t *testing.T) {
	t.Parallel()
	wantSafe(t, &Model{Bounds: plain, Without: OwnTermFirst})
	wantSafe(t, &Model{Bounds: plain, Without: ExactSwap})
}

// This is why reads are stamped: a holder may be unable to tell that time has passed.
func TestHoldersOwnClocksAreNotEnough(t *testing.T) {
	t.Parallel()
	wantUnsafe(t, &Model{Bounds: Bounds{InFlight: 1, StoppedClocks: 2}})
}
