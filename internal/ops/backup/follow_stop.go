package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
)

const (
	// stoppingLag is the shortest that a feed may ask for. It costs idle ranges more log entries, but only during a stop.
	stoppingLag = time.Second
	// cutMargin covers the few milliseconds by which a restore's last cut can fall short of a shard's last mark.
	cutMargin = 100 * time.Millisecond
	// closingWait is the end of a stop's time, which is kept for finishing an upload and seeing what the backup has.
	closingWait = time.Second
)

var errNoBaseYet = errors.New("the latest writes cannot be restored until a base is finished and the log has passed it")

// stopLimit bounds a whole stop.
func (o FollowOptions) stopLimit() time.Duration { return max(o.StopWait, closingWait) }

// Stopped says how far a follower had got when it stopped.
type Stopped struct {
	// Through is the last time that can be restored, provided that any other shards have got as far. It is zero if not known.
	Through time.Time
	// Unsaved says why the backup may lack a write that was acknowledged before the stop, and is nil if it has them all.
	Unsaved error
}

// stopGoal decides when a log has gone far enough for a restore to include every write up to a timestamp.
//
// One mark at that timestamp is not enough. A restore is asked for by the millisecond, and finds its cut
// between two marks, so the last cut is sure to reach only the earlier of them.
type stopGoal struct {
	timestamp clock.Timestamp
	// passed is the first saved mark that was seen at or after timestamp.
	passed *backuplog.Mark
}

func (g *stopGoal) reachedBy(saved backuplog.Mark) bool {
	if saved.Time < g.timestamp {
		return false
	}
	if g.passed == nil {
		g.passed = &saved
	}
	return saved.UnixMilli > g.passed.UnixMilli && (saved.Time-g.timestamp).UnixMilli() >= cutMargin.Milliseconds()
}

// saveUntilStopped lets saveLog outlive ctx for long enough to save the last writes. It returns by the end of lingering.
func (f *follower) saveUntilStopped(ctx, lingering context.Context, revoked *revokedSaver) (Stopped, error) {
	saving, stopSaving := context.WithCancel(lingering)
	defer stopSaving()
	unsaved := make(chan error, 1)
	defer context.AfterFunc(ctx, func() {
		var last errgroup.Group
		if f.opts.Shard.Index == 0 && f.opts.StopWait > 0 {
			last.Go(func() error { return revoked.saveLast(lingering) })
		}
		err := f.awaitAcknowledged(saving)
		stopSaving()
		unsaved <- cmp.Or(err, await(lingering, last.Wait))
	})()
	if err := await(lingering, func() error { return f.saveLog(saving) }); err != nil && lingering.Err() == nil {
		return Stopped{}, err
	}
	through, err := f.savedThrough(lingering)
	return Stopped{Through: through, Unsaved: cmp.Or(<-unsaved, err)}, nil
}

// awaitAcknowledged waits, for most of StopWait, until saveLog has saved every write that has been acknowledged.
func (f *follower) awaitAcknowledged(ctx context.Context) error {
	limit := f.opts.StopWait - min(closingWait, f.opts.StopWait/2)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	late := fmt.Errorf("the log did not reach the present within %v", limit)
	if ctx.Err() != nil {
		return late
	}
	f.opts.Logger.Info("saving the last writes before stopping; a second signal stops at once", "limit", f.opts.StopWait)
	f.stopping.Store(true)

	// The first mark of a feed with no cursor follows every acknowledged write, whatever any clock says.
	// While this feed is open, its short lag also brings the log's own marks sooner.
	opts := client.FeedOptions{Shard: f.opts.Shard.Index, Shards: f.Shards, MaxLag: stoppingLag}
	var goal *stopGoal
	for event, err := range client.FollowFunc(f.cluster.runFeed).Feed(ctx, client.Span{}, opts) {
		if err != nil && ctx.Err() == nil {
			return err
		} else if event.Mark == nil {
			continue
		}
		if goal == nil {
			goal = &stopGoal{timestamp: clock.Timestamp(event.Mark.Time)}
		}
		if goal.reachedBy(f.saved.Load().Mark) {
			return nil
		}
	}
	return late
}

// savedThrough returns the time of the shard's last saved mark, if the log leads to it from a base.
// It does not survey the backup, since listing a long log would hold up the stop.
func (f *follower) savedThrough(ctx context.Context) (time.Time, error) {
	var latest base
	events, err := f.refreshBase(ctx, &latest)
	if err = cmp.Or(err, f.checkIdentity(ctx)); err != nil {
		return time.Time{}, err
	}
	saved, shard := f.saved.Load(), f.opts.Shard.Index
	if saved.Time < latest.Time || !f.leadsToPresent(latest, events) {
		return time.Time{}, errNoBaseYet
	}
	if err := cmp.Or(f.checkBaseExists(ctx, latest), f.checkSegmentsExist(ctx, shard, latest.Anchors[shard], saved.Number)); err != nil {
		return time.Time{}, err
	}
	return time.UnixMilli(saved.UnixMilli).UTC(), nil
}
