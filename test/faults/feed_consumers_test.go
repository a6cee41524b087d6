//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/testkit/bank"
	"tallybrook.example/leasekeeper/internal/testkit/feedcheck"
	"tallybrook.example/leasekeeper/ledger"
)

// feedsAt follows feeds at one node, as a program in another language would.
func feedsAt(addr string) client.FollowFunc {
	return func(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
		conn, err := rpc.Dial(addr, nil)
		if err != nil {
			return err
		}
		defer conn.Close()
		stream, err := api.NewFeedClient(conn).Follow(ctx, req)
		for err == nil {
			var resp *api.FeedResponse
			if resp, err = stream.Recv(); err == nil {
				err = deliver(resp)
			}
		}
		return err
	}
}

// lazyConsumer reads its feed of the keys under f/ only when it is told to.
type lazyConsumer struct {
	from  client.Feeder
	opts  client.FeedOptions
	judge feedcheck.Judge
	// next is nil while it has no feed.
	next func() (client.FeedEvent, error, bool)
}

// catchUp reads until a mark has passed the given time, and then compares its copy with the store.
func (l *lazyConsumer) catchUp(ctx context.Context, t *testing.T, kv *client.Client, timestamp int64) {
	for l.judge.Last().GetTime() < timestamp {
		if l.next == nil {
			var stop func()
			l.opts.Cursor, l.opts.MaxLag = l.judge.Resume(), time.Second
			l.next, stop = iter.Pull2(l.from.Feed(ctx, client.Prefix("f/"), l.opts))
			t.Cleanup(stop)
		}
		switch event, err, _ := l.next(); {
		case errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil:
			l.next = nil
		case err != nil:
			t.Fatal(err)
		case event.Mark != nil:
			check(t, l.judge.Mark(event.Mark))
		default:
			check(t, l.judge.Change(event.Change))
		}
	}
	var stored []*api.KeyValue
	for found, err := range kv.All(ctx, client.Prefix("f/"), client.ScanOptions{}) {
		if check(t, err); int(feed.ShardOf(found.Key, uint32(l.opts.Shards))) == l.opts.Shard {
			stored = append(stored, found)
		}
	}
	check(t, l.judge.Compare(stored))
}

// writeEveryKind makes more changes than a node buffers for a feed, and returns a timestamp that follows them.
func writeEveryKind(ctx context.Context, t *testing.T, kv *client.Client, pass int) int64 {
	do := func(ops ...client.Op) int64 { return must(kv.Do(ctx, client.Batch{Then: ops}))(t).Timestamp }
	for i := range 3 {
		var puts []client.Op
		for j := range 100 {
			puts = append(puts, client.Put(fmt.Sprintf("f/{many}/%d%02d", i, j), nil))
		}
		do(puts...)
	}
	for i := range 10 {
		do(client.Put(fmt.Sprintf("f/large/%d/%d", pass, i), make([]byte, 1<<20)))
	}
	part := func(key string) client.Part {
		return client.Part{Batch: client.Batch{Then: []client.Op{client.Put(key, fmt.Append(nil, pass))}}}
	}
	must(kv.Transact(ctx, part("f/a"), part("f/z"), part("west/outside")))(t)
	do(client.Delete("f/large/0/0"))
	return do(client.DeleteRange(client.Span{Start: "f/{many}/010", End: "f/{many}/290"}))
}

func TestFeedsThatAreNotReadHoldNothingUpAndGoOnAfterARestart(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Minute)
	defer cancel()
	kv := c.connect(t)
	consumers := []*lazyConsumer{
		{from: kv}, {from: feedsAt(c.Nodes[1].Addr)},
		{from: kv, opts: client.FeedOptions{Shards: 2}}, {from: feedsAt(c.Nodes[2].Addr), opts: client.FeedOptions{Shard: 1, Shards: 2}},
	}
	catchUp := func(timestamp int64) {
		for _, consumer := range consumers {
			consumer.catchUp(ctx, t, kv, timestamp)
		}
	}
	catchUp(1)
	first := consumers[0].judge.Last().Cursor
	catchUp(writeEveryKind(ctx, t, kv, 0))
	last := writeEveryKind(ctx, t, kv, 1)
	c.killAll(t, 1, 2, 3, 4, 5)
	c.startAll(t, 1, 2, 3, 4, 5)
	catchUp(last)
	c.awaitCheck(t)

	// After a clean stop, no write is applied again.
	for _, n := range c.Nodes {
		check(t, c.Stop(ctx, n.ID))
		check(t, os.RemoveAll(filepath.Join(n.Dir, "history")))
		c.startAll(t, n.ID)
	}
	for _, err := range kv.Feed(ctx, client.Prefix("f/"), client.FeedOptions{Cursor: first}) {
		if !errors.Is(err, client.ErrCompacted) {
			t.Fatalf("with no history left, the feed gave %v", err)
		}
	}
}

func TestTrialBalancesAndNewFeedsAddUpToZeroWhileTransfersRun(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, identityRanges)
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Minute)
	defer cancel()
	kv := c.connect(t)
	books := ledger.New(kv)
	b := must(bank.Start(ctx, bank.Config{Merchants: c.Merchants, Regions: []string{"east", "central", "west"}, Rate: 40, Seed: 1}, books))(t)
	defer b.Stop()
	for range 5 {
		if got := must(books.TrialBalance(ctx, ""))(t); fmt.Sprint(got.Totals) != "map[EUR:0 USD:0]" || got.Accounts != 16 {
			t.Fatalf("the package gave %+v", got)
		}
		if got := must(c.runCLI("ledger", "trial-balance", "--json", "--timeout", "1m"))(t); !strings.Contains(got, `{"totals":{"EUR":"0","USD":"0"},"accounts":"16",`) {
			t.Fatalf("the command gave %s", got)
		}
		if sum := sumToSecondMark(ctx, t, books); sum != 0 {
			t.Fatalf("the entries between a new feed's first two marks add up to %d", sum)
		}
	}
	b.Stop()
	if check(t, b.Settle(ctx, kv, books)); b.Report().Transfers == 0 {
		t.Error("no transfer was made meanwhile")
	}
}

func sumToSecondMark(ctx context.Context, t *testing.T, books *ledger.Ledger) (sum int64) {
	var entries []*ledger.FeedEntry
	var marks []*client.Mark
	for event, err := range books.Feed(ctx, "", client.FeedOptions{MaxLag: time.Second}) {
		if check(t, err); event.Entry != nil {
			entries = append(entries, event.Entry)
		} else if marks = append(marks, event.Mark); len(marks) == 2 {
			break
		}
	}
	for _, e := range entries {
		if e.CommitTime <= marks[1].Time {
			sum += e.Amount
		}
	}
	return sum
}
