// Command batches gives the nodes' CPU for each of the ledger's calls, alone and in batches, through each
// interface of a running lab. With -hot it posts to one account instead, and watches the size of its key group.
//
//	go run ./test/bench/batches -dir lab
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

var (
	dir      = flag.String("dir", "", "the directory of a lab without TLS")
	accounts = flag.Int("accounts", 10_000, "how many accounts the calls go to, in the region east")
	kinds    = flag.String("kinds", "balance post transfer", "the calls to time")
	ways     = flag.String("ways", "go go-batch grpc grpc-batch stream json json-batch", "the interfaces to time")
	size     = flag.Int("size", 2000, "calls in a batch")
	length   = flag.Duration("for", 3*time.Second, "how long each measurement lasts")
	hot      = flag.Int("hot", 0, "post this many entries a second to one account")
)

// data is that of every entry.
var data = []byte(strings.Repeat("0123456789", 10))

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

type bench struct {
	cluster *lab.Cluster
	cpu     func() time.Duration
	kv      *client.Client
	books   *ledger.Ledger
	conn    *grpc.ClientConn
	service api.LedgerClient
}

func run(ctx context.Context) error {
	cluster, err := lab.Read(*dir)
	if err != nil {
		return err
	}
	kv, err := client.Dial(ctx, cluster.Addrs()[:1], client.Options{})
	if err != nil {
		return err
	}
	defer kv.Close()
	conn, err := rpc.Dial(cluster.Addrs()[0], nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	b := &bench{cluster, workload.LabCPU(cluster), kv, ledger.New(kv), conn, api.NewLedgerClient(conn)}
	if *hot > 0 {
		return b.postToOne(ctx)
	}
	for first := 0; first < *accounts; first += ledger.MaxBatch {
		var openings []ledger.Opening
		for n := first; n < min(first+ledger.MaxBatch, *accounts); n++ {
			openings = append(openings, ledger.Opening{Merchant: b.account(n), Currency: "EUR"})
		}
		if err := firstError(b.books.OpenEach(ctx, openings)); err != nil {
			return err
		}
	}
	for kind := range strings.FieldsSeq(*kinds) {
		for way := range strings.FieldsSeq(*ways) {
			if err := b.measure(ctx, kind, way); err != nil {
				return fmt.Errorf("%s by %s: %w", kind, way, err)
			}
		}
	}
	return nil
}

// account spreads the accounts over the region's ranges.
func (b *bench) account(n int) ledger.Merchant {
	return ledger.Merchant{Region: "east", Number: uint32(1 + n*max(1, b.cluster.Merchants/3 / *accounts))}
}

func newID() string { return fmt.Sprintf("%016x", rand.Uint64()) }

func firstError[Value any](outcomes []ledger.Outcome[Value], err error) error {
	for i := 0; err == nil && i < len(outcomes); i++ {
		err = outcomes[i].Err
	}
	return err
}

// measure keeps about 4,000 calls in flight in batches, or 512 alone.
func (b *bench) measure(ctx context.Context, kind, way string) error {
	callers, each := 512, 1
	if strings.HasSuffix(way, "-batch") || way == "stream" {
		callers, each = min(max(2, 4000 / *size), 64), *size
	}
	var calls atomic.Int64
	var all errgroup.Group
	began, cpu := time.Now(), b.cpu()
	for range callers {
		all.Go(func() error {
			send, err := b.sender(ctx, kind, way)
			for err == nil && time.Since(began) < *length {
				err = send(each)
				calls.Add(int64(each))
			}
			return err
		})
	}
	err := all.Wait()
	n := float64(calls.Load())
	fmt.Printf("%-9s %-11s %7.0f a second, %6.1f µs each\n", kind, way, n/time.Since(began).Seconds(), float64((b.cpu()-cpu).Microseconds())/n)
	return err
}
