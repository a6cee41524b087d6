// Command transfers keeps a running lab saturated with payments, and gives their rate, their waits and the nodes' CPU for each.
// It then checks every balance.
//
//	go run ./test/bench/transfers -dir lab -kinds "transfer hot"
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

var (
	dir      = flag.String("dir", "", "the directory of a new lab without TLS")
	accounts = flag.Int("accounts", 3000, "how many accounts take part, in the region east")
	kinds    = flag.String("kinds", "transfer fee hot hot-capture",
		"transfer is between any two accounts, and fee is a hold and its capture with a fee. hot pays one account, and hot-capture holds and captures in one")
	callers = flag.Int("callers", 1024, "how many calls are in flight")
	size    = flag.Int("data", 16, "the bytes of data in each payment")
	length  = flag.Duration("for", 4*time.Second, "how long each kind is timed, after two seconds of warming up")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

type bench struct {
	cluster *lab.Cluster
	books   *ledger.Ledger
	// paid has the balance that each account should have. The first is the busy one.
	paid []atomic.Int64
}

func run(ctx context.Context) error {
	cluster, err := lab.Read(*dir)
	if err != nil {
		return err
	}
	kv, err := client.Dial(ctx, cluster.Addrs()[:1], client.Options{Region: "east"})
	if err != nil {
		return err
	}
	defer kv.Close()
	b := &bench{cluster, ledger.New(kv), make([]atomic.Int64, *accounts)}
	err = b.eachAccount(func(n int) error {
		_, err := b.books.Open(ctx, b.account(n), "EUR")
		return err
	})
	for kind := range strings.FieldsSeq(*kinds) {
		if err == nil {
			err = b.measure(ctx, kind)
		}
	}
	if err != nil {
		return err
	}
	return b.eachAccount(func(n int) error {
		balance, err := b.books.Balance(ctx, b.account(n))
		if want := b.paid[n].Load(); err == nil && balance != want {
			return fmt.Errorf("%s has %d, and was paid %d", b.account(n).Name(), balance, want)
		}
		return err
	})
}

// account spreads the accounts over the region's ranges.
func (b *bench) account(n int) ledger.Merchant {
	return ledger.Merchant{Region: "east", Number: uint32(n * max(1, b.cluster.Merchants/3 / *accounts))}
}

func (b *bench) eachAccount(do func(int) error) error {
	var all errgroup.Group
	all.SetLimit(*callers)
	for n := range *accounts {
		all.Go(func() error { return do(n) })
	}
	return all.Wait()
}

func (b *bench) pay(ctx context.Context, kind string, data []byte) (err error) {
	others := *accounts - 1
	from := 1 + rand.N(others)
	numbers, amounts := []int{from, 1 + (from+rand.N(others-1))%others}, []int64{-2, 2}
	switch kind {
	case "fee":
		numbers, amounts = append(numbers, 0), []int64{-2, 1, 1}
	case "hot":
		numbers[1] = 0
	case "hot-capture":
		numbers[0] = 0
	case "transfer":
	default:
		return fmt.Errorf("there is no kind %q", kind)
	}
	t := ledger.Transfer{ID: fmt.Sprintf("%016x", rand.Uint64()), Data: data}
	for i, n := range numbers {
		t.Legs = append(t.Legs, ledger.Leg{Merchant: b.account(n), Amount: amounts[i]})
		b.paid[n].Add(amounts[i])
	}
	payer := &t.Legs[0]
	if payer.Floor = new(int64(-1e15)); kind == "transfer" || kind == "hot" {
		_, err = b.books.Transfer(ctx, t)
	} else if _, err = b.books.Hold(ctx, payer.Merchant, ledger.Hold{ID: t.ID, Amount: 5, For: time.Hour, Floor: payer.Floor}); err == nil {
		_, err = b.books.Capture(ctx, payer.Merchant, t.ID, t)
	}
	return err
}

func (b *bench) measure(ctx context.Context, kind string) error {
	data, cpu := make([]byte, *size), workload.LabCPU(b.cluster)
	start := time.Now().Add(2 * time.Second)
	end, waits := start.Add(*length), make([][]time.Duration, *callers)
	var all errgroup.Group
	for i := range waits {
		all.Go(func() (err error) {
			for began := time.Now(); err == nil && began.Before(end); began = time.Now() {
				err = b.pay(ctx, kind, data)
				if ended := time.Now(); ended.After(start) && ended.Before(end) {
					waits[i] = append(waits[i], ended.Sub(began))
				}
			}
			return err
		})
	}
	time.Sleep(time.Until(start))
	before := cpu()
	time.Sleep(time.Until(end))
	used := cpu() - before
	err := all.Wait()
	sorted := slices.Sorted(slices.Values(slices.Concat(waits...)))
	if err != nil || len(sorted) == 0 {
		return fmt.Errorf("%s, after %d payments: %w", kind, len(sorted), err)
	}
	at := func(share float64) time.Duration {
		return sorted[int(share*float64(len(sorted)-1))].Round(time.Millisecond)
	}
	fmt.Printf("%-11s %6.0f a second, %4d µs each, p50 %v, p99 %v, worst %v\n",
		kind, float64(len(sorted))/length.Seconds(), used.Microseconds()/int64(len(sorted)), at(0.5), at(0.99), at(1))
	return nil
}
