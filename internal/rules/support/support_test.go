package support

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
)

const (
	start  = clock.Mono(time.Hour)
	period = clock.Mono(MaxLength)
	ms     = time.Millisecond
)

func at(mono clock.Mono) clock.Time { return clock.Time{Wall: clock.Wall(mono) + 1e18, Mono: mono} }

func promiseAt(heartbeat clock.Mono, length time.Duration) *Promise {
	return &Promise{Streak: 7, Heartbeat: at(heartbeat), Length: length}
}

func TestCounts(t *testing.T) {
	const last = 500*ms - 1
	sent := at(start)
	s := (*Streak)(nil).Take(1, promiseAt(start, MaxLength), new(Epoch))
	short := (*Streak)(nil).Take(1, promiseAt(start, 250*ms), new(Epoch))
	for _, c := range []struct {
		name       string
		streak     *Streak
		wall, mono time.Duration
		by         stamp.Stamp
		want       bool
	}{
		{"just before the margin", s, last, last, stamp.Stamp{}, true},
		{"the monotonic clock has stopped", s, last + 1, 0, stamp.Stamp{}, false},
		{"the wall clock was stepped back", s, 0, last + 1, stamp.Stamp{}, false},
		{"a short promise", short, 210 * ms, 210 * ms, stamp.Stamp{}, true},
		{"its margin", short, 211 * ms, 211 * ms, stamp.Stamp{}, false},
		{"a pause that a step of the wall clock nearly hides", short, 40 * ms, 0, stamp.Stamp{}, false},
		{"no streak", nil, 0, 0, stamp.Stamp{}, false},
		{"a stamp just before the margin", s, 0, 0, stamp.Stamp{Sampled: start - 1, Elapsed: last + 1}, true},
		{"both clocks stopped, and the stamp shows it", s, 0, 0, stamp.Stamp{Sampled: start - 1, Elapsed: last + 2}, false},
		{"a sample that may be from after the thaw", s, 0, 0, stamp.Stamp{Sampled: start}, false},
		{"an early stamp does not put the holder's clock back", s, 0, last + 1, stamp.Stamp{Sampled: start - 1}, false},
	} {
		if got := c.streak.Counts(clock.Time{Wall: sent.Wall.Add(c.wall), Mono: sent.Mono.Add(c.mono)}, c.by); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}

// A long promise is followed by a short one, and they arrive in either order.
func TestEachPromiseIsJudgedAlone(t *testing.T) {
	long, short := promiseAt(start, time.Second), promiseAt(start.Add(100*ms), 200*ms)
	for _, order := range [][2]*Promise{{long, short}, {short, long}} {
		var latest Epoch
		s := (*Streak)(nil).Take(1, order[0], &latest).Take(1, order[1], &latest)
		for _, c := range []struct {
			name         string
			sampled, now time.Duration
			want         bool
		}{
			{"the long one, from after the sample", -1, 400 * ms, true},
			{"the short one, from after the sample", 50 * ms, 150 * ms, true},
			{"only the short one is from after the sample, and only the long one still runs", 50 * ms, 400 * ms, false},
		} {
			by := stamp.Stamp{Sampled: start.Add(c.sampled), Elapsed: c.now - c.sampled}
			if got := s.Counts(at(start), by); got != c.want {
				t.Errorf("%s: got %t", c.name, got)
			}
		}
	}
}

func TestOnlyItsOwnPromisesProlongAStreak(t *testing.T) {
	for _, c := range []struct {
		name      string
		giver     ranges.ProcessID
		began     clock.Mono
		epoch     Epoch
		prolonged bool
	}{
		{"the same streak", 1, 7, 1, true},
		{"no promise", 1, 0, 1, false},
		{"a late one from an earlier streak", 1, 6, 1, false},
		{"after a gap", 1, 8, 2, false},
		{"after a restart, at the same clock reading", 2, 7, 2, false},
	} {
		var latest Epoch
		first := (*Streak)(nil).Take(1, promiseAt(start, MaxLength), &latest)
		second := first.Take(c.giver, &Promise{Streak: c.began, Heartbeat: at(start + period), Length: MaxLength}, &latest)
		if prolonged := first.Counts(at(start+period), stamp.Stamp{}); prolonged != c.prolonged || second.Epoch != c.epoch || latest != c.epoch {
			t.Errorf("%s: prolonged is %t, in epoch %d of %d", c.name, prolonged, second.Epoch, latest)
		}
	}
}

func TestNoteSurvivesTheWireWithinItsLimits(t *testing.T) {
	for name, c := range map[string]struct {
		length time.Duration
		names  int
		want   error
	}{
		"the longest and largest": {MaxLength, MaxNames, nil},
		"too long":                {MaxLength + 1, 1, wire.ErrMalformed},
		"too many names":          {MaxLength, MaxNames + 1, wire.ErrMalformed},
	} {
		sent := Note{Promise: *promiseAt(start, c.length), Receipt: Receipt{3, 4}}
		sent.Promise.Names, sent.Promise.Serial = slices.Repeat([]Name{{120_000, 99}}, c.names), 5
		var got Note
		r := wire.NewReader(sent.Encode(nil))
		if err := got.Decode(&r); !errors.Is(err, c.want) || err == nil && !cmp.Equal(got, sent) {
			t.Errorf("%s: error %v, and %s", name, err, cmp.Diff(sent, got))
		}
	}
}

// This is the argument in docs/architecture.md for one voter, with promises of any length, and
// with promises and receipts that are delayed, repeated and reordered.
func TestNoStreakFromBeforeAQuestionCountsOnceItsAnswerIsDue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			giver    Giver
			latest   Epoch
			streak   *Streak
			promises []Promise
			receipts []Receipt
			heard    []*Streak
			// These are by range. provable is the latest streak that began before the question.
			asked, named  [3]bool
			due, provable [3]clock.Mono
		)
		now := start
		delay := func(label string) clock.Mono { return period / 11 * clock.Mono(rapid.IntRange(0, 12).Draw(t, label)) }
		t.Repeat(map[string]func(*rapid.T){
			"wait": func(*rapid.T) { now += delay("wait") },
			"heartbeat": func(t *rapid.T) {
				arrived := now - delay("queued")
				giver.Heartbeat(1, at(arrived-delay("on the way")), arrived, now, rapid.SampledFrom([]time.Duration{MaxLength / 4, MaxLength}).Draw(t, "length"))
				p := giver.Promise(1, now)
				p.Names = slices.Clone(p.Names)
				promises = append(promises, p)
			},
			"ask": func(t *rapid.T) {
				if id := ranges.ID(rapid.IntRange(0, 2).Draw(t, "range")); !asked[id] {
					due[id], _ = giver.Ask(about(id), now)
					asked[id], provable[id] = true, giver.began
				}
			},
			"deliver a promise": func(t *rapid.T) {
				if len(promises) == 0 {
					t.Skip()
				}
				p := rapid.SampledFrom(promises).Draw(t, "promise")
				for _, name := range streak.Unnoted(2, &p) {
					named[name.Range] = true
				}
				if streak = streak.Take(2, &p, &latest); streak != nil {
					heard, receipts = append(heard, streak), append(receipts, streak.Receipt(2))
				}
			},
			"deliver a receipt": func(t *rapid.T) {
				if len(receipts) == 0 {
					t.Skip()
				}
				for _, q := range giver.Settle(1, rapid.SampledFrom(receipts).Draw(t, "receipt")) {
					due[q.Range] = now
				}
			},
			"": func(t *rapid.T) {
				for id := range asked {
					for _, s := range heard {
						if asked[id] && now >= due[id] && !named[id] && s.began <= provable[id] && s.Counts(at(now), stamp.Stamp{}) {
							t.Fatalf("a streak from %d counts for range %d at %d, with an answer due at %d", s.began, id, now, due[id])
						}
					}
				}
			},
		})
	})
}

// chrony's default maxslewrate is a twelfth, and it applies to the monotonic clock.
func TestMarginOutlastsOppositeSlews(t *testing.T) {
	for length := time.Millisecond; length <= MaxLength; length += time.Millisecond {
		if relied, promised := Counted(length)*12/11, length*12/13; relied >= promised {
			t.Fatalf("a slow holder relies on a promise of %v for %v, which a fast giver keeps for %v", length, relied, promised)
		}
	}
}
