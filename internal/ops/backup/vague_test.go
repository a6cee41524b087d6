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
		w := &logWriter{follower: f, last: *f.saved.Load(), readings: readings{{90e6, 90_000}, {140e6, 190_000}}}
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

func TestVagueTimesAreLeftOutOfTheWindows(t *testing.T) {
	between := func(from, to int64) Window { return Window{time.UnixMilli(from), time.UnixMilli(to)} }
	got := without(without([]Window{between(1, 10), between(20, 30), between(40, 50)}, between(3, 4)), between(20, 45))
	if want := []Window{between(1, 2), between(5, 10), between(46, 50)}; fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %v", got)
	}
}
