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

	"github.com/prometheus/procfs"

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
	over := flag.Duration("over", 0, "the time over which the clients' starts are spread")
	idle := flag.Duration("idle", 10*time.Second, "how long the nodes are watched before the clients start, and after they have finished")
	flag.Parse()
	cluster, err := lab.Read(*dir)
	if err != nil {
		log.Fatal(err)
	}
	var w wires
	var failed atomic.Int64
	var all sync.WaitGroup
	firsts, serverCPU := make([]time.Duration, *count), workload.LabCPU(cluster)
	idleCPU := func() time.Duration {
		before := serverCPU()
		time.Sleep(*idle)
		return serverCPU() - before
	}
	emptyCPU, emptyMemory := idleCPU(), memory(cluster)
	before, began := serverCPU(), time.Now()
	for i := range *count {
		all.Go(func() {
			time.Sleep(*over * time.Duration(i) / time.Duration(*count))
			began := time.Now()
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
	startCPU := serverCPU() - before - time.Duration(float64(emptyCPU)*float64(time.Since(began))/float64(*idle))
	heldCPU := idleCPU() - emptyCPU
	slices.Sort(firsts)
	each := func(n int64) float64 { return float64(n) / float64(*count) }
	fmt.Printf("%d of %d clients failed. The first answer took %v at the median, and %v at worst.\n",
		failed.Load(), *count, firsts[*count/2].Round(time.Millisecond), firsts[*count-1].Round(time.Millisecond))
	fmt.Printf("For each client: %.1f connections made, %.1f left open, %.0f kB received, %.1f ms of the nodes' CPU.\n",
		each(w.dialled.Load()), each(w.open.Load()), each(w.received.Load())/1000, each(startCPU.Milliseconds()))
	fmt.Printf("Each idle client then costs the nodes %.0f µs a second, and %.0f kB of resident memory.\n",
		each(heldCPU.Microseconds())/idle.Seconds(), each(memory(cluster)-emptyMemory)/1000)
}

// memory returns the bytes of memory that the nodes have to themselves.
func memory(cluster *lab.Cluster) (bytes int64) {
	for _, n := range cluster.Nodes {
		proc, err := procfs.NewProc(n.PID)
		if err != nil {
			log.Fatal(err)
		}
		status, err := proc.NewStatus()
		if err != nil {
			log.Fatal(err)
		}
		bytes += int64(status.RssAnon)
	}
	return bytes
}
