package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// Each base holds writes for a moment, and reads all the data. So after one that fails the next waits, for longer each time.
const firstBasePause, longestBasePause = time.Second, 5 * time.Minute

// refreshBase makes b the latest finished base. Its number stays zero if there is none.
func (f *follower) refreshBase(ctx context.Context, b *base, events catalog) error {
	if number := lastOf(events.finished); number > b.Number {
		latest, err := f.base(ctx, number)
		if err != nil {
			return err
		}
		*b = latest
	}
	return nil
}

// takeShare copies this shard's part of the numbered base.
func (f *follower) takeShare(ctx context.Context, number int) (*Manifest, error) {
	f.opts.Logger.Info("taking a base", "base", number)
	opts := f.opts.Options
	opts.Addrs, opts.cluster = f.cluster.known(), f.Cluster
	return take(ctx, f.store.Folder(baseName(number)), opts, new(Progress))
}

// baseTaker is shard 0's part. It decides when a base is due, and what may be deleted.
type baseTaker struct {
	*follower
	latest base
	// pruned is the number of the latest base when the backup was last pruned.
	pruned    int
	pause     time.Duration
	notBefore time.Time
	// dueAt has the last segment of each shard when the next base fell due, and is nil until then.
	dueAt []int64
	// waiting thins out a message.
	waiting rate.Sometimes
}

func (t *baseTaker) tend(ctx context.Context) error {
	events, err := t.readCatalog(ctx)
	if err == nil {
		err = t.refreshBase(ctx, &t.latest, events)
	}
	if err != nil {
		return err
	}
	switch due := t.latest.Number == 0 || !events.unbrokenSince(t.latest) || time.Since(t.latest.Began) >= t.opts.BaseEvery; {
	case t.pruned != t.latest.Number:
		// A failure waits for the next base. The credentials may have no right to delete.
		t.pruned = t.latest.Number
		if err := t.prune(ctx, events, time.Now()); err != nil && ctx.Err() == nil {
			t.opts.Logger.Warn("cannot delete what the backup no longer needs", "error", err)
		}
	case due && time.Now().After(t.notBefore):
		if err := t.take(ctx, lastOf(events.began)+1); err == nil {
			t.pause = 0
		} else if ctx.Err() == nil {
			t.pause = min(max(2*t.pause, firstBasePause), longestBasePause)
			t.notBefore = time.Now().Add(t.pause)
			t.opts.Logger.Warn("a base failed", "error", err, "next_try_in", t.pause)
		}
	}
	return nil
}

// lastSegments returns the number of each shard's last segment, or zero.
func (c *Continuous) lastSegments(ctx context.Context) ([]int64, error) {
	last := make([]int64, c.Shards)
	for shard := range last {
		numbers, err := c.segments(ctx, shard)
		if err != nil {
			return nil, err
		}
		last[shard] = lastOf(numbers)
	}
	return last, nil
}

// anchors returns nil until every shard has saved a segment since the base fell due. A shard that has
// been away may find that its log cannot go on, and the hours spent on the base would then be wasted.
func (t *baseTaker) anchors(ctx context.Context) (_ []int64, err error) {
	if t.dueAt == nil {
		if t.dueAt, err = t.lastSegments(ctx); err != nil {
			return nil, err
		}
	}
	for shard, number := range t.dueAt {
		if _, err := t.header(ctx, shard, number+1); errors.Is(err, fs.ErrNotExist) {
			t.waiting.Do(func() {
				t.opts.Logger.Info("a base is due, and waits for a shard to save some of its log", "shard", Shard{shard, t.Shards})
			})
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	t.dueAt = nil
	return t.lastSegments(ctx)
}

// take does nothing if it is too soon.
func (t *baseTaker) take(ctx context.Context, number int) (err error) {
	b := base{Number: number}
	if b.Anchors, err = t.anchors(ctx); b.Anchors == nil {
		return err
	}
	// A shard that has recorded a gap, and has yet to save the segment after it, would make this base useless.
	if events, err := t.readCatalog(ctx); err != nil || !events.unbrokenSince(b) {
		return err
	}
	if err := t.events().Put(ctx, fmt.Sprintf(beganFormat, number), nil); err != nil {
		return err
	}
	m, err := t.takeShare(ctx, number)
	if err != nil {
		return err
	}
	b.Began, b.Finished = m.Began, time.Now().UTC()
	for _, p := range m.Pieces {
		b.Time = max(b.Time, p.Time)
	}
	if err := putDocument(ctx, t.events(), fmt.Sprintf(finishedFormat, number), b); err != nil {
		return err
	}
	count, stored := m.Size()
	t.opts.Logger.Info("finished a base", "base", number, "keys", count, "bytes", stored)
	return nil
}

// prune deletes what is left of bases that never finished, and all that comes before the newest base that is older than Keep.
func (f *follower) prune(ctx context.Context, events catalog, now time.Time) error {
	var oldest base
	for _, number := range events.finished {
		b, err := f.base(ctx, number)
		if err != nil {
			return err
		}
		if f.opts.Keep == 0 || now.Sub(b.Finished) < f.opts.Keep {
			break
		}
		oldest = b
	}
	for _, number := range events.began {
		if number < oldest.Number || number < lastOf(events.finished) && !slices.Contains(events.finished, number) {
			if err := f.removeBase(ctx, number); err != nil {
				return err
			}
		}
	}
	for shard, anchor := range oldest.Anchors {
		if err := removeEach(ctx, f.log(shard), func(name string) bool { return name < backuplog.Name(anchor) }); err != nil {
			return err
		}
	}
	return nil
}

// removeBase goes in an order that leaves the backup sound, and the rest to be found again, if it is interrupted.
func (c *Continuous) removeBase(ctx context.Context, number int) error {
	if err := c.events().Remove(ctx, fmt.Sprintf(finishedFormat, number)); err != nil {
		return err
	}
	for _, folder := range []string{baseName(number) + "/" + teamFolder, baseName(number)} {
		if err := removeEach(ctx, c.store.Folder(folder), func(string) bool { return true }); err != nil {
			return err
		}
		if err := c.store.Remove(ctx, folder+"/"); err != nil {
			return err
		}
	}
	return c.events().Remove(ctx, fmt.Sprintf(beganFormat, number))
}

func removeEach(ctx context.Context, folder objects.Store, unwanted func(name string) bool) error {
	names, err := listNames(ctx, folder)
	if err != nil {
		return err
	}
	return spread(ctx, leastParallel, len(names), new(Progress), func(ctx context.Context, _, i int) error {
		if !unwanted(names[i]) {
			return nil
		}
		return folder.Remove(ctx, names[i])
	})
}

// baseHelper is the part of the other shards. It joins in each base that shard 0 begins.
type baseHelper struct {
	*follower
	running *sync.WaitGroup
	// joined is the number of the latest base that it has joined, and abandon stops its work on that.
	joined  int
	abandon func()
}

func (h *baseHelper) tend(ctx context.Context) error {
	events, err := h.readCatalog(ctx)
	number := lastOf(events.began)
	if err != nil || number <= max(h.joined, lastOf(events.finished)) {
		return err
	}
	// Shard 0 may have died during the last one, and started again.
	if h.abandon != nil {
		h.abandon()
	}
	h.joined = number
	ctx, h.abandon = context.WithCancel(ctx)
	h.running.Go(func() {
		if _, err := h.takeShare(ctx, number); err == nil {
			h.opts.Logger.Info("finished a base", "base", number)
		} else if ctx.Err() == nil {
			h.opts.Logger.Warn("a base failed", "error", err)
		}
	})
	return nil
}
