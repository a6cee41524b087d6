//go:build !race

// A search is one goroutine, so the race detector would only slow these down.

package model

import (
	"flag"
	"testing"
)

var large = flag.Bool("large", false, "also search the larger bounds, which takes minutes and gigabytes")

var (
	pipelined  = Bounds{InFlight: 2}
	badClocks  = Bounds{InFlight: 1, Drift: true, StoppedClocks: 1}
	restarts   = Bounds{InFlight: 1, NoExpiry: true, Restarts: true, Drift: true}
	operations = Bounds{InFlight: 1, Split: true, Moves: true, Writes: true}
	newPeer    = Bounds{InFlight: 1, NoExpiry: true, Replace: APeer}
	newHolder  = Bounds{InFlight: 1, NoExpiry: true, Replace: TheHolder}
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

		{"large/restarts with bad clocks", Bounds{InFlight: 1, Drift: true, StoppedClocks: 1, Restarts: true}, true},
		{"large/restarts with two in flight", Bounds{InFlight: 2, Drift: true, Restarts: true}, true},
		{"large/operations with two in flight", Bounds{InFlight: 2, Split: true, Moves: true, Writes: true}, true},
		{"large/operations with bad clocks", Bounds{InFlight: 1, Drift: true, StoppedClocks: 1, Split: true, Moves: true, Writes: true}, true},
		{"large/operations with restarts", Bounds{InFlight: 1, Restarts: true, Split: true, Moves: true, Writes: true}, true},
		{"large/replacement with two in flight", Bounds{InFlight: 2, Replace: APeer}, true},
		{"large/replacement with a split and moves", Bounds{InFlight: 1, NoExpiry: true, Split: true, Moves: true, Replace: APeer}, true},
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

func wantSafe(t *testing.T, m *Model) {
	t.Helper()
	r := m.Check()
	if r.Found != "" {
		t.Fatalf("%s:\n%s", r.Found, r.History)
	}
	t.Logf("%d states", r.States)
}

func wantUnsafe(t *testing.T, m *Model) {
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
		vouching = Bounds{InFlight: 1, NoExpiry: true}
		drift    = Bounds{InFlight: 1, Drift: true}
		stopped  = Bounds{InFlight: 1, StoppedClocks: 1}
		restart  = Bounds{InFlight: 1, NoExpiry: true, Restarts: true}
	)
	var removed Rule
	for _, c := range []struct {
		name string
		Model
	}{
		{"stasis before a lease ends", Model{drift, LeaseStasis}},
		{"stasis before a period ends", Model{drift, VouchStasis}},
		{"the wall clock", Model{stopped, WallClock}},
		{"the monotonic clock", Model{stopped, MonotonicClock}},
		{"count a lease from its proposal", Model{plain, CountFromProposal}},
		{"extend once applied", Model{plain, ExtendOnceApplied}},
		{"wait from the latest entry", Model{plain, WaitFromLatestEntry}},
		{"wait on the monotonic clock", Model{stopped, WaitOnMonotonicClock}},
		{"own term first, and exact swap", Model{plain, OwnTermFirst | ExactSwap}},
		{"data first", Model{operations, DataFirst}},
		{"end with the term", Model{plain, EndWithTerm}},
		{"end with the process", Model{restart, EndWithProcess}},
		{"stop before resigning", Model{plain, StopBeforeResigning}},
		{"forget the word", Model{plain, ForgetWord}},
		{"stop before a release", Model{operations, StopBeforeRelease}},
		{"acquire after an aborted move", Model{operations, AcquireAfterAbort}},
		{"stop serving the right half", Model{operations, StopRightHalf}},
		{"count from the send", Model{vouching, CountFromSend}},
		{"both times from the same frame", Model{drift, SameFrame}},
		{"count a streak once applied", Model{vouching, CountOnceApplied}},
		{"propose after learning", Model{vouching, ProposeAfterLearning}},
		{"a lapse ends a streak", Model{vouching, LapseEndsStreak}},
		{"a streak names its process", Model{restart, StreakNamesProcess}},
		{"vouch after a start", Model{restart, VouchAfterStart}},
		{"ask after winning", Model{vouching, AskAfterWinning}},
		{"the holder never denies itself", Model{vouching, HolderNeverDenies}},
		{"a majority of streaks", Model{vouching, MajorityOfStreaks}},
		{"a majority of answers", Model{vouching, MajorityOfAnswers}},
		{"streaks of each half", Model{newPeer, StreaksOfEachHalf}},
		{"answers of each half", Model{newPeer, AnswersOfEachHalf}},
		// These bounds are within the large ones only.
		{"one step at a time", Model{Bounds{InFlight: 2, NoExpiry: true, Replace: APeer}, OneStepAtATime}},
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

// A leader that has applied an entry of its term has missed no extension, and one
// that has missed any is refused by the swap. The store keeps both.
func TestOwnTermFirstAndExactSwapCoverForEachOther(t *testing.T) {
	t.Parallel()
	wantSafe(t, &Model{Bounds: plain, Without: OwnTermFirst})
	wantSafe(t, &Model{Bounds: plain, Without: ExactSwap})
}

// This is the protocol's limit: a holder that cannot tell that time has passed.
func TestOneClockMustRun(t *testing.T) {
	t.Parallel()
	wantUnsafe(t, &Model{Bounds: Bounds{InFlight: 1, StoppedClocks: 2}})
}
