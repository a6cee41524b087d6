package backup

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
)

// earliestCut is the most by which a restored state may be from before the moment that it is said to have.
const earliestCut = 15 * time.Second

// vagueBetween returns the times after one mark, up to the next, whose cuts might be more than earliestCut early.
// There are some only if timestamps left the time of day while no follower was watching them.
func vagueBetween(before, after backuplog.Mark) (_ Window, vague bool) {
	drift := driftBetween(before, after)
	// The doubts come from readings, which can be a second stale on idle nodes.
	limit, last := (earliestCut - time.Second).Milliseconds(), after.UnixMilli
	if after.Doubt <= limit {
		last--
	}
	// No cut precedes the earlier mark, so the times soon after that are close enough, however the clocks ran.
	first := before.UnixMilli + max(limit-before.Doubt, 0) + 1
	early := max(drift+dipBefore(drift), -drift) + max(before.Doubt, after.Doubt)
	return Window{time.UnixMilli(first).UTC(), time.UnixMilli(last).UTC()}, early > limit && first <= last
}

// stepsBetween returns the timestamps at which a log needs marks on its way from one mark to t, so that no time that
// the readings can date is vague, and no leap is hidden. There are none while timestamps keep pace with the time of day.
func (all *readings) stepsBetween(from backuplog.Mark, t clock.Timestamp) (steps []clock.Timestamp) {
	for i := 1; i < len(*all); i++ {
		r, next := (*all)[i-1], (*all)[i]
		// This is as late and as doubtful as a mark between the two readings can be.
		worst := backuplog.Mark{Time: next.timestamp, UnixMilli: next.unixMilli, Doubt: next.unixMilli - r.unixMilli}
		_, vague := vagueBetween(from, worst)
		leapt := dipBefore(r.countTo(next.timestamp)-next.unixMilli) > 0
		if (vague || leapt) && from.Time < r.timestamp && r.timestamp < t {
			steps = append(steps, r.timestamp)
			from = backuplog.Mark{Time: r.timestamp, UnixMilli: r.unixMilli, Doubt: worst.Doubt}
		}
	}
	return steps
}

// chooseExact is choose, for the times that are not vague.
func (s *survey) chooseExact(ctx context.Context, at time.Time) (*reach, time.Time, error) {
	for {
		r, moment, err := choose(s.reaches, at)
		if err != nil {
			return nil, moment, err
		}
		before, after, err := s.marksAround(ctx, r, moment.UnixMilli())
		w, vague := vagueBetween(before, after)
		if err != nil || !vague || moment.Before(w.From) || moment.After(w.To) {
			return r, moment, err
		}
		at = w.From.Add(-time.Millisecond)
	}
}

// without returns the times that are in windows and not in hole.
func without(windows []Window, hole Window) (left []Window) {
	for _, w := range windows {
		if hole.To.Before(w.From) || hole.From.After(w.To) {
			left = append(left, w)
			continue
		}
		if w.From.Before(hole.From) {
			left = append(left, Window{w.From, hole.From.Add(-time.Millisecond)})
		}
		if w.To.After(hole.To) {
			left = append(left, Window{hole.To.Add(time.Millisecond), w.To})
		}
	}
	return left
}
