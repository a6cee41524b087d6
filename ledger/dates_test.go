package ledger

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
)

const monday Date = 20_000

func noonOf(d Date) time.Time { return time.UnixMilli(0).Add(time.Duration(d)*oneDay + oneDay/2) }

// postAsOf02 posts as release 0.2 did, which knew nothing of the store's clock or of marks.
func postAsOf02(t *testing.T, l *Ledger, m Merchant, p Posting) {
	t.Helper()
	a, err := m.newAttempt(p, p.Time)
	check(t, err)
	a.timing = timeOfEarlierRelease
	check(t, errorOf(l.kv.Do(t.Context(), a.batch())))
}

func datesOf(t *testing.T, l *Ledger, m Merchant) (dates []Date) {
	t.Helper()
	for e, err := range l.DatedEntriesAfter(t.Context(), m, new(Bookmark), math.MaxInt64) {
		check(t, err)
		dates = append(dates, e.Date)
	}
	return dates
}

func TestAnEntryIsDatedByItsCommit(t *testing.T) {
	s, ctx := newOneRange(t), t.Context()
	l := hasty(s.kv)
	postAsOf02(t, l, shop, Posting{ID: "old", Time: noonOf(monday - 9)})
	s.setClocks(l, noonOf(monday))
	check(t, errorOf(l.Post(ctx, shop, Posting{ID: "plain"})))
	s.setClocks(l, noonOf(monday+1))
	check(t, errorOf(l.PostAll(ctx, shop, []Posting{{ID: "now"}, {ID: "past", Time: noonOf(5)}, {ID: "future", Time: noonOf(monday + 99)}})))
	// From here on the poster's clock is two days slow.
	s.stopped.Store(noonOf(monday + 3).UnixNano())
	check(t, errorOf(l.Post(ctx, shop, Posting{ID: "slow"})))
	check(t, errorOf(l.Post(ctx, shop, Posting{ID: "slow and past", Time: noonOf(monday)})))
	archiveAll(t, l)

	s.setClocks(l, noonOf(monday+5))
	if got := datesOf(t, l, shop); !slices.Equal(got, []Date{monday - 9, monday, monday + 1, monday + 1, monday + 1, monday + 3, monday + 3}) {
		t.Errorf("the dates are %v", got)
	}
	for days, want := range map[[2]Date]Period{
		{0, monday - 1}:          {1, 1, true},
		{monday, monday + 1}:     {2, 5, true},
		{monday + 2, monday + 2}: {6, 5, true},
		{monday + 3, monday + 4}: {6, 7, true},
		{monday + 3, monday + 5}: {6, 7, false},
		{0, LastDate}:            {1, 7, false},
	} {
		if got, err := l.Period(ctx, shop, days[0], days[1]); err != nil || got != want {
			t.Errorf("%v: got %+v, %v, want %+v", days, got, err, want)
		}
	}
	wantError(t, errorOf(l.Period(ctx, shop, monday, monday-1)), ErrInvalid)
	wantStatement(t, l, Statement{Entries: 7})
}

// The store's clock goes back as well as forward, and posters of both releases give any time.
func TestADayThatIsOverNeverChanges(t *testing.T) {
	t.Parallel()
	s, ctx := newOneRange(t), t.Context()
	l, m := New(s.kv), shop
	rapid.Check(t, func(r *rapid.T) {
		m.Number++
		final, today := map[Date]string{}, monday
		for n := range 20 {
			today += Date(rapid.IntRange(-1, 2).Draw(r, "days on"))
			s.setClocks(l, noonOf(today))
			day, p := today+Date(rapid.IntRange(-5, 2).Draw(r, "day")), Posting{ID: strconv.Itoa(n)}
			describe := func(day Date) (string, bool) {
				period, err := l.Period(ctx, m, day, day)
				check(t, err)
				return fmt.Sprint(period, datesOf(t, l, m)[period.First-1:period.Last]), period.Final
			}
			switch rapid.IntRange(0, 3).Draw(r, "kind") {
			case 0:
				check(t, errorOf(l.Post(ctx, m, p)))
			case 1:
				p.Time = noonOf(day)
				check(t, errorOf(l.Post(ctx, m, p)))
			case 2:
				p.Time = noonOf(day)
				postAsOf02(t, l, m, p)
			case 3:
				if text, isFinal := describe(day); isFinal && final[day] == "" {
					final[day] = text
				}
			}
			for day, was := range final {
				if now, _ := describe(day); now != was {
					r.Fatalf("%v had %s, and now has %s", day, was, now)
				}
			}
		}
	})
}

// checkDatesOfRuns posts runs of entries as 0.2 did, dated far ahead. After each run comes one new entry, and then the next day.
func checkDatesOfRuns(t *testing.T, runs ...int) error {
	s, ctx := newMarket(t), t.Context()
	l := s.ledger(nil)
	var want []Date
	for i, run := range runs {
		day := monday + Date(i)
		s.setClocks(l, noonOf(day))
		for n := range run {
			postAsOf02(t, l, shop, Posting{ID: fmt.Sprint(i, n), Time: noonOf(monday + 30)})
		}
		check(t, errorOf(l.Post(ctx, shop, Posting{ID: fmt.Sprint(i)})))
		want = append(want, slices.Repeat([]Date{day}, run+1)...)
	}
	s.setClocks(l, noonOf(monday+5))
	if got := datesOf(t, l, shop); !slices.Equal(got, want) {
		return fmt.Errorf("the dates are %v", slices.Compact(got))
	}
	got, err := l.Period(ctx, shop, monday, monday)
	if check(t, err); got != (Period{1, int64(runs[0] + 1), true}) {
		return fmt.Errorf("the first day is %+v", got)
	}
	return nil
}

func TestAnEntryOfRelease02IsDatedNoLaterThanTheNextCommit(t *testing.T) {
	check(t, checkDatesOfRuns(t, 4))
	check(t, checkDatesOfRuns(t, 3, 1, 2))
	check(t, checkDatesOfRuns(t, 700, 2))
	check(t, checkDatesOfRuns(t, 700, 900))
}

func TestAStatementOfAPastDayIsNotFinalOnAFullDisk(t *testing.T) {
	s := newMarket(t)
	s.stopped.Add(int64(oneDay))
	s.intercept.Store(new(func(*api.Request) bool { return true }))
	if got, err := s.ledger(nil).Period(t.Context(), buyer, monday, monday); err != nil || got != (Period{1, 1, false}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAHistoryFromRelease02IsSearchedOnlyOnce(t *testing.T) {
	t.Parallel()
	s, requests := newMarket(t), 0
	l := s.ledger(func(*api.Request) { requests++ })
	l.serial = true
	for n := range 5 * datedBlock {
		postAsOf02(t, l, shop, Posting{ID: fmt.Sprint(n), Time: noonOf(monday)})
	}
	cost := func() int {
		requests = 0
		for _, err := range l.DatedEntriesAfter(t.Context(), shop, new(Bookmark), 1) {
			check(t, err)
		}
		return requests
	}
	if first, second := cost(), cost(); second > first-5 {
		t.Errorf("dating one entry took %d requests, and then %d", first, second)
	}
}
