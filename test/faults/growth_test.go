//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

//lanes:disk
func TestGrowShrinkAndRestart(t *testing.T) {
	c := newLiving(t)
	const ballast = 600
	verify := c.fill(t, ballast, 32<<10, func(i int) string {
		return fmt.Sprintf("%s/{%08d-ballast}", lab.Regions[3*i/ballast], i*c.Merchants/ballast)
	})
	// A few large ranges, whose space nothing but a compaction frees.
	verifyLarge := c.fill(t, 120, 512<<10, func(i int) string {
		return fmt.Sprintf("east/{%08d-large%d}", i%12*c.Merchants/36, i)
	})
	c.awaitEven(t, nodes)

	var joined []lab.Node
	c.plan("growing to twelve", func() {
		for _, region := range lab.Regions {
			joined = append(joined, must(c.Add(c.ctx, region))(t))
		}
		t.Log(c.awaitEven(t, nodes+3))
	})
	// Any bouncing follows the next heartbeats.
	c.plan("staying at twelve", func() { c.hold(t, 2*membership.HeartbeatEvery) })
	moved, share := c.added(t), placement.Replicas*c.Ranges/4
	t.Logf("%d replicas moved, for a share of %d", moved, share)
	if moved > share+share/5 {
		t.Errorf("%d replicas moved, where %d would have done", moved, share)
	}

	var before []int64
	c.plan("shrinking to nine", func() {
		for _, n := range joined {
			before = append(before, tableBytes(n))
			c.command(t, "node", "decommission", fmt.Sprint(c.nodeID(t, n)))
		}
		t.Log(c.awaitEven(t, nodes))
	})
	t.Logf("%d more replicas moved", c.added(t)-moved)
	c.plan("freeing the disks", func() {
		for i, n := range joined {
			c.until(t, func() string {
				if left := tableBytes(n); left > before[i]/5 {
					return fmt.Sprintf("node %d has no replicas, and still %d of %d bytes", n.ID, left, before[i])
				}
				return ""
			})
			t.Logf("node %d went from %d kB to %d kB", n.ID, before[i]/1000, tableBytes(n)/1000)
			check(t, c.Stop(c.ctx, n.ID))
		}
	})

	moved = c.added(t)
	c.plan("restarting each node", func() {
		for _, n := range c.Nodes {
			id := c.nodeID(t, n)
			c.until(t, func() string {
				if verdict, err := c.admin.SafeToStop(c.ctx, &api.NodeRef{NodeId: id}); !verdict.GetSafe() {
					return fmt.Sprintf("node %d is not safe to stop: %v, %v", n.ID, verdict, err)
				}
				return ""
			})
			check(t, c.Stop(c.ctx, n.ID))
			check(t, c.Start(c.ctx, n.ID))
			check(t, n.AwaitReady(c.ctx))
			c.awaitEven(t, nodes)
		}
	})
	if more := c.added(t) - moved; more > share/20 {
		t.Errorf("restarts moved %d replicas", more)
	}
	verify()
	verifyLarge()
}

//lanes:disk
func TestLostDisksAndDeadNodesAreRebuilt(t *testing.T) {
	const deadAfter = 20 * time.Second
	t.Setenv("LEASEKEEPER_DEAD_AFTER", deadAfter.String())
	c := newLiving(t)
	c.awaitEven(t, nodes)
	kill := func(n lab.Node) { check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{n.ID}})) }
	// rebuild waits until no range names the node that n was before lose.
	rebuild := func(how string, n lab.Node, staying int, lose func()) time.Duration {
		old, moved := &api.NodeRef{NodeId: c.nodeID(t, n)}, c.added(t)
		lost := must(c.admin.Remaining(c.ctx, old))(t).Replicas
		began := time.Now()
		lose()
		c.until(t, func() string {
			if left, err := c.admin.Remaining(c.ctx, old); err != nil || left.Replicas > 0 || left.Unknown {
				return fmt.Sprintf("%s: %v remain (%v)", how, left, err)
			}
			return ""
		})
		took := time.Since(began)
		c.awaitEven(t, staying)
		t.Logf("%s: %d replicas were rebuilt in %v, and nodes were even after %v and %d moves",
			how, lost, round(took), round(time.Since(began)), c.added(t)-moved)
		return took
	}

	wiped := c.Nodes[3]
	rebuild("a wiped disk", wiped, nodes, func() {
		check(t, c.Wipe(c.ctx, wiped.ID))
		check(t, c.Start(c.ctx, wiped.ID))
	})

	restored, backup := c.Nodes[4], t.TempDir()
	kill(restored)
	check(t, os.CopyFS(backup, os.DirFS(restored.Dir)))
	check(t, c.Start(c.ctx, restored.ID))
	c.awaitEven(t, nodes)
	rebuild("an old copy", restored, nodes, func() {
		check(t, c.Wipe(c.ctx, restored.ID))
		check(t, os.CopyFS(restored.Dir, os.DirFS(backup)))
		check(t, c.Start(c.ctx, restored.ID))
	})

	dead := c.Nodes[5]
	if took := rebuild("a dead node", dead, nodes-1, func() { kill(dead) }); took < deadAfter-membership.HeartbeatEvery {
		t.Errorf("the node's replicas were gone after %v, and it had %v to come back", took, deadAfter)
	}
	// It comes back with replicas that nobody will tell it about.
	c.plan("the dead node's return", func() {
		check(t, c.Start(c.ctx, dead.ID))
		t.Log(c.awaitEven(t, nodes))
	})
}

//lanes:disk
func TestLostRegionIsRebuiltOnlyOnCommand(t *testing.T) {
	const deadAfter = 15 * time.Second
	t.Setenv("LEASEKEEPER_DEAD_AFTER", deadAfter.String())
	c := newLiving(t)
	c.awaitEven(t, nodes)
	west := must(c.InRegion("west"))(t)
	var ids []uint32
	for _, n := range west {
		ids = append(ids, c.nodeID(t, must(c.Node(n))(t)))
	}
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: west}))
	c.hold(t, deadAfter+2*membership.HeartbeatEvery)
	if moved := c.added(t); moved > 0 {
		t.Errorf("%d replicas moved with no command", moved)
	}
	c.plan("decommissioning the region", func() {
		for _, id := range ids {
			c.command(t, "node", "decommission", fmt.Sprint(id))
		}
	})
	c.until(t, func() string {
		if status, err := c.admin.Status(c.ctx, &api.StatusRequest{}); err != nil || status.User.Leased < uint64(c.Ranges) || status.User.UnderReplicated > 0 {
			return fmt.Sprintf("%v (%v)", status.GetUser(), err)
		}
		return ""
	})
	t.Logf("%d replicas moved, for %d lost", c.added(t), c.Ranges*4/3)
}

//lanes:quiet
func TestOneMerchantMoves(t *testing.T) {
	c := newLiving(t)
	c.awaitEven(t, nodes)
	const merchant = "east/{00000042}"
	group := keys.GroupSpan([]byte(merchant))
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	// The ledger's traffic seldom comes to this merchant, so it gets its own.
	var writer sync.WaitGroup
	var worst time.Duration
	writer.Go(func() {
		for ctx.Err() == nil {
			began := time.Now()
			if err := c.kv.Put(c.ctx, merchant+"/note", nil); err != nil {
				t.Error(err)
				return
			}
			worst = max(worst, time.Since(began))
		}
	})
	c.plan("moving a merchant", func() { c.command(t, "placement", "set", merchant, "west,central,east", "--wait") })
	stop()
	writer.Wait()
	if t.Logf("the merchant's own worst wait was %v", round(worst)); worst > plannedWait {
		t.Errorf("the limit is %v", plannedWait)
	}

	c.awaitEven(t, nodes)
	var got []string
	for _, r := range c.ranges(t, api.Space_SPACE_USER, "east/{00000041}", "east/{00000044}") {
		regions := map[string]int{}
		for _, replica := range r.Range.Replicas {
			regions[replica.Region]++
		}
		got = append(got, fmt.Sprintf("to %s: %v", r.Range.End, regions))
	}
	if want := []string{
		"to " + merchant + ": map[central:2 east:2 west:1]",
		"to " + string(group.End) + ": map[central:2 east:1 west:2]",
		"to east/{00000075}: map[central:2 east:2 west:1]",
	}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestRangesAndTheDirectorySplitBySize(t *testing.T) {
	const limit, value, groups = 64 << 10, 4 << 10, 512
	t.Setenv("LEASEKEEPER_RANGE_SIZE", fmt.Sprint(limit))
	c := newLiving(t)
	var small, huge func()
	c.plan("splitting by size", func() {
		huge = c.fill(t, 8*limit/value, value, func(i int) string { return fmt.Sprintf("bulk/{0256}/%d", i) })
		small = c.fill(t, groups, value, func(i int) string { return fmt.Sprintf("bulk/{%04d}/key", i) })
		c.until(t, func() string {
			alone := false
			for _, r := range c.ranges(t, api.Space_SPACE_USER, "bulk/", "bulk0") {
				span, inside := keys.Span{Start: r.Range.Start, End: r.Range.End}, 0
				if len(keys.Group(span.Start)) != len(span.Start) {
					t.Fatalf("range %v starts inside a key group", span)
				}
				for i := range groups {
					if span.Contains(fmt.Appendf(nil, "bulk/{%04d}", i)) {
						inside++
					}
				}
				if inside*value > limit+limit/8 {
					return fmt.Sprintf("range %v has %d bytes", span, inside*value)
				}
				alone = alone || string(span.Start) == "bulk/{0256}" && string(span.End) == "bulk/{0256~"
			}
			if !alone || len(c.ranges(t, api.Space_SPACE_SYSTEM, "", "")) == c.Formed().System {
				return fmt.Sprintf("the directory has not split, or the huge group is not alone (%v)", alone)
			}
			return ""
		})
	})
	made, least := len(c.ranges(t, api.Space_SPACE_USER, "bulk/", "bulk0")), groups*value/limit
	t.Logf("%d ranges' worth of data is in %d, and there are %d system ranges", least, made, len(c.ranges(t, api.Space_SPACE_SYSTEM, "", "")))
	if made > 3*least {
		t.Errorf("%d ranges would have done", 2*least)
	}
	small()
	huge()
	// A new client knows only what the directory tells it.
	c.command(t, "scan", "--keys-only")
}

func TestRangesSplitByLoad(t *testing.T) {
	const limit, readers = 200, 6
	t.Setenv("LEASEKEEPER_SPLIT_LOAD", fmt.Sprint(limit))
	c := newLiving(t)
	for _, start := range []string{"a-group/", "a-line/", "a-spread/", "b"} {
		c.command(t, "range", "split", start)
	}
	ctx, stop := context.WithCancel(c.ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	// Each range gets three times the limit.
	for _, key := range []func(n int) string{
		func(n int) string { return fmt.Sprintf("a-group/{1}/%d", n%100) },
		func(int) string { return fmt.Sprintf("a-line/%d", time.Now().UnixNano()) },
		func(n int) string { return fmt.Sprintf("a-spread/{%02d}", n*37%100) },
	} {
		for reader := range readers {
			load.Go(func() {
				ticks := time.NewTicker(readers * time.Second / (3 * limit))
				defer ticks.Stop()
				for n := reader * 17; ctx.Err() == nil; n++ {
					if _, err := c.kv.Get(c.ctx, key(n)); !errors.Is(err, client.ErrNotFound) {
						t.Errorf("reading a key that was never written: %v", err)
						return
					}
					<-ticks.C
				}
			})
		}
	}
	count := func(prefix string) int { return len(c.ranges(t, api.Space_SPACE_USER, prefix+"/", prefix+"0")) }
	c.plan("splitting by load", func() {
		c.until(t, func() string {
			if n := count("a-spread"); n < 4 {
				return fmt.Sprintf("three ranges' worth of load is on %d", n)
			}
			return ""
		})
	})
	if group, line := count("a-group"), count("a-line"); group != 1 || line != 1 {
		t.Errorf("one busy group is in %d ranges, and keys that only rise are in %d: no split helps either", group, line)
	}
}
