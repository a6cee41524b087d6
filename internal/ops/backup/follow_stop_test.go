package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

func TestAStopWaitsUntilTheLastCutHasItsGoal(t *testing.T) {
	mark := func(timestampMilli clock.Timestamp, unixMilli int64) backuplog.Mark {
		return backuplog.Mark{Time: timestampMilli * 1000, UnixMilli: unixMilli}
	}
	// In each case only the last mark reaches the goal, which is at 5,000 ms.
	for name, marks := range map[string][]backuplog.Mark{
		"a mark before the goal does not count": {mark(4999, 4999), mark(6000, 6000), mark(6001, 6001)},
		"a mark that is seen twice counts once": {mark(6000, 6000), mark(6000, 6000), mark(6001, 6001)},
		"the last mark must clear the margin":   {mark(5000, 5000), mark(5099, 5099), mark(5100, 5100)},
		"the time of day must have moved on":    {mark(5000, 9000), mark(6000, 9000), mark(7000, 9001)},
	} {
		goal := stopGoal{timestamp: 5000 * 1000}
		for i, m := range marks {
			if got, want := goal.reachedBy(m), i == len(marks)-1; got != want {
				t.Errorf("%s: mark %d gave %v, want %v", name, i, got, want)
			}
		}
	}
}

// hungStore answers no listing.
type hungStore struct{ objects.Store }

func (s hungStore) Folder(string) objects.Store { return s }

func (hungStore) List(ctx context.Context) ([]objects.Entry, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAStopDoesNotWaitForHungStorage(t *testing.T) {
	f := newSketch(t).follower()
	f.store = hungStore{f.store}
	if limit := (FollowOptions{StopWait: 8 * time.Second}).stopLimit(); limit != 8*time.Second {
		t.Errorf("a stop that may take 8 s is given %v", limit)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		lingering, giveUp := outlast(ctx, f.opts.stopLimit())
		defer giveUp()
		began := time.Now()
		stopped, err := f.saveUntilStopped(ctx, lingering, nil)
		if took := time.Since(began) - time.Second; err != nil || stopped.Unsaved == nil || took > max(f.opts.StopWait, time.Second) {
			t.Errorf("after %v it gave %+v: %v", took, stopped, err)
		}
	})
}
