//go:build faults

package faults

import (
	"context"
	crand "crypto/rand"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// bystanderLimit is the longest that one client may make another wait.
	bystanderLimit = 500 * time.Millisecond
	costlyFor      = 8 * time.Second
	costlyRanges   = 30
	// costlyMemory is an idle node's 200 MiB, the lab's cache, four write buffers, the largest
	// budget for requests and responses, and the garbage that a busy node may keep.
	costlyMemory = (200 + 128 + 4*32 + 512 + 256) << 20
)

var costlySeed = flag.Uint64("costly-seed", 0, "the seed of the costly requests, to repeat a run (default a new one)")

// costly is a cluster with one client that is about to do its worst.
type costly struct {
	cluster
	kv *client.Client
}

func newCostly(t *testing.T) costly {
	c := newClusterOf(t, lab.MinNodes, costlyRanges)
	return costly{c, c.connect(t)}
}

// merchant returns the nth merchant of a range.
func (c costly) merchant(userRange, n int) ledger.Merchant {
	number := userRange%costlyRanges*lab.MerchantsPerRange + n
	return ledger.Merchant{Region: lab.Regions[number*len(lab.Regions)/c.Merchants], Number: uint32(number)}
}

// group returns the start of the keys of a group that shares its range with a bystander.
func (c costly) group(n int) string {
	return fmt.Sprintf("%v!costly/", c.merchant(n, 1+n/costlyRanges))
}

func noise(size int) []byte {
	value := make([]byte, size)
	crand.Read(value)
	return value
}

func itemKey(prefix string, i int) string { return fmt.Sprintf("%s%07d", prefix, i) }

// eachItem runs op on so many keys under prefix, in batches of about 256 KB.
func (c costly) eachItem(t *testing.T, prefix string, count, size int, op func(key string) client.Op) {
	var all errgroup.Group
	all.SetLimit(8)
	for first, step := 0, min(max(256<<10/max(size, 1), 1), 1000); first < count; first += step {
		var b client.Batch
		for i := first; i < min(first+step, count); i++ {
			b.Then = append(b.Then, op(itemKey(prefix, i)))
		}
		all.Go(func() error {
			_, err := c.kv.Do(c.ctx, b)
			return err
		})
	}
	check(t, all.Wait())
}

func (c costly) fill(t *testing.T, prefix string, count, size int) {
	c.eachItem(t, prefix, count, size, func(key string) client.Op { return client.Put(key, noise(size)) })
}

// drain deletes the keys one by one, as the consumer of a queue does.
func (c costly) drain(t *testing.T, prefix string, count int) {
	c.eachItem(t, prefix, count, 0, client.Delete)
}

// unwantedChanges counts every acquisition but those that ended a move to even out the load,
// and the first of each range that a split has made.
func (c costly) unwantedChanges(t *testing.T) int {
	changes := c.leaseChanges(t)
	return changes.acquired - changes.balanced - changes.splits + changes.failedMoves
}

// harmless runs work while another client posts to a merchant of every range. That one must
// never wait long, no lease may be lost, and no node may outgrow its memory. A lease may
// still be handed over to even out the load.
//
//lanes:quiet
func (c costly) harmless(t *testing.T, work func()) {
	other := c.connect(t)
	var posts atomic.Int64
	post := func(userRange int) error {
		account := fmt.Sprintf("%v!bystander/", c.merchant(userRange, 0))
		_, err := other.Do(c.ctx, batchOf(client.Add(account+"balance", 1), client.Put(itemKey(account, int(posts.Add(1))), noise(200))))
		return err
	}
	for userRange := range costlyRanges {
		check(t, post(userRange))
	}
	before := c.unwantedChanges(t)

	var bystanders errgroup.Group
	var done atomic.Bool
	taken := make([]waits, costlyRanges)
	for userRange := range costlyRanges {
		bystanders.Go(func() error {
			for !done.Load() {
				began := time.Now()
				if err := post(userRange); err != nil {
					return err
				}
				taken[userRange] = append(taken[userRange], time.Since(began))
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		})
	}
	func() {
		defer done.Store(true)
		work()
	}()
	if err := bystanders.Wait(); err != nil {
		t.Errorf("another client's post failed: %v", err)
	}

	all, lost := slices.Concat(taken...), c.unwantedChanges(t)-before
	var peak uint64
	for _, n := range c.Nodes {
		peak = max(peak, must(n.PeakMemory())(t))
	}
	t.Logf("another client's %d posts: p50 %v, p99 %v, worst %v; %d leases lost; the largest node peaked at %d MiB",
		len(all), round(all.percentile(50)), round(all.percentile(99)), round(all.percentile(100)), lost, peak>>20)
	switch worst := all.percentile(100); {
	case worst > busyWait:
		t.Errorf("even on a busy machine the limit on waits is %v", busyWait)
	case worst > bystanderLimit:
		known.Failure(t, "waits-without-spare-cpu", fmt.Errorf("the limit on waits is %v", bystanderLimit))
	}
	if lost > 0 || peak > costlyMemory {
		t.Errorf("the limits are no lease lost and %d MiB", costlyMemory>>20)
	}
}

// repeat has so many callers send batches for costlyFor, and returns how many were answered.
// Any other must fail as one to try again, or as past a limit.
func (c costly) repeat(t *testing.T, callers int, next func(caller int) client.Batch) (answered int64) {
	ctx, cancel := context.WithTimeout(c.ctx, costlyFor)
	defer cancel()
	var all errgroup.Group
	var results atomic.Int64
	for caller := range callers {
		all.Go(func() error {
			for ctx.Err() == nil {
				switch _, err := c.kv.Do(ctx, next(caller)); {
				case err == nil:
					results.Add(1)
				case !retryable(err) && !errors.Is(err, client.ErrInvalid):
					return err
				}
			}
			return nil
		})
	}
	check(t, all.Wait())
	t.Logf("%d costly requests were answered", results.Load())
	if results.Load() == 0 {
		t.Error("the costly client must be served too")
	}
	return results.Load()
}

func batchOf(ops ...client.Op) client.Batch { return client.Batch{Then: ops} }

func firstOf(prefix string) client.Op {
	return client.Scan(client.Prefix(prefix), client.ScanOptions{MaxKeys: 1})
}

func TestThousandScansOverDeletedKeys(t *testing.T) {
	c := newCostly(t)
	queue := c.group(0) + "q/"
	c.fill(t, queue, 100_000, 16)
	c.drain(t, queue, 100_000)
	ops := append(slices.Repeat([]client.Op{firstOf(queue)}, 1000), client.Add(c.group(0)+"polls", 1))
	c.harmless(t, func() {
		if result, err := c.kv.Do(c.ctx, batchOf(ops...)); err != nil || result.Ops[1000].Number != 1 {
			t.Errorf("the batch must apply once, and its error was %v", err)
		}
	})
}

func TestDrainedQueueBecomesCheapToPoll(t *testing.T) {
	c := newCostly(t)
	queue := c.group(0) + "q/"
	c.fill(t, queue, 30_000, 4<<10)
	c.drain(t, queue, 30_000)
	c.harmless(t, func() {
		c.repeat(t, 4, func(int) client.Batch { return batchOf(firstOf(queue), client.Add(c.group(0)+"polls", 1)) })
	})
	// Each of these took over 5 ms while the deleted keys were there.
	const polls, limit = 1000, time.Second
	began := time.Now()
	must(c.kv.Do(c.ctx, batchOf(slices.Repeat([]client.Op{firstOf(queue)}, polls)...)))(t)
	if t.Logf("%d polls then took %v", polls, round(time.Since(began))); time.Since(began) > limit {
		t.Errorf("they may take %v", limit)
	}
}

func TestManyRangeDeletesAtOnce(t *testing.T) {
	const groups, each = 60, 10_000
	c := newCostly(t)
	for g := range groups {
		c.fill(t, c.group(g), each, 8)
	}
	c.harmless(t, func() {
		var all errgroup.Group
		for g := range groups {
			all.Go(func() error {
				deleted, err := c.kv.DeleteRange(c.ctx, client.Prefix(c.group(g)))
				if err == nil && deleted != each {
					err = fmt.Errorf("deleted %d keys of %d", deleted, each)
				}
				return err
			})
		}
		check(t, all.Wait())
	})
}

func TestHundredsOfLargePutsInFlight(t *testing.T) {
	c, value := newCostly(t), noise(1<<20)
	c.harmless(t, func() {
		c.repeat(t, 500, func(caller int) client.Batch { return batchOf(client.Put(c.group(caller%costlyRanges)+"large", value)) })
	})
}

// dialKV returns a connection of its own to each node, on which a stream takes 64 KiB unread.
func (c costly) dialKV(t *testing.T) (kvs []api.KVClient) {
	for _, addr := range c.Addrs() {
		conn := must(grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10)))(t)
		t.Cleanup(func() { check(t, conn.Close()) })
		kvs = append(kvs, api.NewKVClient(conn))
	}
	return kvs
}

// largeScan stores 4 MB, and returns a request for all of it.
func (c costly) largeScan(t *testing.T) *api.Request {
	c.fill(t, c.group(0), 400, 10_000)
	span := client.Prefix(c.group(0))
	scan := &api.Op_Scan{Scan: &api.Scan{Start: []byte(span.Start), End: []byte(span.End)}}
	return &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: scan}}}}
}

func TestThousandCallersScanMegabytesEach(t *testing.T) {
	c := newCostly(t)
	req, kvs := c.largeScan(t), c.dialKV(t)
	c.harmless(t, func() {
		ctx, cancel := context.WithTimeout(c.ctx, costlyFor)
		defer cancel()
		var callers sync.WaitGroup
		var whole atomic.Int64
		for caller := range 1000 {
			callers.Go(func() {
				for ctx.Err() == nil {
					resp, err := kvs[caller%len(kvs)].Do(ctx, req)
					if err != nil || resp.Error != nil {
						time.Sleep(time.Duration(max(resp.GetError().GetRetryAfterMillis(), 100)) * time.Millisecond)
					} else if len(resp.Result.Results[0].Kvs) == 400 {
						whole.Add(1)
					}
				}
			})
		}
		callers.Wait()
		if t.Logf("%d scans were answered", whole.Load()); whole.Load() == 0 {
			t.Error("some must be")
		}
	})
}

func TestStreamsThatAskForMegabytesAndNeverRead(t *testing.T) {
	c := newCostly(t)
	req, kvs := c.largeScan(t), c.dialKV(t)
	c.harmless(t, func() {
		ctx, leave := context.WithCancel(c.ctx)
		defer leave()
		for i := range 3000 {
			stream := must(kvs[i%len(kvs)].Stream(ctx))(t)
			check(t, stream.Send(&api.Requests{Requests: slices.Repeat([]*api.Request{req}, 5)}))
		}
		c.hold(t, costlyFor/2)
		leave()
		c.hold(t, costlyFor/2)
	})
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	if page, err := c.kv.Scan(ctx, client.Prefix(c.group(0)), client.ScanOptions{}); err != nil {
		t.Errorf("a large scan after they had left returned %v and %v", page, err)
	}
}

func TestResultsKeptForRetriesAreBounded(t *testing.T) {
	c := newCostly(t)
	data, counter := c.group(0)+"data/", c.group(0)+"calls"
	c.fill(t, data, 100, 10_000)
	read := client.Scan(client.Prefix(data), client.ScanOptions{})
	counted := ranges.ID(must(c.connect(t).Do(c.ctx, batchOf(client.Add(counter, 1))))(t).Range)
	c.harmless(t, func() {
		// On each holder, results of a megabyte may take half of the largest burst, and then 4 MiB a second.
		const eachHolder = (64<<20 + 4<<20*int64(costlyFor/time.Second)) / 1_000_000
		_, before := c.settledHolder(t, counted)
		answered := c.repeat(t, 8, func(int) client.Batch { return batchOf(client.Add(counter, 1), read) })
		_, after := c.settledHolder(t, counted)
		home := must(c.InRegion(c.merchant(0, 1).Region))(t)
		holders := min(int64(after.Sequence-before.Sequence)+1, int64(len(home)))
		if limit := eachHolder * holders; answered > limit {
			t.Errorf("%d results of a megabyte were kept, and the limit is %d", answered, limit)
		}
	})
	// A write with a modest result still has room.
	must(c.kv.Do(c.ctx, batchOf(client.Add(counter, 1), firstOf(data))))(t)
}

// Each caller draws batches that read, write or delete as much as the limits allow, over
// groups of many small keys, a few large ones, and deleted ones.
func TestCostlyRequestsAtRandom(t *testing.T) {
	seed := *costlySeed
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Logf("seed %d", seed)
	const groups, callers, small = 3, 200, 30_000
	c, value := newCostly(t), noise(1<<20)
	for g := range groups {
		c.fill(t, c.group(g)+"small/", small, 16)
		c.fill(t, c.group(g)+"large/", 16, 1<<20)
		c.fill(t, c.group(g)+"gone/", small, 256)
		c.drain(t, c.group(g)+"gone/", small)
	}
	randoms := make([]*rand.Rand, callers)
	for i := range randoms {
		randoms[i] = rand.New(rand.NewPCG(seed, uint64(i)))
	}
	c.harmless(t, func() {
		c.repeat(t, callers, func(caller int) client.Batch {
			r := randoms[caller]
			group, count := c.group(r.IntN(groups)), 1<<r.IntN(10)
			var b client.Batch
			kind := r.IntN(7)
			for range count {
				prefix := group + []string{"small/", "large/", "gone/"}[r.IntN(3)]
				b.Then = append(b.Then, []client.Op{
					client.Scan(client.Prefix(prefix), client.ScanOptions{Reverse: r.IntN(2) == 0, KeysOnly: r.IntN(2) == 0}),
					firstOf(prefix),
					client.Get(itemKey(group+"large/", r.IntN(16))),
					client.Put(itemKey(group+"small/", r.IntN(small)), value[:len(value)/count]),
					client.Put(itemKey(group+"gone/", r.IntN(small)), nil),
					client.Delete(itemKey(group+"small/", r.IntN(small))),
					client.DeleteRange(client.Prefix(group + "gone/")),
				}[kind])
			}
			if r.IntN(2) == 0 {
				b.Then = append(b.Then, client.Add(group+"calls", 1))
			}
			return b
		})
	})
}
