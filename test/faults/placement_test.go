//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func (c cluster) nodesIn(region string) (ids []lab.NodeID) {
	for _, n := range c.Nodes {
		if n.Region == region {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// figure sums a metric over the given nodes.
func (c cluster) figure(t *testing.T, name string, ids ...lab.NodeID) (sum int) {
	t.Helper()
	for _, id := range ids {
		sum += int(must(must(c.Nodes[id-1].Metrics(c.ctx))(t).Sum("leasekeeper_" + name))(t))
	}
	return sum
}

// awaitFigure waits until a node's metric is between least and most.
func (c cluster) awaitFigure(t *testing.T, limit time.Duration, name string, id lab.NodeID, least, most int) {
	t.Helper()
	c.within(t, limit, func(context.Context) error {
		if got := c.figure(t, name, id); got < least || got > most {
			return fmt.Errorf("node %d has %s %d, want %d to %d", id, name, got, least, most)
		}
		return nil
	})
}

// bytesRead counts what the nodes have read from files and sockets.
func (c cluster) bytesRead(t *testing.T, ids ...lab.NodeID) (sum uint64) {
	for _, id := range ids {
		pid, _, err := c.Nodes[id-1].Process()
		check(t, err)
		sum += must(must(procfs.NewProc(pid))(t).IO())(t).RChar
	}
	return sum
}

func TestNewHolderReadsNothingToLearnSizes(t *testing.T) {
	t.Parallel()
	const eastern, each = 3, 20
	c := newClusterWith(t, lab.Options{Nodes: 5, Ranges: 3 * eastern, StartFlags: []string{"--cache=8MiB", "--memtable=4MiB"}})
	kv := c.connect(t)
	for i := range eastern {
		c.putMiB(t, kv, fmt.Sprintf("east/{%08d-bulk}", (2*i+1)*c.Merchants/(6*eastern)), each, each)
	}
	c.hold(t, 10*time.Second) // Flushes and compactions read too.
	heirs := c.nodesIn("central")
	before := c.bytesRead(t, heirs...)
	c.killNodes(t, c.nodesIn("east")...)
	c.hold(t, 12*time.Second)
	read := c.bytesRead(t, heirs...) - before
	t.Logf("the new holders read %d kB, for %d MiB of ranges", read/1000, eastern*each)
	if read > each<<20/2 {
		t.Error("that is over half a range")
	}
	if leases := c.figure(t, "user_leases", heirs...); leases < 2*eastern {
		t.Errorf("central has only %d leases", leases)
	}
}

func TestSizesAreExactAfterSplitsAndNameTheLargestGroup(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, lab.Options{Nodes: 5, Ranges: 3, StartFlags: []string{"--range-size=4MiB"}})
	kv := c.connect(t)
	c.putMiB(t, kv, leftHalf, 1, 1)
	c.putMiB(t, kv, rightHalf, 9, 9)
	want := 9 * (len(rightHalf) + 1 + 1<<20)
	c.within(t, 40*time.Second, func(ctx context.Context) error {
		var sizes []string
		for _, n := range c.Nodes {
			for _, series := range must(n.Metrics(c.ctx))(t)["leasekeeper_group_bytes"].GetMetric() {
				sizes = append(sizes, fmt.Sprint(series.Label[0].GetValue(), " ", int(series.Gauge.GetValue())))
			}
		}
		if !slices.Equal(sizes, []string{fmt.Sprint(rightHalf, " ", want)}) {
			return fmt.Errorf("the groups are %q, want one of %d bytes", sizes, want)
		}
		return nil
	})
	for _, id := range c.IDs() {
		c.awaitFigure(t, 20*time.Second, "unmeasured_replicas", id, 0, 0)
		c.awaitFigure(t, 10*time.Second, "data_bytes", id, 10<<20, 10<<20+100_000)
	}
}

func TestFirstNodeOfAReturningRegionKeepsToItsShare(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, lab.Options{Nodes: 12, Ranges: 120, StartFlags: []string{"--dead-after=15s"}})
	east := c.nodesIn("east")
	share := c.figure(t, "replicas", east[0])
	c.killNodes(t, east...)
	c.hold(t, 25*time.Second)
	c.startNodes(t, east[0])
	c.hold(t, 30*time.Second)
	got := c.figure(t, "replicas", east[0])
	t.Logf("the node went from %d replicas to %d", share, got)
	if got > share+share/10 {
		t.Error("that is more than its share")
	}
}

// One key group takes up to 10,000 reads a second, and every other range of its region four. Moving
// those would hold up their callers, and relieve nobody.
func TestHotGroupMovesNoLightLeases(t *testing.T) {
	const perRegion = 60
	c := newClusterOf(t, 5, 3*perRegion)
	kv, east := c.connect(t), c.nodesIn("east")
	c.within(t, 30*time.Second, func(context.Context) error {
		if a, b := c.figure(t, "user_leases", east[0]), c.figure(t, "user_leases", east[1]); max(a, b)-min(a, b) > 3 || a+b != perRegion {
			return fmt.Errorf("east's nodes have %d and %d leases", a, b)
		}
		return nil
	})
	c.hold(t, time.Second) // Counters are published a tick after the leases that they count.
	before := c.figure(t, "lease_moves_total", east...)
	reading, stop := context.WithCancel(c.ctx)
	var readers errgroup.Group
	read := func(key string, every time.Duration) {
		check(t, kv.Put(c.ctx, key, []byte(key)))
		readers.Go(func() (err error) {
			for tick := time.Tick(every); reading.Err() == nil && err == nil; <-tick {
				err = expectValue(c.ctx, kv, key, []byte(key))
			}
			return err
		})
	}
	defer func() {
		stop()
		check(t, readers.Wait())
	}()
	for i := range perRegion {
		read(fmt.Sprintf("east/{%08d-light}", (2*i+1)*c.Merchants/(6*perRegion)), 250*time.Millisecond)
	}
	// Each reader has a key of its own in the group, since a client sends identical reads as one.
	for i := range 100 {
		read(fmt.Sprint(leftHalf, i), 10*time.Millisecond)
	}
	c.hold(t, 12*time.Second)
	if moves := c.figure(t, "lease_moves_total", east...) - before; moves > 0 {
		t.Errorf("%d leases moved", moves)
	}
}

// The log's limits are a 64th of the default, and the snapshot takes long enough for the writes to
// pass them many times over. The lease moves while it is on its way.
func TestRepairOfAHugeGroupConvergesUnderWrites(t *testing.T) {
	t.Parallel()
	const size = 120
	c := newClusterWith(t, lab.Options{Nodes: 5, Ranges: 3, StartFlags: []string{"--log-retention=16MiB", "--snapshot-rate=8MB/s", "--range-size=1GiB"}})
	kv, away := c.connect(t), c.nodesIn("west")[0]
	c.killNodes(t, away)
	value := c.putMiB(t, kv, leftHalf, size, size)
	c.hold(t, 2*time.Second)

	writing, stop := context.WithCancel(c.ctx)
	var writer errgroup.Group
	written := 0
	writer.Go(func() (err error) {
		for tick := time.Tick(20 * time.Millisecond); writing.Err() == nil && err == nil; <-tick {
			written++
			err = kv.Put(c.ctx, rightHalf, value[written:][:512<<10])
		}
		return err
	})
	defer stop()
	c.startNodes(t, away)
	began := time.Now()
	c.hold(t, 5*time.Second)
	must(c.runCLI("placement", "set", "east/", "central,east,west"))(t)
	c.awaitFigure(t, 50*time.Second, "data_bytes", away, size<<20, 2*size<<20)
	c.awaitFigure(t, 20*time.Second, "caught_up", away, 1, 1)
	t.Logf("the replica caught up after %v", round(time.Since(began)))
	stop()
	check(t, errors.Join(writer.Wait(), expectValue(c.ctx, kv, rightHalf, value[written:][:512<<10])))
	c.hold(t, 2*time.Second)
	others := without(c.IDs(), away)
	// Its other ranges may need a small snapshot each, so it is the bytes that tell.
	if read, once := c.bytesRead(t, away), uint64(size<<20+written<<19); read > 2*once || c.figure(t, "snapshots_queued", others...) > 0 {
		t.Errorf("it read %d MiB for %d, and %d snapshots are queued", read>>20, once>>20, c.figure(t, "snapshots_queued", others...))
	}
	t.Logf("%d writes, %d refusals, %d snapshots", written, c.figure(t, "overloads_total", others...), c.figure(t, "snapshots_sent_total", others...))
	must(c.runCLI("scrub", "--key", leftHalf))(t)
}

// Central has missed more of a group than the log keeps, and the majority needs it.
func TestHugeGroupWithFourLiveReplicasHasALease(t *testing.T) {
	const size = 256
	c := newClusterWith(t, lab.Options{Nodes: 5, Ranges: 3, StartFlags: []string{"--log-retention=32MiB", "--range-size=1GiB"}})
	kv, central := c.connect(t), c.nodesIn("central")
	c.killNodes(t, central...)
	value := c.putMiB(t, kv, leftHalf, size, size)
	c.startNodes(t, central...)
	for _, id := range central {
		check(t, c.Nodes[id-1].AwaitReady(c.ctx))
	}
	c.killNodes(t, c.nodesIn("west")...)
	began := time.Now()
	c.within(t, 10*time.Second, func(ctx context.Context) error { return kv.Put(ctx, leftHalf+"new", []byte("new")) })
	t.Logf("the group took a write %v after the failure", round(time.Since(began)))
	for _, id := range central {
		c.awaitFigure(t, 30*time.Second, "data_bytes", id, size<<20, 2*size<<20)
	}
	check(t, expectValue(c.ctx, kv, leftHalf+"0", value))
}

func TestReplicasLeaveANodeBelowItsDiskReserve(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 9, 30)
	kv, low := c.connect(t), c.nodesIn("east")[0]
	value := c.putMiB(t, kv, leftHalf, 2, 2)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.LowDisk, Nodes: []lab.NodeID{low}}))
	began := time.Now()
	c.awaitFigure(t, 50*time.Second, "replicas", low, 0, 0)
	t.Logf("the node was empty after %v", round(time.Since(began)))
	check(t, expectValue(c.ctx, kv, leftHalf+"1", value))
}

//lanes:quiet
func TestNewDiskIsFilledAt64MBASecond(t *testing.T) {
	const ranges, each = 6, 56
	c := newClusterOf(t, 5, ranges)
	kv, wiped := c.connect(t), c.nodesIn("central")[0]
	var keys []string
	for i := range ranges {
		keys = append(keys, fmt.Sprintf("%s/{%08d-bulk}", lab.Regions[3*i/ranges], (2*i+1)*c.Merchants/(2*ranges)))
		c.putMiB(t, kv, keys[i], each, each)
	}
	check(t, c.Wipe(c.ctx, wiped))
	c.startNodes(t, wiped)
	check(t, c.Nodes[wiped-1].AwaitReady(c.ctx))

	var began time.Time
	var worst time.Duration
	c.within(t, time.Minute, func(ctx context.Context) error {
		if began.IsZero() && c.figure(t, "snapshots_queued", without(c.IDs(), wiped)...) > 0 {
			began = time.Now()
		}
		if c.figure(t, "replicas", wiped) >= ranges+c.Formed().System {
			return nil
		}
		// The first region's leases are never on the wiped node, so this times no failover.
		sent := time.Now()
		check(t, kv.Put(ctx, keys[0], nil))
		worst = max(worst, time.Since(sent))
		return errors.New("the new disk lacks replicas")
	})
	rate := ranges * each << 20 / time.Since(began).Seconds() / 1e6
	t.Logf("the disk was filled at %.0f MB/s, and the worst wait was %v", rate, round(worst))
	if rate < 64 || worst > plannedWait {
		t.Errorf("want 64 MB/s, and no wait over %v", plannedWait)
	}
}
