//go:build faults

package faults

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// timeReads has some callers read in turn, each as soon as it has its last answer, and
// returns the waits in order.
func timeReads(ctx context.Context, read keyReader, callers int, length time.Duration) (waits []time.Duration, err error) {
	var (
		mu    sync.Mutex
		group errgroup.Group
	)
	for end := time.Now().Add(length); callers > 0; callers-- {
		group.Go(func() error {
			for began := time.Now(); began.Before(end); began = time.Now() {
				if _, err := read(ctx); err != nil {
					return err
				}
				mu.Lock()
				waits = append(waits, time.Since(began))
				mu.Unlock()
			}
			return nil
		})
	}
	err = group.Wait()
	slices.Sort(waits)
	return waits, err
}

// stalledSyncs counts the node's syncs that were long enough for it to have said that it had stalled.
func (c cluster) stalledSyncs(t *testing.T, n lab.Node) uint64 {
	const stall = 50 * time.Millisecond
	syncs := must(n.Metrics(c.ctx))(t)["leasekeeper_log_sync_seconds"].GetMetric()[0].GetHistogram()
	var quick uint64
	for _, bucket := range syncs.GetBucket() {
		if bucket.GetUpperBound() <= stall.Seconds() {
			quick = bucket.GetCumulativeCount()
		}
	}
	return syncs.GetSampleCount() - quick
}

// readUsage returns the CPU time of all the nodes, and how many reads the holder has held.
// A build that holds none has no such metric.
func (c cluster) readUsage(t *testing.T, holder lab.Node) (cpu time.Duration, held float64, counted bool) {
	c.hold(t, 200*time.Millisecond) // Counters are published once a tick.
	for _, n := range c.Nodes {
		cpu += time.Duration(must(n.Meter(c.ctx))(t).CPUSeconds * float64(time.Second))
	}
	held, err := must(holder.Metrics(c.ctx))(t).Sum("leasekeeper_held_reads_total")
	return cpu, held, err == nil
}

// A read that has crossed from another process's router is stamped, and costs no round trip.
// Run with -v for what a read costs through each API.
func TestOnlyReadsThatBeginAtTheHolderWaitForAPeer(t *testing.T) {
	c := newClusterOf(t, 6, steadyRanges)
	probed, kv := c.writeProbe(t), c.connect(t)
	byClient := func(*grpc.ClientConn, string) keyReader { return readByClient(kv, probeKey) }
	for _, way := range []struct {
		name     string
		reader   func(*grpc.ClientConn, string) keyReader
		atHolder bool
	}{
		{"the Go client", byClient, false},
		{"Do, at a neighbour", readByDo, false},
		{"etcd, at a neighbour", readByEtcd, false},
		{"Do, at the holder", readByDo, true},
		{"etcd, at the holder", readByEtcd, true},
	} {
		// measure reports false if the lease moved meanwhile, as it may to even out the load.
		// So it does if the holder's disk stalled, since its reads then go through a neighbour, which stamps them.
		measure := func(callers int) bool {
			holder, lease := c.settledHolder(t, probed)
			home := must(c.InRegion(holder.Region))(t)
			entry := home[slices.IndexFunc(home, func(id lab.NodeID) bool { return (id == holder.ID) == way.atHolder })]
			read := way.reader(dialNode(t, must(c.Node(entry))(t)), probeKey)
			stalls := c.stalledSyncs(t, holder)
			must(timeReads(c.ctx, read, 1, 400*time.Millisecond))(t) // A new stream's samples are too young.

			cpuBefore, heldBefore, _ := c.readUsage(t, holder)
			waits := must(timeReads(c.ctx, read, callers, 2*time.Second))(t)
			cpu, held, counted := c.readUsage(t, holder)
			if _, after := c.settledHolder(t, probed); after != lease {
				t.Logf("%s: the lease changed from %d to %d", way.name, lease.Sequence, after.Sequence)
				return false
			}
			n, share := len(waits), (held-heldBefore)/float64(len(waits))
			t.Logf("%-20s %2d callers: %6d reads/s, median %6v, p99 %7v, %6v of the nodes' CPU each, %5.1f%% held", way.name, callers, n/2,
				waits[n/2].Round(time.Microsecond), waits[n*99/100].Round(time.Microsecond), ((cpu - cpuBefore) / time.Duration(n)).Round(time.Microsecond), 100*share)
			if way.atHolder && share < 1 && c.stalledSyncs(t, holder) > stalls {
				t.Logf("%s: the holder's disk stalled", way.name)
				return false
			}
			if !counted || !way.atHolder && share > 0.05 || way.atHolder && share < 1 {
				t.Errorf("%s: %.1f%% of the reads were held", way.name, 100*share)
			}
			return true
		}
		for _, callers := range []int{1, 32} {
			for moves := 0; !measure(callers); moves++ {
				if moves == 2 {
					t.Fatalf("%s: the reads do not stay at one holder", way.name)
				}
			}
		}
	}
}
