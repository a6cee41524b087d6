package backup

import (
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
)

// From second 90 on, timestamps run at half speed. The follower is away until second 190, and
// then finds some marks on its way through the backlog, or none.
func TestNoMomentIsRestoredFarEarlierThanItSays(t *testing.T) {
	for _, marks := range [][]clock.Timestamp{{140e6}, {90e6, 90e6, 140e6}, {91e6, 100e6, 115e6, 135e6, 140e6}} {
		s := newSketch(t)
		f := s.follower()
		w := &logWriter{follower: f, last: *f.saved.Load(), readings: readings{{90e6, 90_000, false}, {140e6, 190_000, false}}}
		w.last.Cursor = "any"
		for _, mark := range marks {
			s.check(w.save(t.Context(), pending{mark: backuplog.Mark{Cursor: "any", Time: mark}}))
		}
		for number := int64(10); number <= 15; number++ {
			s.save(1, number)
		}
		found, err := s.survey(t.Context())
		s.check(err)
		for second := int64(90); second <= 190; second++ {
			r, moment, err := found.chooseExact(t.Context(), time.Unix(second, 0))
			s.check(err)
			cut, err := found.cutAt(t.Context(), r, moment.UnixMilli())
			s.check(err)
			early := moment.Sub(time.UnixMicro(90e6 + 2*(int64(cut)-90e6)))
			if early < 0 || early > 15*time.Second || second == 190 && moment.Unix() != second {
				t.Fatalf("with the marks %v, second %d gave second %d, whose cut is %v early", marks, second, moment.Unix(), early)
			}
		}
	}
}

// The marks stand still from second 90 to second 190, and the follower reads the clocks every two seconds.
func TestEveryTimeThatAFollowerWatchedCanBeRestored(t *testing.T) {
	const year = 365 * 86400 * 1000
	for name, stamp := range map[string]func(milli int64) int64{
		"half speed":              func(m int64) int64 { return 45_000 + m/2 },
		"a leap":                  func(m int64) int64 { return m + year*min(m/131_000, 1) },
		"a leap, then half speed": func(m int64) int64 { return m + (year-m/2)*min(m/131_000, 1) },
		"half speed, then a leap": func(m int64) int64 { return 45_000 + m/2 + year*min(m/131_000, 1) },
		"a dip between two marks": func(m int64) int64 {
			if m > 120_000 && m < 131_000 {
				return 60_000 + m/2
			}
			return m
		},
		"right clocks": func(m int64) int64 { return m },
	} {
		s := newSketch(t)
		f := s.follower()
		w := &logWriter{follower: f, last: *f.saved.Load()}
		w.last.Cursor = "any"
		at := func(milli int64) clock.Timestamp { return clock.Timestamp(1000 * stamp(milli)) }
		for milli := int64(90_000); milli <= 194_000; milli += 2000 {
			w.readings = append(w.readings, reading{timestamp: at(milli), unixMilli: milli})
		}
		early := backuplog.Record{Kind: backuplog.Write, Key: []byte("k"), Time: at(90_500), Data: []byte{1, 1, 0}}
		s.check(w.save(t.Context(), pending{records: []backuplog.Record{early}, mark: backuplog.Mark{Cursor: "any", Time: at(190_000)}}))
		for number := int64(10); number <= w.last.Number; number++ {
			h, err := s.header(t.Context(), 0, number)
			if s.check(err); (len(h.Blocks) == 1) != (number == 10) {
				t.Errorf("%s: segment %d has %d blocks, and only the first should have the record", name, number, len(h.Blocks))
			}
		}
		if name == "right clocks" && w.last.Number != 10 {
			t.Errorf("%s: it saved %d segments for one mark", name, w.last.Number-9)
		}
		last, err := backuplog.Encode(backuplog.Header{Place: s.place(1, 10), Mark: w.last.Mark}, nil)
		s.check(err)
		s.check(s.log(1).Put(t.Context(), backuplog.Name(10), last))
		found, err := s.survey(t.Context())
		s.check(err)
		for milli := int64(90_000); milli <= 190_000; milli += 500 {
			r, moment, err := found.chooseExact(t.Context(), time.UnixMilli(milli))
			s.check(err)
			cut, err := found.cutAt(t.Context(), r, moment.UnixMilli())
			s.check(err)
			if moment.UnixMilli() != milli || cut > at(milli) || cut < at(milli-15_000) {
				t.Errorf("%s: millisecond %d gave %d, with the cut %d", name, milli, moment.UnixMilli(), cut)
				break
			}
		}
	}
}

func TestOnlyTimesWhoseCutsMayBeFarTooEarlyAreVague(t *testing.T) {
	const year = 365 * 86400 * 1e6
	before := backuplog.Mark{Time: 10e6, UnixMilli: 10_000, Doubt: 2}
	if w, vague := vagueBetween(before, backuplog.Mark{Time: year, UnixMilli: 20_200, Doubt: 5100}); vague {
		t.Errorf("between marks that are 10 s apart, the times %v are vague", w)
	}
	if _, vague := vagueBetween(before, backuplog.Mark{Time: 49e6, UnixMilli: 40_000}); !vague {
		t.Error("a leap of 9 s, after a dip as deep, leaves no time vague")
	}
	if cut := cutBetween(before, backuplog.Mark{Time: 44e6, UnixMilli: 40_000}, 30_000); cut != 26_300_000 {
		t.Errorf("a leap of 4 s gives the cut %d", cut)
	}
	after := backuplog.Mark{Time: year, UnixMilli: 40_000}
	if w, vague := vagueBetween(before, after); !vague || w.From.UnixMilli() != 23_999 || w.To.UnixMilli() != 39_999 {
		t.Errorf("between marks that are 30 s apart, the times %v are vague: %v", w, vague)
	}
	if cut := cutBetween(before, after, 40_000); cut != after.Time {
		t.Errorf("the first time after the vague ones has the cut %d, from before the leap", cut)
	}
}

func TestVagueTimesAreLeftOutOfTheWindows(t *testing.T) {
	between := func(from, to int64) Window { return Window{time.UnixMilli(from), time.UnixMilli(to)} }
	got := without(without([]Window{between(1, 10), between(20, 30), between(40, 50)}, between(3, 4)), between(20, 45))
	if want := []Window{between(1, 2), between(5, 10), between(46, 50)}; fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %v", got)
	}
}
