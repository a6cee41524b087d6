package state

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// BenchmarkSnapshots moves ranges to a node that is committing to another range
// every millisecond, and reports the longest of those commits.
func BenchmarkSnapshots(b *testing.B) {
	for _, c := range []struct{ ranges, kib, atOnce int }{{2000, 4, 1}, {2000, 4, 32}, {8, 64 << 10, 2}, {1, 2 << 20, 1}} {
		b.Run(fmt.Sprintf("%dx%dKiB/%d", c.ranges, c.kib, c.atOnce), func(b *testing.B) {
			onDisk := func() *node { return open(b, Options{FS: vfs.Default, Dir: b.TempDir(), CacheBytes: 8 << 20}) }
			sender, value, random := onDisk(), make([]byte, 1<<10), rand.NewChaCha8([32]byte{})
			states := make([]*replica.State, c.ranges)
			for i := range states {
				states[i] = sender.create(ranges.ID(i+2), merchant(i), merchant(i+1))
				sender.write(states[i], request(id(now, i), put(merchant(i), "")))
				for k := range c.kib {
					// A post leaves an entry, and a small record of its ID.
					_, _ = random.Read(value)
					sender.w.Put(0, fmt.Appendf(nil, "%s/e/%08d", merchant(i), k), value[128:], 1)
					sender.w.Put(0, fmt.Appendf(nil, "%s/id/%x", merchant(i), value[:8]), value[8:36], 1)
					must(b, sender.w.Commit())
				}
			}
			must(b, sender.Flush())
			for b.Loop() {
				moveAll(b, sender, onDisk(), states, c.atOnce)
			}
		})
	}
}

func moveAll(b *testing.B, sender, receiver *node, states []*replica.State, atOnce int) {
	moving, done := context.WithCancel(b.Context())
	var all, moves errgroup.Group
	moves.SetLimit(atOnce)
	all.Go(func() error {
		defer done()
		for _, st := range states {
			moves.Go(func() error { return move(sender.Snapshot(*st, 1), receiver.Engine) })
		}
		return moves.Wait()
	})
	var worst time.Duration
	busy := receiver.create(1, "west", "")
	for i := 0; moving.Err() == nil; i++ {
		start := time.Now()
		receiver.write(busy, request(id(now, i), add("west", 1)))
		worst = max(worst, time.Since(start))
		time.Sleep(time.Millisecond)
	}
	must(b, all.Wait())
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(worst)/float64(time.Millisecond), "worst-commit-ms")
	b.ReportMetric(float64(memory.HeapSys>>20), "peak-heap-MiB")
	b.ReportMetric(float64(receiver.db.Metrics().Flush.Count), "flushes")
}

func move(snap *Snapshot, to *Engine) error {
	r, w := io.Pipe()
	var sending sync.WaitGroup
	defer sending.Wait()
	defer r.Close()
	sending.Go(func() {
		defer snap.Close()
		_, err := snap.WriteTo(w)
		w.CloseWithError(err)
	})
	in, err := to.Receive(r)
	if err != nil {
		return err
	}
	defer in.Discard()
	if err := in.Stage(); err != nil {
		return err
	}
	return in.Install()
}
