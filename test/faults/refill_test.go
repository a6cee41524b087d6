//go:build faults

package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// flushTables returns once every node has what has been written in its tables. Writing until
// a checkpoint is due would miss a follower that had fallen behind.
func (c cluster) flushTables(t *testing.T) {
	c.hold(t, 6*time.Second+deferredApplyTime) // Followers apply the last write with the next renewal.
	for _, id := range c.IDs() {
		c.whileStopped(t, func(lab.Node) {}, id)
	}
}

// Each of five values in one range is damaged on four nodes, so no replica is whole and each
// value has one good copy. The range is too large to be installed as a batch.
func TestRangeRecoversWithEveryReplicaDamaged(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	kv, values := c.connect(t), make([][]byte, 5)
	key := func(i int) string { return fmt.Sprint(rightHalf, i) }
	for i := range values {
		values[i] = make([]byte, 512<<10)
		rand.Read(values[i])
		check(t, kv.Put(c.ctx, key(i), values[i]))
	}
	c.flushTables(t)
	c.killNodes(t, c.IDs()...)
	for i, n := range c.Nodes {
		for j, value := range values {
			if i != j {
				flipValue(t, n, value)
			}
		}
	}

	c.startNodes(t, c.IDs()...)
	began := time.Now()
	c.within(t, 30*time.Second, func(ctx context.Context) (err error) {
		for i, value := range values {
			err = errors.Join(err, expectValue(ctx, kv, key(i), value))
		}
		return err
	})
	t.Logf("every value was served %v after the nodes started", round(time.Since(began)))

	c.expectRefills(t, key(0), len(c.Nodes))
}

// expectRefills has the range of key scrubbed, which ends with its five replicas alike.
func (c cluster) expectRefills(t *testing.T, key string, least int) {
	t.Helper()
	must(c.runCLI("scrub", "--key", key))(t)
	var refills float64
	for _, n := range c.Nodes {
		refills += must(must(n.Metrics(c.ctx))(t).Sum("leasekeeper_refills_total"))(t)
	}
	if refills < float64(least) {
		t.Errorf("%v replicas were refilled, want at least %d", refills, least)
	}
}

// Two followers are refilled over slow links while their range takes writes. Each has then
// applied far more than its copy has, and must apply that again from its own log.
func TestBusyFollowersAreRefilled(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	kv, damaged := c.connect(t), []lab.NodeID{2, 3}
	value := c.putMiB(t, kv, rightHalf, 4, 4)
	c.flushTables(t)
	c.killNodes(t, damaged...)
	for _, id := range damaged {
		flipValue(t, c.Nodes[id-1], value)
	}
	c.startNodes(t, damaged...)
	c.hold(t, 3*time.Second)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.SlowLink, Nodes: damaged, Rate: 2 << 20}))

	writing, stop := context.WithCancel(c.ctx)
	var writers errgroup.Group
	var written [8]int
	key := func(writer, i int) string { return fmt.Sprint(leftHalf, writer, "/", i) }
	for w := range written {
		writers.Go(func() (err error) {
			for ; writing.Err() == nil && err == nil; written[w]++ {
				err = kv.Put(c.ctx, key(w, written[w]), []byte("written"))
			}
			return err
		})
	}
	_, err := c.runCLI("scrub", "--key", leftHalf)
	stop()
	check(t, errors.Join(err, writers.Wait()))
	c.expectRefills(t, leftHalf, len(damaged))

	// They and one other must now serve the range.
	c.killNodes(t, 1, 4)
	for w, count := range written {
		check(t, expectValue(c.ctx, kv, key(w, count-1), []byte("written")))
	}
	check(t, expectValue(c.ctx, kv, rightHalf+"0", value))
}
