package backup

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestWhenAMarkWas(t *testing.T) {
	const second, year = 1_000_000, 365 * 86400 * 1_000_000
	for name, c := range map[string]struct {
		readings readings
		mark     clock.Timestamp
		want     int64
	}{
		"the clocks agree":            {readings{{10 * second, 10_000, false}, {20 * second, 20_000, false}}, 13 * second, 13_000},
		"timestamps are a year on":    {readings{{year + 10*second, 10_000, false}, {year + 20*second, 20_000, false}}, year + 13*second, 13_000},
		"before the first reading":    {readings{{20 * second, 20_000, false}}, 13 * second, 13_000},
		"before a leap":               {readings{{10 * second, 10_000, false}, {year + 20*second, 20_000, false}}, 13 * second, 20_000},
		"after a leap":                {readings{{10 * second, 10_000, false}, {year + 20*second, 20_000, false}}, year + 17*second, 20_000},
		"around a time of no ticks":   {readings{{10 * second, 10_000, false}, {20 * second, 80_000, false}}, 13 * second, 73_000},
		"no node has answered since":  {readings{{10 * second, 10_000, false}}, 13 * second, 13_000},
		"at half speed":               {readings{{12 * second, 10_000, false}, {13 * second, 12_000, false}, {40 * second, 66_000, false}}, 13 * second, 12_000},
		"a stale reading":             {readings{{12 * second, 10_000, false}, {13 * second, 12_000, false}, {39 * second, 66_000, false}}, 13 * second, 12_000},
		"fallen back out of sight":    {readings{{10 * second, 10_000, false}, {15 * second, 15_000, false}, {16 * second, 40_000, true}}, 13 * second, 37_000},
		"fallen back, and come again": {readings{{10 * second, 10_000, false}, {15 * second, 15_000, false}, {12 * second, 40_000, true}, {14 * second, 44_000, false}}, 13 * second, 43_000},
		"no node has ever answered":   {nil, 13 * second, 99_000},
		"the clocks have fallen back": {readings{{10 * second, 10_000, false}, {15 * second, 15_000, false}, {14 * second, 40_000, true}}, 13 * second, 39_000},
	} {
		if got := c.readings.date(c.mark, time.UnixMilli(99_000)); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

// sketch is a continuous backup of two shards with one key. Segment N of shard 0 has a mark at second 10 N, and shard 1 is 3 s behind.
type sketch struct {
	*Continuous
	t *testing.T
}

func (s sketch) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s sketch) save(shard int, number int64) {
	milli := 10_000*number - 3000*int64(shard)
	segment, err := backuplog.Encode(backuplog.Header{Place: s.place(shard, number), Mark: backuplog.Mark{Time: clock.Timestamp(1000 * milli), UnixMilli: milli}}, nil)
	s.check(err)
	s.check(s.log(shard).Put(s.t.Context(), backuplog.Name(number), segment))
}

// newSketch has segments 1 to 9, and bases from seconds 15 and 65, each of which took 10 s.
func newSketch(t *testing.T) sketch {
	s := sketch{&Continuous{identity{ID: "id", Shards: 2}, storeAt(t, t.TempDir())}, t}
	for shard := range s.Shards {
		for number := int64(1); number <= 9; number++ {
			s.save(shard, number)
		}
	}
	for i, second := range []int64{15, 65} {
		b := base{Number: 2*i + 1, Anchors: []int64{second / 10, second / 10}, Time: clock.Timestamp(second * 1e6), Finished: time.Unix(second+10, 0)}
		s.check(putDocument(t.Context(), s.events(), fmt.Sprintf(finishedFormat, b.Number), b))
	}
	copied := pinValue(t, "100")
	// Base 2 never finished, and base 4 is being taken.
	for number := 1; number <= 4; number++ {
		s.check(s.events().Put(t.Context(), fmt.Sprintf(beganFormat, number), nil))
		s.check(s.store.Folder(baseName(number)).Put(t.Context(), dataName(0), copied.exported))
		s.check((&Manifest{ID: "base", Instant: time.Unix(1, 0), Pieces: []Piece{copied.piece}}).save(t.Context(), s.store.Folder(baseName(number))))
	}
	s.check(putDocument(t.Context(), s.store, identityName, s.identity))
	return s
}

func TestWhichMomentIsRestored(t *testing.T) {
	for name, c := range map[string]struct {
		change func(sketch)
		// want is the outcome for each second that is asked for.
		want map[int64]string
	}{
		"a sound backup": {func(sketch) {}, map[int64]string{
			14: "nothing as early", 15: "15 from base 1", 70: "70 from base 1", 75: "75 from base 3", 87: "87 from base 3", 500: "87 from base 3",
		}},
		"a gap": {func(s sketch) { s.check(s.events().Put(t.Context(), fmt.Sprintf(restartFormat, 1, 5), nil)) }, map[int64]string{
			37: "37 from base 1", 60: "37 from base 1", 65: "65 from base 3",
		}},
		"a missing segment": {func(s sketch) { s.check(s.log(0).Remove(t.Context(), backuplog.Name(4))) }, map[int64]string{
			30: "30 from base 1", 31: "000000000004 is missing", 65: "65 from base 3", 500: "87 from base 3",
		}},
		"a damaged last segment": {func(s sketch) { s.check(os.Truncate(s.log(1).Path(backuplog.Name(9)), 30)) }, map[int64]string{
			77: "77 from base 3", 78: "with --at 1970-01-01T00:01:17.000Z",
		}},
		"a damaged record of a base": {func(s sketch) { s.check(os.Truncate(s.events().Path(fmt.Sprintf(finishedFormat, 3)), 30)) }, map[int64]string{
			80: "80 from base 1",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSketch(t)
			c.change(s)
			found, err := s.survey(t.Context())
			s.check(err)
			for second, want := range c.want {
				r, moment, err := choose(found.reaches, time.Unix(second, 0))
				got := fmt.Sprint(err)
				if err == nil {
					cut, err := found.cutAt(t.Context(), r, moment.UnixMilli())
					s.check(err)
					got = fmt.Sprintf("%g from base %d", float64(cut)/1e6, r.base.Number)
				}
				if !strings.Contains(got, want) {
					t.Errorf("for second %d: got %s, want %s", second, got, want)
				}
			}
		})
	}
}

func TestWhatWasSavedWhileAClockWasAheadIsNotTheLastMoment(t *testing.T) {
	between := func(from, to int64) reach { return reach{Window: Window{time.Unix(from, 0), time.Unix(to, 0)}} }
	reaches := []reach{between(10, 9020), between(9010, 9020), between(30, 40)}
	dropFutureTimes(reaches)
	if r, moment, err := choose(reaches, time.Unix(99999, 0)); err != nil || r != &reaches[2] || moment.Unix() != 40 {
		t.Errorf("got %v, from %v: %v", moment, r, err)
	}
}

func TestACutIsNeverLateAcrossALeap(t *testing.T) {
	before, after := backuplog.Mark{Time: 10e6, UnixMilli: 10_000}, backuplog.Mark{Time: 9020e6, UnixMilli: 20_000}
	// Before they leapt, the clocks may have run at half speed, or stood still while the nodes were down.
	if got := cutBetween(before, after, 13_000); got != before.Time {
		t.Errorf("got %d", got)
	}
}

// While no follower runs, the nodes' clocks are set back for a minute and then put right.
func TestACutFollowsTheMarksAfterClocksErredUnwatched(t *testing.T) {
	before, after := backuplog.Mark{Time: 10e6, UnixMilli: 10_000}, backuplog.Mark{Time: 71e6, UnixMilli: 71_000}
	var late error
	switch cut := cutBetween(before, after, 70_000); {
	case cut > 70e6:
		t.Errorf("the cut %d is later than right clocks would make it", cut)
	case cut > 40e6:
		late = fmt.Errorf("the clocks had reached second 40, and the cut is %d", cut)
	}
	known.Limit(t, "clocks-err-unwatched", late)
}

func TestALateReadingIsNoLeap(t *testing.T) {
	before, after := backuplog.Mark{Time: 10e6, UnixMilli: 10_250}, backuplog.Mark{Time: 20e6, UnixMilli: 20_000}
	if got := cutBetween(before, after, 13_000); got != 12_750_000 {
		t.Errorf("got %d", got)
	}
}

func TestPruningKeepsEveryTimeThatIsWanted(t *testing.T) {
	for keep, want := range map[time.Duration]string{
		0:                "second 15, [base-000001 base-000003 base-000004 continuous events log-0 log-1], 9 segments",
		26 * time.Second: "second 15, [base-000001 base-000003 base-000004 continuous events log-0 log-1], 9 segments",
		25 * time.Second: "second 65, [base-000003 base-000004 continuous events log-0 log-1], 4 segments",
	} {
		s := newSketch(t)
		events, err := s.readCatalog(t.Context())
		s.check(err)
		f := follower{Continuous: s.Continuous, opts: FollowOptions{Keep: keep}}
		s.check(f.prune(t.Context(), events, time.Unix(100, 0)))
		found, err := s.survey(t.Context())
		s.check(err)
		names, err := listNames(t.Context(), s.store)
		s.check(err)
		s.check(found.reaches[0].damage)
		if got := fmt.Sprintf("second %d, %v, %d segments", found.reaches[0].From.Unix(), names, len(found.listed[1])); got != want {
			t.Errorf("keeping %v left %s, want %s", keep, got, want)
		}
	}
}

func TestABaseWaitsUntilEveryShardsLogIsGrowing(t *testing.T) {
	s := newSketch(t)
	taker := baseTaker{follower: &follower{Continuous: s.Continuous, opts: FollowOptions{Logger: slog.New(slog.DiscardHandler)}}}
	expect := func(want string) {
		t.Helper()
		if got, err := taker.anchors(t.Context()); fmt.Sprint(got) != want || err != nil {
			t.Errorf("got %v, want %s: %v", got, want, err)
		}
	}
	expect("[]")
	s.save(0, 10)
	s.save(0, 11)
	expect("[]")
	s.save(1, 10)
	expect("[11 10]")
	expect("[]")
}
