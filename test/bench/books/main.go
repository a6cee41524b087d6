// Command books times the calls that go through every account or range of a running lab, by the service of its first node.
//
//	go run ./test/bench/books -dir lab -fill
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

var (
	dir  = flag.String("dir", "", "the directory of a lab without TLS")
	fill = flag.Bool("fill", false, "first give each of the lab's merchants an entry of 1 on each of two days")
)

// first is the earlier of those days.
const first ledger.Date = 20_000

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	cluster, err := lab.Read(*dir)
	if err != nil {
		return err
	}
	conn, err := rpc.Dial(cluster.Addrs()[0], nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	service := api.NewLedgerClient(conn)
	addUp := func(at string, each int) func() error {
		return func() error {
			resp, err := service.TrialBalance(ctx, &api.TrialBalanceRequest{At: at})
			if want := fmt.Sprint(each * cluster.Merchants); err == nil && resp.Totals[""] != want {
				err = fmt.Errorf("the totals are %v, and should be %s", resp.Totals, want)
			}
			return err
		}
	}
	if *fill {
		if err := timed(cluster, "filling", func() error { return post(ctx, cluster) }); err != nil {
			return err
		}
	}
	return errors.Join(
		timed(cluster, "a trial balance", addUp("", 2)),
		timed(cluster, "closing a period", func() error {
			_, err := service.ClosePeriod(ctx, &api.ClosePeriodRequest{Date: first.String()})
			return err
		}),
		timed(cluster, "a trial balance at a date", addUp(first.String(), 1)),
	)
}

// post makes the entries of -fill.
func post(ctx context.Context, cluster *lab.Cluster) error {
	kv, err := client.Dial(ctx, cluster.Addrs(), client.Options{})
	if err != nil {
		return err
	}
	defer kv.Close()
	const perBatch, atOnce = 1000, 16
	books, batches, running := ledger.New(kv), (cluster.Merchants+perBatch-1)/perBatch, new(errgroup.Group)
	running.SetLimit(atOnce)
	for batch := range batches {
		running.Go(func() error {
			var posts []ledger.MerchantPosting
			for number := batch * perBatch; number < min(cluster.Merchants, (batch+1)*perBatch); number++ {
				m := ledger.Merchant{Region: lab.Regions[number*len(lab.Regions)/cluster.Merchants], Number: uint32(number)}
				for day := first; day <= first+1; day++ {
					posts = append(posts, ledger.MerchantPosting{Merchant: m, Posting: ledger.Posting{ID: day.String(), Amount: 1, Effective: day}})
				}
			}
			outcomes, err := books.PostEach(ctx, posts)
			for _, o := range outcomes {
				err = errors.Join(err, o.Err)
			}
			return err
		})
	}
	return running.Wait()
}

// timed prints how long call takes, and all the CPU that the nodes use meanwhile.
func timed(cluster *lab.Cluster, name string, call func() error) error {
	cpu := workload.LabCPU(cluster)
	began, before := time.Now(), cpu()
	err := call()
	fmt.Printf("%s: %.1f s, and %.1f s of the nodes' CPU\n", name, time.Since(began).Seconds(), (cpu() - before).Seconds())
	return err
}
