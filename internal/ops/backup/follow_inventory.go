package backup

import (
	"context"
	"errors"
	"time"
)

// inventoryEvery is half of the age at which the alert BackupBehind fires.
const inventoryEvery = 30 * time.Second

// inventory looks for the loss of any object that a restore of the present would read.
type inventory struct {
	*follower
	takenAt time.Time
}

func (v *inventory) take(ctx context.Context) error {
	if time.Since(v.takenAt) < inventoryEvery {
		return nil
	}
	var latest base
	if _, err := v.refreshBase(ctx, &latest); err != nil || latest.Number == 0 {
		return err
	}
	last, err := v.lastSegments(ctx)
	if err == nil {
		last[0] = max(last[0], v.saved.Load().Number)
		err = v.checkBaseExists(ctx, latest)
	}
	for shard := 0; shard < v.Shards && err == nil; shard++ {
		err = v.checkSegmentsExist(ctx, shard, latest.Anchors[shard], last[shard])
	}
	switch {
	case err == nil:
		v.spoiled.Store(0)
	case isLoss(err):
		v.spoiled.Store(int64(latest.Number))
		v.opts.Logger.Error("the backup has lost a file, and needs a new base", "reason", err)
	default:
		return err
	}
	v.takenAt = time.Now()
	return nil
}

// isLoss tells what the storage has lost from a failure to ask it.
func isLoss(err error) bool {
	return errors.Is(err, errMissing) || errors.Is(err, errNoManifest) || errors.Is(err, errDamaged)
}

func (c *Continuous) checkBaseExists(ctx context.Context, b base) error {
	folder := c.store.Folder(baseName(b.Number))
	m, err := loadManifest(ctx, folder)
	if err != nil {
		return err
	}
	return m.checkFilesExist(ctx, folder)
}

// leadsToPresent reports whether b is a base from which the log goes on, with no known gap or loss.
func (f *follower) leadsToPresent(b base, events catalog) bool {
	return b.Number != 0 && events.unbrokenSince(b) && f.spoiled.Load() != int64(b.Number)
}
