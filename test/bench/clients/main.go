// Command clients starts many clients at the same moment, and reports what each costs a lab.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/dial"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

// wires counts what all the clients' connections do.
type wires struct{ dialled, open, received atomic.Int64 }

type wire struct {
	net.Conn
	of    *wires
	close sync.Once
}

func (w *wires) connect(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := dial.TCP(ctx, addr)
	if err != nil {
		return nil, err
	}
	w.dialled.Add(1)
	w.open.Add(1)
	return &wire{Conn: conn, of: w}, nil
}

func (w *wire) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	w.of.received.Add(int64(n))
	return n, err
}

func (w *wire) Close() error {
	w.close.Do(func() { w.of.open.Add(-1) })
	return w.Conn.Close()
}

func main() {
	dir := flag.String("dir", "", "the lab's directory")
	count := flag.Int("clients", 1000, "how many clients start together")
	calls := flag.Int("calls", 4, "how many balances each reads, one a second")
	flag.Parse()
	cluster, err := lab.Read(*dir)
	if err != nil {
		log.Fatal(err)
	}
	var w wires
	var failed atomic.Int64
	var all sync.WaitGroup
	firsts, serverCPU := make([]time.Duration, *count), workload.LabCPU(cluster)
	before, began := serverCPU(), time.Now()
	for i := range *count {
		all.Go(func() {
			// The process ends without closing its clients, so that their connections can be counted.
			kv, err := client.Dial(context.Background(), cluster.Addrs(), client.Options{Certs: cluster.Certs, Connect: w.connect})
			for call := 0; err == nil && call < *calls; call++ {
				_, err = ledger.New(kv).Balance(context.Background(), ledger.Merchant{Region: "east", Number: uint32(rand.N(cluster.Merchants / 3))})
				if call == 0 {
					firsts[i] = time.Since(began)
				}
				time.Sleep(time.Second)
			}
			if err != nil && failed.Add(1) == 1 {
				log.Print(err)
			}
		})
	}
	all.Wait()
	slices.Sort(firsts)
	each := func(n int64) float64 { return float64(n) / float64(*count) }
	fmt.Printf("%d of %d clients failed. The first answer took %v at the median, and %v at worst.\n",
		failed.Load(), *count, firsts[*count/2].Round(time.Millisecond), firsts[*count-1].Round(time.Millisecond))
	fmt.Printf("For each client: %.1f connections made, %.1f left open, %.0f kB received, %.1f ms of the nodes' CPU.\n",
		each(w.dialled.Load()), each(w.open.Load()), each(w.received.Load())/1000, each((serverCPU() - before).Milliseconds()))
}
