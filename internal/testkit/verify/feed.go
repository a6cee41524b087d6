package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/testkit/feedcheck"
)

const (
	// requestsPerShard bounds the consumer's memory. In a larger run it follows only one shard.
	requestsPerShard = 2_000_000
	// The consumer restarts after one mark in marksPerRestart, and stays away for up to longestAbsence.
	marksPerRestart = 25
	longestAbsence  = 8 * time.Second
)

// consumer follows a feed through all of a run's faults, and keeps a copy of the keys.
type consumer struct {
	*run
	kv     *client.Client
	shards int
	judge  feedcheck.Judge
	// goal is zero until the run is over. The consumer stops at the first mark that passes it.
	goal    atomic.Int64
	cancel  context.CancelFunc
	running sync.WaitGroup
	// failure is why it has stopped before its goal.
	failure  error
	restarts int
}

func (r *run) startFeed(ctx context.Context) (_ *consumer, err error) {
	c := &consumer{run: r, shards: 1 + int(r.opts.Rate*r.opts.Duration.Seconds()/requestsPerShard)}
	if c.kv, err = r.dial(ctx); err != nil {
		return nil, err
	}
	first, stored, err := c.markAndScan(ctx)
	if err == nil {
		err = c.judge.Mark(first)
	}
	if err != nil {
		return nil, errors.Join(err, c.kv.Close())
	}
	c.judge.Scanned(stored)
	ctx, c.cancel = context.WithCancel(ctx)
	c.running.Go(func() { c.failure = c.follow(ctx) })
	return c, nil
}

// markAndScan returns a mark at the present time, and the shard's keys as they are after it.
func (c *consumer) markAndScan(ctx context.Context) (mark *client.Mark, stored []*client.KeyValue, _ error) {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	for event, err := range c.kv.Feed(ctx, client.Span{}, client.FeedOptions{}) {
		if mark = event.Mark; err != nil {
			return nil, nil, fmt.Errorf("starting a feed: %w", err)
		}
		break
	}
	for kv, err := range c.kv.All(ctx, client.Span{}, client.ScanOptions{}) {
		if err != nil {
			return nil, nil, fmt.Errorf("reading the keys of a feed: %w", err)
		}
		if feed.ShardOf(kv.Key, uint32(c.shards)) == 0 {
			stored = append(stored, kv)
		}
	}
	return mark, stored, nil
}

func (c *consumer) arrived() bool { return c.goal.Load() != 0 && c.judge.Last().Time >= c.goal.Load() }

func (c *consumer) follow(ctx context.Context) error {
	dice := rand.New(rand.NewPCG(c.opts.Seed, 1))
	for ; ; c.restarts++ {
		for event, err := range c.kv.Feed(ctx, client.Span{}, client.FeedOptions{Cursor: c.judge.Resume(), Shards: c.shards}) {
			if event.Change != nil {
				err = c.judge.Change(event.Change)
			} else if err == nil {
				err = c.judge.Mark(event.Mark)
			}
			if err != nil || c.arrived() {
				return err
			}
			if event.Mark != nil && dice.IntN(marksPerRestart) == 0 {
				break
			}
		}
		sleep(ctx, time.Duration(dice.Int64N(int64(longestAbsence))))
	}
}

// finish follows the run's last write, and judges the feed.
func (c *consumer) finish(ctx context.Context) error {
	last, stored, err := c.markAndScan(ctx)
	if err != nil {
		return err
	}
	c.goal.Store(last.Time)
	defer time.AfterFunc(repairTimeout, c.cancel).Stop()
	if c.running.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if errors.Is(c.failure, context.Canceled) {
		c.failure = fmt.Errorf("after %v on a whole cluster, its last mark is at %d, and the time is past %d", repairTimeout, c.judge.Last().Time, last.Time)
	}
	c.conclude(stored)
	return nil
}

// conclude records the verdict on a consumer that has stopped.
func (c *consumer) conclude(stored []*client.KeyValue) {
	if c.failure == nil {
		c.failure = c.judge.Compare(stored)
	}
	t := &c.tally.feed
	if t.changes, t.marks, t.restarts = c.judge.Changes, c.judge.Marks, c.restarts; c.failure != nil {
		c.broke(&t.findings, "the feed: %v", c.failure)
	}
}

// close may be called on nil.
func (c *consumer) close() {
	if c != nil {
		c.cancel()
		c.running.Wait()
		_ = c.kv.Close() // The run has its verdict.
	}
}
