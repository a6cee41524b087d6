package verify

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// window is a span of times that can be restored.
type window struct{ From, To time.Time }

// backupCourse is what a run knows of its continuous backup.
type backupCourse struct {
	firstWrongClock time.Time
	// stops has each time at which the command that dates the log was killed or failed to start.
	stops []time.Time
	// beginnings counts the times that a shard's log began at the present, and not where it had stopped.
	beginnings int
}

// judge requires one window, but for the times that the manual lets a backup leave out. Those
// come shortly after a stop of its command, once clocks have been wrong.
func (b backupCourse) judge(windows []window) error {
	if b.beginnings != backupShards {
		return fmt.Errorf("the logs of %d shards began %d times", backupShards, b.beginnings)
	}
	if len(windows) == 0 {
		return errors.New("it has no window")
	}
	for i, next := range windows[1:] {
		hole := window{windows[i].To, next.From}
		if b.firstWrongClock.IsZero() || b.firstWrongClock.After(hole.To) || !b.awayThrough(hole) {
			return fmt.Errorf("it lacks the times from %v to %v", hole.From, hole.To)
		}
	}
	return nil
}

// awayThrough reports whether every time in w came shortly after a stop.
func (b backupCourse) awayThrough(w window) bool {
	afterALife := func(stop time.Time) bool {
		return stop.After(w.From) && stop.Before(w.To) && !b.stoppedShortlyBefore(stop)
	}
	return b.stoppedShortlyBefore(w.From) && b.stoppedShortlyBefore(w.To) && !slices.ContainsFunc(b.stops, afterALife)
}

func (b backupCourse) stoppedShortlyBefore(t time.Time) bool {
	return slices.ContainsFunc(b.stops, func(stop time.Time) bool { return stop.Before(t) && t.Sub(stop) < leapSlack })
}

// restoredFor returns the moment that a restore takes when it is asked for one that is not before the first window.
func restoredFor(windows []window, asked time.Time) time.Time {
	for _, w := range slices.Backward(windows) {
		if !w.From.After(asked) {
			return slices.MinFunc([]time.Time{w.To, asked}, time.Time.Compare)
		}
	}
	return asked
}
