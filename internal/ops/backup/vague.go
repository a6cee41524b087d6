package backup

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
)

// earliestCut is the most by which a restored state may be from before the moment that it is said to have.
const earliestCut = 15 * time.Second

// vagueBetween returns the times after one mark, up to the next, whose cuts might be more than earliestCut early.
// There are some only if timestamps left the time of day while no follower was watching them.
func vagueBetween(before, after backuplog.Mark) (_ Window, vague bool) {
	elapsed := after.UnixMilli - before.UnixMilli
	drift := after.Time.UnixMilli() - before.Time.UnixMilli() - elapsed
	limit, last := earliestCut.Milliseconds(), after.UnixMilli
	if after.Doubt <= limit {
		last--
	}
	early := min(max(drift, -drift), elapsed) + max(before.Doubt, after.Doubt)
	return Window{time.UnixMilli(before.UnixMilli + 1).UTC(), time.UnixMilli(last).UTC()}, early > limit && last > before.UnixMilli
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
		if err != nil || !vague || moment.After(w.To) {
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
