package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
)

// Window is a span of time, to the millisecond, of which every moment can be restored.
type Window struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// TimeLayout shows a moment as exactly as it can be chosen.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

func (w Window) String() string {
	return fmt.Sprintf("from %s to %s", w.From.Format(TimeLayout), w.To.Format(TimeLayout))
}

// reach is what can be restored from one base.
type reach struct {
	base base
	// Window is zero if the log does not yet pass all the base's copies.
	Window
	// ends has each shard's last segment that follows the base without a gap.
	ends []int64
	// damage says why the window ends early, if the log should go further.
	damage error
}

// survey is one look at a continuous backup. One goroutine uses it at a time.
type survey struct {
	*Continuous
	catalog catalog
	listed  [][]int64
	headers map[backuplog.Place]*backuplog.Header
	// reaches is in the order of the bases.
	reaches []reach
	// vague has the times between the segments that have been read for which no close cut is known.
	vague []Window
}

func (c *Continuous) survey(ctx context.Context) (_ *survey, err error) {
	s := &survey{Continuous: c, listed: make([][]int64, c.Shards), headers: map[backuplog.Place]*backuplog.Header{}}
	// A base that finishes later than this may start from a segment that the listing lacks.
	earlier, err := c.readCatalog(ctx)
	if err != nil {
		return nil, err
	}
	err = spread(ctx, leastParallel, c.Shards, new(Progress), func(ctx context.Context, _, shard int) (err error) {
		s.listed[shard], err = c.segments(ctx, shard)
		return err
	})
	if err != nil {
		return nil, err
	}
	// This comes second, so that it has the gap before any segment that was listed.
	if s.catalog, err = c.readCatalog(ctx); err != nil {
		return nil, err
	}
	if len(s.catalog.finished) > 0 && s.catalog.finished[0] > lastOf(earlier.finished) {
		return c.survey(ctx)
	}
	for _, number := range s.catalog.finished {
		if number > lastOf(earlier.finished) {
			break
		}
		if b, err := c.base(ctx, number); err != nil {
			s.reaches = append(s.reaches, reach{base: base{Number: number}, damage: err})
		} else {
			s.reaches = append(s.reaches, s.reachOf(ctx, b))
		}
	}
	dropFutureTimes(s.reaches)
	return s, ctx.Err()
}

// dropFutureTimes ends each window no later than those of later bases. Otherwise, if a clock
// had once been ahead, what was saved meanwhile would pass for the backup's last moment.
func dropFutureTimes(reaches []reach) {
	var limit time.Time
	for i, r := range slices.Backward(reaches) {
		switch {
		case r.To.IsZero():
		case limit.IsZero():
			if r.damage == nil {
				limit = r.To
			}
		case r.From.After(limit):
			reaches[i].Window = Window{}
		case r.To.After(limit):
			reaches[i].To = limit
		}
	}
}

func (s *survey) mark(ctx context.Context, shard int, number int64) (backuplog.Mark, error) {
	place := s.place(shard, number)
	if s.headers[place] == nil {
		h, err := s.header(ctx, shard, number)
		if err != nil {
			return backuplog.Mark{}, err
		}
		s.headers[place] = h
	}
	return s.headers[place].Mark, nil
}

// reachOf stops short of a segment that is missing or cannot be read, so that earlier times can still be restored.
func (s *survey) reachOf(ctx context.Context, b base) reach {
	r, closed := reach{base: b, ends: make([]int64, s.Shards)}, clock.Timestamp(math.MaxInt64)
	for shard, anchor := range b.Anchors {
		end, err := s.unbrokenUntil(shard, anchor)
		r.damage = cmp.Or(r.damage, err)
		var last backuplog.Mark
		for ; end >= anchor && ctx.Err() == nil; end-- {
			if last, err = s.mark(ctx, shard, end); !errors.Is(err, backuplog.ErrDamaged) {
				break
			}
			r.damage = cmp.Or(r.damage, err)
		}
		r.ends[shard], r.damage, closed = end, cmp.Or(r.damage, err), min(closed, last.Time)
	}
	first, errFirst := s.mark(ctx, 0, b.Anchors[0])
	last, errLast := s.mark(ctx, 0, r.ends[0])
	if errFirst != nil || errLast != nil {
		r.damage = cmp.Or(r.damage, errFirst, errLast)
		return r
	}
	// firstPast returns the first millisecond whose cut is after limit, or cannot be found.
	firstPast := func(limit clock.Timestamp) int64 {
		return first.UnixMilli + int64(sort.Search(int(last.UnixMilli-first.UnixMilli+1), func(i int) bool {
			cut, err := s.cutAt(ctx, &r, first.UnixMilli+int64(i))
			r.damage = cmp.Or(r.damage, err)
			return err != nil || cut > limit
		}))
	}
	if from, to := firstPast(b.Time-1), firstPast(closed)-1; from <= to {
		r.Window = Window{time.UnixMilli(from).UTC(), time.UnixMilli(to).UTC()}
	}
	return r
}

// unbrokenUntil returns a shard's last segment that follows anchor with no gap. The error names a missing segment.
func (s *survey) unbrokenUntil(shard int, anchor int64) (int64, error) {
	listed := s.listed[shard]
	end := max(lastOf(listed), anchor)
	if restart, found := s.catalog.restartAfter(shard, anchor); found {
		end = min(end, restart-1)
	}
	i, _ := slices.BinarySearch(listed, anchor)
	for number := anchor; number <= end; number, i = number+1, i+1 {
		if i == len(listed) || listed[i] != number {
			return number - 1, s.missingSegment(shard, number)
		}
	}
	return end, nil
}

// firstSegment returns the shard's first segment in r whose mark has reached some point. The last one's must have.
func (s *survey) firstSegment(ctx context.Context, r *reach, shard int, reached func(backuplog.Mark) bool) (int64, backuplog.Mark, error) {
	anchor := r.base.Anchors[shard]
	number := anchor + int64(sort.Search(int(r.ends[shard]-anchor), func(i int) bool {
		// One that cannot be read matters only if no earlier one will do.
		m, err := s.mark(ctx, shard, anchor+int64(i))
		return err != nil || reached(m)
	}))
	m, err := s.mark(ctx, shard, number)
	if err == nil && !reached(m) {
		err = fmt.Errorf("%s could not be read at first: try again", s.log(shard).Path(backuplog.Name(number)))
	}
	return number, m, err
}

// cutAt returns the timestamp of a time. It goes by two marks of shard 0, which never change,
// so every shard of a restore, and every repeat of one, finds the same cut.
func (s *survey) cutAt(ctx context.Context, r *reach, unixMilli int64) (clock.Timestamp, error) {
	before, after, err := s.marksAround(ctx, r, unixMilli)
	return cutBetween(before, after, unixMilli), err
}

// marksAround returns shard 0's first mark in r that is not before a time, and the one before that, or else the same.
func (s *survey) marksAround(ctx context.Context, r *reach, unixMilli int64) (before, after backuplog.Mark, _ error) {
	number, after, err := s.firstSegment(ctx, r, 0, func(m backuplog.Mark) bool { return m.UnixMilli >= unixMilli })
	if err != nil || number == r.base.Anchors[0] {
		return after, after, err
	}
	before, err = s.mark(ctx, 0, number-1)
	return before, after, err
}

// cutBetween returns the timestamp of a time between two marks. Timestamps are Unix microseconds, but can lead the
// clocks. A cut may be early and must not be late, so it takes the least lead that there may have been between the marks.
func cutBetween(before, after backuplog.Mark, unixMilli int64) clock.Timestamp {
	if unixMilli >= after.UnixMilli {
		return after.Time
	}
	drift := driftBetween(before, after)
	lead := before.Time.UnixMilli() - before.UnixMilli + min(drift, -dipBefore(drift))
	return min(max(clock.Timestamp((unixMilli+lead)*1000), before.Time), after.Time)
}

// driftBetween returns by how many milliseconds the lead of timestamps over the time of day rose between two marks.
func driftBetween(before, after backuplog.Mark) int64 {
	return after.Time.UnixMilli() - before.Time.UnixMilli() - (after.UnixMilli - before.UnixMilli)
}

// joinWindows returns the times that any base reaches, in order.
func joinWindows(reaches []reach) (joined []Window) {
	for _, r := range slices.SortedFunc(slices.Values(reaches), func(a, b reach) int { return a.From.Compare(b.From) }) {
		switch last := len(joined) - 1; {
		case r.To.IsZero():
		case last < 0 || r.From.After(joined[last].To):
			joined = append(joined, r.Window)
		case r.To.After(joined[last].To):
			joined[last].To = r.To
		}
	}
	return joined
}

// windows returns the times that can be restored.
func (s *survey) windows() []Window {
	windows := joinWindows(s.reaches)
	for _, hole := range s.vague {
		windows = without(windows, hole)
	}
	return windows
}

var errNoWindow = errors.New("no time can be restored yet: its first base is unfinished, or the log has not passed it")

// choose returns the last time that can be restored, up to at, and the base to restore it from.
func choose(reaches []reach, at time.Time) (*reach, time.Time, error) {
	var moment time.Time
	windows := joinWindows(reaches)
	for _, w := range windows {
		if !w.From.After(at) {
			moment = time.UnixMilli(min(w.To.UnixMilli(), at.UnixMilli())).UTC()
		}
	}
	var chosen *reach
	var damage error
	for i, r := range reaches {
		// A base that finished after the moment may appear between two runs of one restore, so it is the last resort.
		if has := !r.To.IsZero() && !moment.Before(r.From) && !moment.After(r.To); has && (chosen == nil || !r.base.Finished.After(moment)) {
			chosen, damage = &reaches[i], nil
		}
		damage = cmp.Or(damage, r.damage)
	}
	switch {
	case chosen == nil && damage != nil:
		return nil, moment, damage
	case len(windows) == 0:
		return nil, moment, errNoWindow
	case chosen == nil:
		return nil, moment, fmt.Errorf("it has nothing as early as %s: it has the times %v", at.UTC().Format(TimeLayout), windows[0])
	case damage != nil && moment.UnixMilli() < at.UnixMilli():
		// To go back further than the operator asked, because of damage, is the operator's decision.
		return nil, moment, fmt.Errorf("%w\nThe last time before the damage can be restored, with --at %s", damage, moment.Format(TimeLayout))
	}
	return chosen, moment, nil
}
