package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
)

// Each base holds writes for a moment, and reads all the data. So after one that fails the next waits, for longer each time.
const firstBasePause, longestBasePause = time.Second, 5 * time.Minute

// refreshBase reads the events, and makes b the latest finished base. It is zero if there is none, or its record is damaged.
func (c *Continuous) refreshBase(ctx context.Context, b *base) (catalog, error) {
	events, err := c.readCatalog(ctx)
	number := lastOf(events.finished)
	if err != nil || number == b.Number {
		return events, err
	}
	if *b = (base{}); number == 0 {
		return events, nil
	}
	latest, err := c.base(ctx, number)
	if err == nil {
		*b = latest
	} else if !isLoss(err) {
		return events, err
	}
	return events, nil
}

// takeShare copies this shard's part of the numbered base.
func (f *follower) takeShare(ctx context.Context, number int) (*Manifest, error) {
	f.opts.Logger.Info("taking a base", "base", number)
	opts := f.opts.Options
	opts.Addrs, opts.cluster = f.cluster.known(), f.Cluster
	return take(ctx, f.store.Folder(baseName(number)), opts, new(Progress))
}

// baseTaker is shard 0's part. It decides when a base is due, and when to prune.
type baseTaker struct {
	*follower
	latest base
	// pruned is the number of the latest base when pruning last fell due.
	pruned    int
	pause     time.Duration
	notBefore time.Time
	// dueAt has the last segment of each shard when the next base fell due, and is nil until then.
	dueAt []int64
	// waiting thins out a message.
	waiting rate.Sometimes
}

func (t *baseTaker) tend(ctx context.Context) error {
	events, err := t.refreshBase(ctx, &t.latest)
	if err != nil {
		return err
	}
	switch due := !t.leadsToPresent(t.latest, events) || time.Since(t.latest.Began) >= t.opts.BaseEvery; {
	case t.pruned != t.latest.Number:
		t.pruned = t.latest.Number
		t.pruneDue.Store(true)
	case !due:
		t.dueAt = nil
	case time.Now().After(t.notBefore):
		if err := t.take(ctx, lastOf(events.began)+1); err == nil {
			t.pause = 0
		} else if ctx.Err() == nil {
			t.pause = min(max(2*t.pause, firstBasePause), longestBasePause)
			t.pruned = 0 // The destination may be full.
			t.notBefore = time.Now().Add(t.pause)
			t.opts.Logger.Warn("a base failed", "error", err, "next_try_in", t.pause)
		}
	}
	return nil
}

// anchors returns nil until every shard has saved a segment since the base fell due. A shard that has
// been away may find that its log cannot go on, and the hours spent on the base would then be wasted.
func (t *baseTaker) anchors(ctx context.Context) ([]int64, error) {
	last, err := t.lastSegments(ctx)
	if err != nil {
		return nil, err
	}
	if t.dueAt == nil {
		t.dueAt = last
	}
	for shard, number := range t.dueAt {
		if last[shard] == number || last[shard] == 0 {
			t.waiting.Do(func() {
				t.opts.Logger.Info("a base is due, and waits for a shard to save some of its log", "shard", Shard{shard, t.Shards})
			})
			return nil, nil
		}
	}
	t.dueAt = nil
	return last, nil
}

// anchorMarks returns the marks of b's anchors.
func (c *Continuous) anchorMarks(ctx context.Context, b base) (marks []backuplog.Mark, _ error) {
	for shard, anchor := range b.Anchors {
		h, err := c.header(ctx, shard, anchor)
		if err != nil {
			return nil, err
		}
		marks = append(marks, h.Mark)
	}
	return marks, nil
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
	marks, err := t.anchorMarks(ctx, b)
	if err != nil {
		return err
	}
	if err := t.events().Put(ctx, fmt.Sprintf(beganFormat, number), nil); err != nil {
		return err
	}
	m, err := t.takeShare(ctx, number)
	if err != nil {
		return err
	}
	// A shard that starts again after the loss of its last segments gives their numbers to later changes.
	if now, err := t.anchorMarks(ctx, b); err != nil || !slices.Equal(now, marks) {
		return errors.Join(errors.New("the log from which the base was to go on cannot be found"), err)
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

// baseHelper is the part of the other shards. It joins in each base that shard 0 begins.
type baseHelper struct {
	*follower
	running *sync.WaitGroup
	// joined is the number of the unfinished base that it has joined, or zero, and abandon stops its work on that.
	joined  int
	abandon func()
}

func (h *baseHelper) tend(ctx context.Context) error {
	events, err := h.readCatalog(ctx)
	if err != nil {
		return err
	}
	// Shard 0 gives a number out again if the storage has lost its latest events.
	number := lastOf(events.began)
	if number <= lastOf(events.finished) {
		h.joined = 0
		return nil
	} else if number == h.joined {
		return nil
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
