package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// A hot account gets calls of hotCall posts, of which at most hotCalls are in flight.
	hotCall, hotCalls = 500, 32
	reportEvery       = 5 * time.Second
)

// postToOne posts at the rate of -hot, or as near to it as the cluster allows, and then checks the account.
func (b *bench) postToOne(ctx context.Context) error {
	m := ledger.Merchant{Region: "east", Number: 50_000_000 + rand.N[uint32](1_000_000)}
	var mu sync.Mutex
	var waits []time.Duration
	var calls errgroup.Group
	calls.SetLimit(hotCalls)
	began, sent := time.Now(), int64(0)
	for since, cpu := began, b.cpu(); time.Since(began) < *length; sent += hotCall {
		time.Sleep(time.Until(began.Add(time.Duration(sent) * time.Second / time.Duration(*hot))))
		calls.Go(func() error {
			asked := time.Now()
			_, err := b.books.PostAll(ctx, m, many(hotCall, func() ledger.Posting { return ledger.Posting{ID: newID(), Amount: 1, Data: data} }))
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(asked))
			return err
		})
		if time.Since(since) < reportEvery {
			continue
		}
		mu.Lock()
		latest := slices.Sorted(slices.Values(waits))
		waits = nil
		mu.Unlock()
		took, used, posts := time.Since(since), b.cpu()-cpu, float64(hotCall*len(latest))
		since, cpu = since.Add(took), cpu+used
		oldest, err := b.kv.Scan(ctx, client.Prefix(m.String()+"/e/"), client.ScanOptions{MaxKeys: 1, KeysOnly: true})
		if err != nil || len(latest) == 0 || len(oldest.KeyValues) == 0 {
			return fmt.Errorf("%d calls were answered in %v: %w", len(latest), took, err)
		}
		var first int64
		_, _ = fmt.Sscanf(string(oldest.KeyValues[0].Key[len(m.String()):]), "/e/%012d", &first) // It stays 0 otherwise.
		fmt.Printf("%6.0f posts a second, %5.1f µs each; median %v, worst %v; about %d entries in the group\n", posts/took.Seconds(),
			float64(used.Microseconds())/posts, latest[len(latest)/2].Round(time.Millisecond), latest[len(latest)-1].Round(time.Millisecond), sent-first)
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	found, err := b.books.Reconcile(ctx, m)
	if err == nil && found != (ledger.Statement{Entries: sent, Balance: sent}) {
		err = fmt.Errorf("%d posts have left %+v", sent, found)
	}
	return err
}
