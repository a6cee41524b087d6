// Command feed follows every key of a running lab, beside whatever else is writing to it. It times the
// first mark, the delivery of its own writes, the lag of marks, and then catching up on the whole run.
//
//	go run ./test/bench/feed -addr 127.0.0.1:9000 -for 20s
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/client"
)

const (
	probeEvery  = 10 * time.Millisecond
	probeSuffix = "~probe}"
)

var (
	addr   = flag.String("addr", "127.0.0.1:9000", "any node")
	length = flag.Duration("for", 20*time.Second, "how long to follow")
	maxLag = flag.Duration("max-lag", 0, "how far marks should trail")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

// bench has the times at which each probe's key was acknowledged and delivered.
type bench struct {
	kv           *client.Client
	acknowledged sync.Map
	delivered    map[string]time.Time
	first, last  *client.Mark
	// lags has the age of each mark when the next one came.
	lags []time.Duration
}

func run(ctx context.Context) (err error) {
	b := bench{delivered: map[string]time.Time{}}
	if b.kv, err = client.Dial(ctx, []string{*addr}, client.Options{}); err != nil {
		return err
	}
	defer b.kv.Close()
	if err := b.follow(ctx); err != nil {
		return err
	}
	var delays []time.Duration
	for key, at := range b.delivered {
		if acknowledged, ok := b.acknowledged.Load(key); ok {
			delays = append(delays, at.Sub(acknowledged.(time.Time)))
		}
	}
	report("from a write's acknowledgement to its delivery", delays)
	report("age of the latest mark, just before the next", b.lags)
	return b.catchUp(ctx)
}

func (b *bench) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, changes := time.Now(), 0
	for event, err := range b.kv.Feed(ctx, client.Span{}, client.FeedOptions{MaxLag: *maxLag}) {
		switch {
		case err != nil:
			return err
		case event.Change != nil:
			if changes++; len(event.Change.Puts) == 1 && strings.HasSuffix(string(event.Change.Puts[0].Key), probeSuffix) {
				b.delivered[string(event.Change.Puts[0].Key)] = time.Now()
			}
		case b.first == nil:
			fmt.Println("the first mark took", time.Since(began).Round(time.Millisecond))
			b.first, b.last, began = event.Mark, event.Mark, time.Now()
			go b.probe(ctx)
		default:
			b.lags, b.last = append(b.lags, time.Since(time.UnixMilli(b.last.UnixMilli))), event.Mark
		}
		if b.first != nil && time.Since(began) > *length {
			break
		}
	}
	fmt.Printf("followed %.0f changes a second\n", float64(changes)/time.Since(began).Seconds())
	return nil
}

func (b *bench) probe(ctx context.Context) {
	for n := 0; ctx.Err() == nil; n++ {
		time.Sleep(probeEvery)
		key := fmt.Sprintf("%s/{%08d~%d%s", []string{"east", "central", "west"}[n%3], rand.IntN(100_000), n, probeSuffix)
		b.kv.Start(ctx, client.Batch{Then: []client.Op{client.Put(key, nil)}}, func(_ client.Result, err error) {
			if err == nil {
				b.acknowledged.Store(key, time.Now())
			}
		})
	}
}

func (b *bench) catchUp(ctx context.Context) error {
	began, changes, bytes := time.Now(), 0, 0
	for event, err := range b.kv.Feed(ctx, client.Span{}, client.FeedOptions{Cursor: b.first.Cursor}) {
		if err != nil {
			return err
		} else if event.Mark.GetTime() >= b.last.Time {
			break
		}
		changes, bytes = changes+1, bytes+event.Change.SizeVT()
	}
	fmt.Printf("caught up on %d changes and %d MB in %v\n", changes, bytes/1e6, time.Since(began).Round(time.Millisecond))
	return nil
}

func report(what string, times []time.Duration) {
	if slices.Sort(times); len(times) == 0 {
		return
	}
	at := func(share float64) time.Duration {
		return times[int(share*float64(len(times)-1))].Round(time.Millisecond)
	}
	fmt.Printf("%s: p50 %v, p99 %v, worst %v, of %d\n", what, at(0.5), at(0.99), at(1), len(times))
}
