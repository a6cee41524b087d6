package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// pruneIfDue has a goroutine of its own, since it may read a whole base at the backup's rate. After a
// gap in the log, no time can be restored until the next base, so that must not wait.
func (f *follower) pruneIfDue(ctx context.Context) error {
	if !f.pruneDue.Swap(false) {
		return nil
	}
	events, err := f.readCatalog(ctx)
	if err != nil {
		f.pruneDue.Store(true)
		return err
	}
	// A failure waits for the next base. The credentials may have no right to delete.
	if err := f.prune(ctx, events, f.cluster.earliestPresent(ctx)); err != nil && ctx.Err() == nil {
		f.opts.Logger.Warn("cannot delete what the backup no longer needs", "error", err)
	}
	return nil
}

// prune deletes what is left of bases that never finished, and all that only times before Keep need.
func (f *follower) prune(ctx context.Context, events catalog, now time.Time) error {
	oldest, err := f.oldestNeeded(ctx, now)
	if err != nil {
		return err
	}
	for _, number := range events.began {
		if number < oldest.Number || number < lastOf(events.finished) && !slices.Contains(events.finished, number) {
			if err := f.removeBase(ctx, number); err != nil {
				return err
			}
		}
	}
	for shard, anchor := range oldest.Anchors {
		err := removeEach(ctx, f.log(shard), func(e objects.Entry) bool {
			if e.Unfinished() {
				return e.Modified.Before(oldest.Began)
			}
			return e.Name < backuplog.Name(anchor)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// oldestNeeded returns the newest base that a restore could have used Keep ago, and still can. It is zero if there is none.
// To be finished is not enough, since the log may never pass the base, and any of its bytes may have been damaged.
// Nor may it lack keys that an earlier base has. That base and its log may be all that is left of them.
func (f *follower) oldestNeeded(ctx context.Context, now time.Time) (base, error) {
	if f.opts.Keep == 0 {
		return base{}, nil
	}
	s, err := f.survey(ctx)
	if err != nil {
		return base{}, err
	}
	since := now.Add(-f.opts.Keep)
	for i, r := range slices.Backward(s.reaches) {
		if r.To.IsZero() || r.From.After(since) || r.base.Finished.After(since) {
			continue
		}
		if i == 0 {
			return r.base, nil // It takes the place of no other.
		}
		holder, err := s.holderOfLostKeys(ctx, i)
		if err != nil {
			return base{}, err
		} else if holder != 0 {
			f.opts.Logger.Warn("a base lacks keys that the cluster had lost, so an earlier one that has them is kept", "base", r.base.Number, "earlier", holder)
			continue
		}
		_, err = s.checkBase(ctx, r.base, Options{Parallel: f.opts.Parallel}, newMeter(f.opts.BytesPerSecond, new(Progress)))
		if err == nil || ctx.Err() != nil || mayPass(err) {
			return r.base, err
		}
		f.opts.Logger.Error("a base is damaged, so the one before it is kept", "base", r.base.Number, "reason", err)
	}
	return base{}, nil
}

// holderOfLostKeys returns the number of a base before that of s.reaches[i] which knows keys that this one lacks, or zero.
func (s *survey) holderOfLostKeys(ctx context.Context, i int) (int, error) {
	later, err := s.manifestOf(ctx, s.reaches[i].base)
	if later == nil || later.Lost() == nil {
		return 0, err
	}
	for _, r := range s.reaches[:i] {
		if earlier, err := s.manifestOf(ctx, r.base); err != nil {
			return 0, err
		} else if earlier != nil && earlier.Knows(later.Lost()) != nil {
			return r.base.Number, nil
		}
	}
	return 0, nil
}

// manifestOf returns a base of which nothing else has been read, or nil if no restore could read its manifest.
func (s *survey) manifestOf(ctx context.Context, b base) (*Verified, error) {
	switch m, err := loadManifest(ctx, s.store.Folder(baseName(b.Number))); {
	case err == nil:
		return &Verified{Manifest: m}, nil
	case ctx.Err() != nil || mayPass(err):
		return nil, err
	}
	return nil, nil
}

// earliestPresent goes by this machine's clock or the nodes', so that one which is ahead makes nothing look old.
// It is zero if no node answers.
func (c *cluster) earliestPresent(ctx context.Context) time.Time {
	r, answered := c.readClocks(ctx)
	if len(answered) == 0 {
		return time.Time{}
	}
	return time.UnixMilli(min(r.unixMilli, r.timestamp.UnixMilli()))
}

// removeBase goes in an order that leaves the backup sound, and the rest to be found again, if it is interrupted.
func (c *Continuous) removeBase(ctx context.Context, number int) error {
	if err := c.events().Remove(ctx, fmt.Sprintf(finishedFormat, number)); err != nil {
		return err
	}
	for _, folder := range []string{baseName(number) + "/" + teamFolder, baseName(number)} {
		if err := removeEach(ctx, c.store.Folder(folder), func(objects.Entry) bool { return true }); err != nil {
			return err
		}
		if err := c.store.Remove(ctx, folder+"/"); err != nil {
			return err
		}
	}
	return c.events().Remove(ctx, fmt.Sprintf(beganFormat, number))
}

func removeEach(ctx context.Context, folder objects.Store, unwanted func(objects.Entry) bool) error {
	entries, err := folder.List(ctx)
	if err != nil {
		return err
	}
	return spread(ctx, leastParallel, len(entries), new(Progress), func(ctx context.Context, _, i int) error {
		if !unwanted(entries[i]) {
			return nil
		}
		return folder.Remove(ctx, entries[i].Name)
	})
}
