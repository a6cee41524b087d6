package ledger

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/bits"
	"sort"
	"strconv"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// An entry's date is the day on which it was committed. Most entries have that in their own time. For
// the others the group has day marks, each of which says how many entries there were at some moment of
// its day. Marks also bound the dates of all entries, so no clock can add to a day that has been reported.
const (
	todayKey = account.TodayKey
	dayMarks = account.DayMarks

	dayDigits = account.DayDigits
	oneDay    = 24 * time.Hour
)

// Date is a day in UTC, counted from 1 January 1970.
type Date int64

// LastDate is 31 December 9999. A period that ends then has every entry from its start.
const LastDate Date = 2_932_896

// DateOf returns the date in UTC at t, which is not before 1970.
func DateOf(t time.Time) Date { return Date(t.UnixMilli() / oneDay.Milliseconds()) }

// ParseDate reads a date such as 2027-01-31.
func ParseDate(text string) (Date, error) {
	t, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return 0, fmt.Errorf("%w: %.40q is not a date: write the year, month and day, such as 2027-01-31", ErrInvalid, text)
	}
	return DateOf(t), nil
}

// String returns what ParseDate reads.
func (d Date) String() string {
	return time.UnixMilli(int64(d) * oneDay.Milliseconds()).UTC().Format(time.DateOnly)
}

// DatedEntry is an entry with the day of its commit. One that an earlier release posted is dated by its poster's time.
type DatedEntry struct {
	Entry
	Date Date
}

// Period is the entries that were committed on a run of days.
type Period struct {
	// First and Last are entries' numbers. If there are none, First is Last + 1.
	First, Last int64
	// Final means that the last day is over, so that the period will never have other entries.
	Final bool
}

// Period finds m's entries from the start of one day to the end of another. Periods that follow each
// other have each entry once. It takes a read for each doubling of the number of entries. The first
// call for a day that is over also writes, to shut later entries out of it. If it cannot, the period is not final.
func (l *Ledger) Period(ctx context.Context, m Merchant, from, to Date) (Period, error) {
	if from > to {
		return Period{}, fmt.Errorf("%w: the period starts on %v, after its end on %v", ErrInvalid, from, to)
	}
	if l.delegates() {
		return l.delegatePeriod(ctx, m, from, to)
	}
	c, err := l.history(m).calendar(ctx)
	if err == nil && c.head.exists() && c.latestMark() <= to && to < c.today {
		if _, err = l.runOnHead(ctx, m, m.keys().markDay(l.now())); err == nil {
			c, err = c.in.calendar(ctx)
		} else if cannotWrite(err) {
			err = nil
		}
	}
	if err != nil {
		return Period{}, err
	}
	before, err := c.entriesBefore(ctx, from)
	if err != nil {
		return Period{}, err
	}
	last, err := c.entriesBefore(ctx, min(to, LastDate)+1)
	if err != nil {
		return Period{}, err
	}
	return Period{First: before + 1, Last: last, Final: c.latestMark() > to}, nil
}

// DatedEntriesAfter is EntriesAfter, with each entry's date. It takes one more read.
func (l *Ledger) DatedEntriesAfter(ctx context.Context, m Merchant, mark *Bookmark, last int64) iter.Seq2[DatedEntry, error] {
	return func(yield func(DatedEntry, error) bool) {
		if l.delegates() {
			if err := l.delegateEntries(ctx, m, mark, last, true, func(e DatedEntry) bool { return yield(e, nil) }); err != nil {
				yield(DatedEntry{}, err)
			}
			return
		}
		c, err := l.history(m).calendar(ctx)
		if err == nil {
			// A later entry may have a mark that the calendar lacks.
			var dating error
			passed := *mark
			err = c.in.entriesAfter(ctx, mark, min(last, c.head.seq), func(e storedEntry) bool {
				var date Date
				if date, dating = c.dateOf(ctx, e); dating != nil {
					*mark = passed
					return false
				}
				passed = *mark
				return yield(DatedEntry{e.Entry, date}, nil)
			})
			err = cmp.Or(dating, err)
		}
		if err != nil {
			yield(DatedEntry{}, err)
		}
	}
}

// markDay makes today's mark, by the store's clock, unless there is one.
func (k keys) markDay(now time.Time) client.Op {
	const day, seq = 0, 1
	today, marks := client.Field{Key: k.of(todayKey)}, k.of(dayMarks)
	return client.Nested(client.Batch{
		If: []client.Condition{today.IsNow(client.Less, oneDay, now)},
		Then: []client.Op{
			day: today.RaiseToNow(oneDay, now),
			seq: k.head().field(seqField).Add(0),
			client.Put(marks, nil, client.InKey(day, len(marks), dayDigits), client.InValue(seq, 0, 0)),
		},
	})
}

// dayMark says that the entries up to seq were committed on day or before, and the rest on day or after.
type dayMark struct {
	day Date
	seq int64
}

// calendar dates the entries that a merchant had at one instant.
type calendar struct {
	in   *history
	head head
	// marks are in order of day, and so of seq too.
	marks []dayMark
	// today is by this machine's clock.
	today Date
	// commits has the blocks of entries that nextCommitDate has read.
	commits  map[int64][]commitDate
	searched searchedFrom
}

func (in *history) calendar(ctx context.Context) (*calendar, error) {
	if err := in.m.check(); err != nil {
		return nil, err
	}
	k := in.m.keys()
	c := &calendar{in: in, today: DateOf(in.l.now()), commits: map[int64][]commitDate{}}
	// The head is read with the last page, so it has no entry whose mark is missing.
	for rest := client.Prefix(k.of(dayMarks)); rest.Start != ""; {
		h, found, err := in.readHead(ctx, client.Scan(rest, client.ScanOptions{}))
		if err != nil {
			return nil, err
		}
		for _, kv := range found[0].Kvs {
			day, dayErr := strconv.ParseInt(k.nameIn(dayMarks, kv.Key), 10, 64)
			seq, seqErr := strconv.ParseInt(string(kv.Value), 10, 64)
			if dayErr != nil || seqErr != nil {
				return nil, in.m.damaged("%q is not the mark of a day", kv.Key)
			}
			c.marks = append(c.marks, dayMark{Date(day), seq})
		}
		c.head, rest.Start = h, string(found[0].Resume)
	}
	return c, nil
}

func (c *calendar) latestMark() Date {
	if len(c.marks) == 0 {
		return 0
	}
	return c.marks[len(c.marks)-1].day
}

// nextMark returns the position of the first mark that was made after an entry.
func (c *calendar) nextMark(seq int64) int {
	return sort.Search(len(c.marks), func(i int) bool { return c.marks[i].seq >= seq })
}

// bounds returns the earliest and latest dates that the marks allow an entry.
func (c *calendar) bounds(seq int64) (earliest, latest Date) {
	next := c.nextMark(seq)
	latest = LastDate
	if next > 0 {
		earliest = c.marks[next-1].day
	}
	if next < len(c.marks) {
		latest = c.marks[next].day
	}
	return earliest, latest
}

func (c *calendar) dateOf(ctx context.Context, e storedEntry) (Date, error) {
	earliest, latest := c.bounds(e.Seq)
	date := earliest // A post that gives its own time makes that day's mark.
	switch e.timing {
	case timeOfCommit, timeOfLeg:
		date = DateOf(e.Time)
	case timeOfEarlierRelease:
		if date = e.latestDate(); date > earliest {
			next, err := c.nextCommitDate(ctx, e.Seq)
			if err != nil {
				return 0, err
			}
			date = min(date, next)
		}
		if latest == LastDate {
			date = min(date, c.today) // No mark bounds it yet, and its poster may have dated it ahead.
		}
	case timeOfPoster:
	}
	return min(max(date, earliest), latest), nil
}

// latestDate dates an entry of an earlier release. Unlike the entry's own time, the highest so far never goes back.
func (e storedEntry) latestDate() Date { return DateOf(time.UnixMilli(e.latest)) }

// entriesBefore counts the entries that were committed before a day.
//
// Clocks can put dates slightly out of order, and then a usual binary search, whose probes depend on the number of
// entries, could change its answer as they grow. This one finds the count bit by bit. It treats an entry
// that has yet to be made just as it will once a mark puts that entry on a later day, so its answer lasts.
func (c *calendar) entriesBefore(ctx context.Context, day Date) (int64, error) {
	return countWhile(c.head.seq, func(seq int64) (bool, error) { return c.isBefore(ctx, seq, day) })
}

// countWhile finds, bit by bit, the last number for which holds is true, or 0. It must be false above most.
func countWhile(most int64, holds func(int64) (bool, error)) (count int64, _ error) {
	for step := int64(1) << bits.Len64(uint64(most)); step > 0; step /= 2 {
		switch more, err := holds(count + step); {
		case err != nil:
			return 0, err
		case more:
			count += step
		}
	}
	return count, nil
}

// isBefore reports whether an entry exists and was committed before a day.
func (c *calendar) isBefore(ctx context.Context, seq int64, day Date) (before bool, err error) {
	switch earliest, latest := c.bounds(seq); {
	case seq > c.head.seq || earliest >= day:
		return false, nil
	case latest < day:
		return true, nil
	}
	err = c.in.l.walk(ctx, c.in.m, c.in.scanGroup, c.in.scanArchive, seq, seq, func(e storedEntry) error {
		if before = e.timing == timeOfEarlierRelease && e.latestDate() < day; before {
			return nil // The search for the next commit could only make its date earlier.
		}
		date, err := c.dateOf(ctx, e)
		before = date < day
		return err
	})
	return before, err
}
