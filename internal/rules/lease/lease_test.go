package lease

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

var (
	held  = Lease{Holder: Holder{Replica: 1, Process: 10}, Term: 5, Sequence: 3, Period: Period{Expires: 1000, Length: 8 * time.Second}}
	rival = Holder{Replica: 2, Process: 20}
)

func TestCovers(t *testing.T) {
	for _, c := range []struct {
		name     string
		lease    Lease
		sequence Sequence
		term     uint64
		want     bool
	}{
		{"its own sequence and term", held, 3, 5, true},
		{"after an extension", held.Extend(Period{Expires: 2000}), 3, 5, true},
		{"the last holder's command", held, 2, 5, false},
		{"a sequence that has not begun", held, 4, 5, false},
		{"logged in an earlier term", held, 3, 4, false},
		{"logged in a later term", held, 3, 6, false},
		{"after a release", held.Release(2), 3, 5, false},
		{"nobody's", Lease{}, 0, 0, false},
	} {
		if got := c.lease.Covers(c.sequence, c.term); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}

func TestAcquire(t *testing.T) {
	period := Period{Expires: 500, Length: 2 * time.Second}
	for _, c := range []struct {
		name          string
		present, seen Lease
		want          Sequence // zero if refused
	}{
		{"the first lease", Lease{}, Lease{}, 1},
		{"the lease that was seen", held, held, 4},
		{"a released lease", held.Release(3), held.Release(3), 4},
		{"extended since", held.Extend(Period{Expires: 1001}), held, 0},
		{"released since", held.Release(2), held, 0},
		{"acquired since", held, Lease{}, 0},
	} {
		want := Lease{Holder: rival, Term: 6, Sequence: c.want, Period: period}
		if c.want == 0 {
			want = c.present
		}
		if got, ok := c.present.Acquire(c.seen, rival, 6, period); got != want || ok != (c.want != 0) {
			t.Errorf("%s: got %+v, %t", c.name, got, ok)
		}
	}
}

func TestExtend(t *testing.T) {
	for _, c := range []struct {
		name     string
		by, want Period
	}{
		{"later", Period{1001, 8 * time.Second}, Period{1001, 8 * time.Second}},
		{"from a clock that was stepped back", Period{999, 8 * time.Second}, held.Period},
		{"shorter", Period{1001, time.Second}, Period{1001, 8 * time.Second}},
		{"longer", Period{999, 9 * time.Second}, Period{1000, 9 * time.Second}},
	} {
		want := held
		want.Period = c.want
		if held.Extend(c.by) != want {
			t.Errorf("%s: got %+v", c.name, held.Extend(c.by))
		}
	}
}

func TestLapses(t *testing.T) {
	const seen = clock.Mono(time.Minute)
	for _, c := range []struct {
		name  string
		lease Lease
		wait  time.Duration
	}{
		{"its whole length, however long ago it expired", held, 8 * time.Second},
		{"released", held.Release(2), 0},
		{"nobody's", Lease{}, 0},
	} {
		if got := c.lease.Lapses(seen).Sub(seen); got != c.wait {
			t.Errorf("%s: waits %v", c.name, got)
		}
	}
}

func TestServeUntil(t *testing.T) {
	const last = 7500*time.Millisecond - 1
	proposed := clock.Time{Wall: 1e18, Mono: 1e9}
	for _, c := range []struct {
		name       string
		wall, mono time.Duration
		want       bool
	}{
		{"just before stasis", last, last, true},
		{"as stasis begins", last + 1, last + 1, false},
		{"the monotonic clock has stopped", last + 1, 0, false},
		{"the wall clock was stepped back", -time.Hour, last + 1, false},
	} {
		now := clock.Time{Wall: proposed.Wall.Add(c.wall), Mono: proposed.Mono.Add(c.mono)}
		if got := now.Before(ServeUntil(proposed, 8*time.Second)); got != c.want {
			t.Errorf("%s: serving is %t", c.name, got)
		}
	}
}

// between favours both ends, which is where a rule breaks.
func between(t *rapid.T, label string, least, most time.Duration) time.Duration {
	return time.Duration(rapid.OneOf(rapid.Just(int64(least)), rapid.Just(int64(most)), rapid.Int64Range(int64(least), int64(most))).Draw(t, label))
}

// One of the holder's clocks loses up to 500 ms, and the other does anything at all.
func TestHolderHasStoppedWhenItsLeaseLapses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := held
		l.Length = between(t, "length", time.Second, 10*time.Second)
		proposed := clock.Time{Wall: 1e18, Mono: 1e9}
		// The successor's monotonic clock is true time since the proposal.
		elapsed := l.Lapses(clock.Mono(between(t, "time to replicate", 0, time.Second))).Sub(0)

		good, bad := elapsed-between(t, "loss", 0, 500*time.Millisecond), between(t, "bad clock", -time.Hour, time.Hour)
		if rapid.Bool().Draw(t, "the monotonic clock is the good one") {
			good, bad = bad, good
		}
		if now := (clock.Time{Wall: proposed.Wall.Add(good), Mono: proposed.Mono.Add(bad)}); now.Before(ServeUntil(proposed, l.Length)) {
			t.Fatalf("the holder still serves after %v", elapsed)
		}
	})
}

// Changes reach the log late and in any order, each made for some earlier lease.
func TestAnEndedTenureNeverReturns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := []Lease{{}}
		for range rapid.IntRange(1, 30).Draw(t, "changes") {
			l, seen := history[len(history)-1], history[len(history)-1-rapid.IntRange(0, len(history)-1).Draw(t, "age")]
			id := ranges.ReplicaID(rapid.IntRange(1, 3).Draw(t, "replica"))
			period := Period{Expires: clock.Wall(rapid.IntRange(1, 9).Draw(t, "expires")), Length: between(t, "length", 1, 9)}
			switch change := rapid.SampledFrom([]string{"acquire", "extend", "release"}).Draw(t, "change"); {
			case change == "acquire":
				l, _ = l.Acquire(seen, Holder{Replica: id}, l.Term+rapid.Uint64Range(0, 1).Draw(t, "elections"), period)
			case !l.Covers(seen.Sequence, seen.Term):
			case change == "extend":
				l = l.Extend(period)
			default:
				l = l.Release(id)
			}
			for _, old := range history {
				switch same := old.Sequence == l.Sequence; {
				case old.Sequence > l.Sequence, same && old.Holder != l.Holder:
					t.Fatalf("%+v follows %+v", l, old)
				case same && (l.Expires < old.Expires || l.Length < old.Length):
					t.Fatalf("%+v is shorter than %+v", l, old)
				case (!same || old.Released) && l.Covers(old.Sequence, old.Term):
					t.Fatalf("%+v covers a command from %+v", l, old)
				}
			}
			history = append(history, l)
		}
	})
}
