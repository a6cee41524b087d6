// Command transactions times transactions of three parts against a running lab: first one at a
// time between regions, and then at a steady rate through one fee account.
//
//	go run ./test/bench/transactions -addr 127.0.0.1:9000 -rate 2500
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/client"
)

var (
	addr   = flag.String("addr", "127.0.0.1:9000", "a node in the region east")
	rate   = flag.Int("rate", 2500, "transactions a second through the fee account")
	length = flag.Duration("for", 10*time.Second, "how long to keep that up")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	kv, err := client.Dial(ctx, []string{*addr}, client.Options{})
	if err != nil {
		return err
	}
	defer kv.Close()
	for _, region := range []string{"east", "central", "west"} {
		if err := pay(ctx, kv, region, 20, 2*time.Second); err != nil {
			return err
		}
	}
	return pay(ctx, kv, "east", *rate, *length)
}

// pay sends payments from east to the given region. Each is timed from when it was due.
func pay(ctx context.Context, kv *client.Client, region string, perSecond int, length time.Duration) error {
	account := func(region string) string { return fmt.Sprintf("%s/{%08d}/n", region, rand.IntN(100_000)) }
	leg := func(key string, amount int64) client.Part {
		return client.Part{Commuting: true, Batch: client.Batch{Then: []client.Op{client.Add(key, amount, client.AtLeast(-1e9))}}}
	}
	fees := fmt.Sprintf("east/{00000000~fees%d}/n", rand.Uint32())
	waits := make([]time.Duration, int(length.Seconds()*float64(perSecond)))
	var paying sync.WaitGroup
	began := time.Now()
	for i := range waits {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(due))
		paying.Go(func() {
			// A payment that fails shows in the fee account's sum.
			_, _ = kv.Transact(ctx, leg(account("east"), -100), leg(account(region+"/payees"), 99), leg(fees, 1))
			waits[i] = time.Since(due)
		})
	}
	paying.Wait()
	sum, err := kv.Get(ctx, fees)
	if err != nil {
		return err
	}
	slices.Sort(waits)
	at := func(share float64) time.Duration {
		return waits[int(share*float64(len(waits)-1))].Round(time.Millisecond)
	}
	fmt.Printf("to %s at %d a second: %s of %d applied, p50 %v, p99 %v, worst %v\n", region, perSecond, sum.Value, len(waits), at(0.5), at(0.99), at(1))
	return nil
}
