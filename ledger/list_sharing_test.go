package ledger

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// slowGroup answers each list as of its arrival, after a delay.
type slowGroup struct {
	delay         atomic.Int64
	newest, reads atomic.Int64
}

func newSlowGroup(delay time.Duration) (*slowGroup, *Ledger) {
	g := new(slowGroup)
	g.delay.Store(int64(delay))
	g.newest.Store(100)
	return g, New(client.Through(g.do))
}

func (g *slowGroup) do(ctx context.Context, req *api.Request) (*api.Response, error) {
	g.reads.Add(1)
	scan, found := req.Batch.ThenOps[0].GetScan(), new(api.OpResult)
	for seq := g.newest.Load(); len(found.Kvs) < int(scan.MaxKeys); seq-- {
		key := shop.keys().entry(liveEntries, seq)
		if key < string(scan.Start) {
			break
		}
		found.Kvs = append(found.Kvs, &api.KeyValue{Key: []byte(key), Value: fmt.Appendf(nil, "v2 %d 1 1 1 2 iddata", seq), ModRevision: seq})
	}
	select {
	case <-time.After(time.Duration(g.delay.Load())):
		return &api.Response{Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{found}}}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestOverlappingListsShareReadsAndMissNoPost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, gap, delay = 500, 100 * time.Microsecond, 20 * time.Millisecond
		g, l := newSlowGroup(delay)
		var lists sync.WaitGroup
		for n := range count {
			posted, limit, began := g.newest.Add(1), 1+n%50, time.Now()
			lists.Go(func() {
				entries, err := l.List(t.Context(), shop, limit)
				if err != nil || len(entries) != limit || entries[0].Seq < posted || time.Since(began) > gatherFor+delay {
					t.Errorf("a list of %d after post %d took %v: %+v, %v", limit, posted, time.Since(began), entries, err)
				}
				for _, e := range entries {
					if string(e.Data) != "data" {
						t.Errorf("another caller has changed entry %d", e.Seq)
					}
					clear(e.Data)
				}
			})
			time.Sleep(gap)
		}
		if lists.Wait(); g.reads.Load() > int64(count*gap/gatherFor+2) {
			t.Errorf("%d lists took %d reads", count, g.reads.Load())
		}
	})
}

func TestAListDoesNotDependOnTheCallerWhoseReadItShares(t *testing.T) {
	for name, timeout := range map[string]time.Duration{"gives up": 10 * time.Millisecond, "waits for long": time.Hour} {
		t.Run("the other caller "+name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, l := newSlowGroup(2 * time.Hour)
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				var others sync.WaitGroup
				defer others.Wait()
				for range 2 {
					others.Go(func() {
						if _, err := l.List(ctx, shop, 5); !errors.Is(err, context.DeadlineExceeded) {
							t.Errorf("an unanswered list got %v", err)
						}
					})
					synctest.Wait()
				}
				time.AfterFunc(2*gatherFor, func() { g.delay.Store(0) })
				began := time.Now()
				if entries := mustList(t, l, shop, 9); len(entries) != 9 || time.Since(began) > min(timeout, sharedPatience) {
					t.Errorf("got %d entries after %v", len(entries), time.Since(began))
				}
			})
		})
	}
}

func TestListsBehindABacklogTakeFewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, gap, delay = 6000, time.Millisecond, 3 * time.Second
		g, l := newSlowGroup(delay)
		var lists sync.WaitGroup
		for range count {
			lists.Go(func() {
				if entries, err := l.List(t.Context(), shop, 5); err != nil || len(entries) != 5 {
					t.Errorf("got %d entries, and %v", len(entries), err)
				}
			})
			time.Sleep(gap)
		}
		if lists.Wait(); g.reads.Load() > count/10 {
			t.Errorf("%d lists took %d reads", count, g.reads.Load())
		}
	})
}
