//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// These tests show open bugs of nodes that are short of CPU or disk. Each watches for a fixed
// time, since the bug may keep an outcome from ever coming.

// firstCores is held by a parallel test that confines its nodes, since labs all choose the same cores.
var firstCores sync.Mutex

// patient is for the writes that only set the scene.
var patient = client.Options{Timeout: 5 * time.Minute}

// One core has as much to do here as each of five has with 120,000 ranges.
func TestAColdStartOnOneCoreKeepsItsLeases(t *testing.T) {
	t.Parallel()
	firstCores.Lock()
	defer firstCores.Unlock()
	const ranges, watchFor = 24_000, 35 * time.Second
	ctx, cancel := context.WithTimeout(suite, watchFor)
	defer cancel()
	var most int
	var fell error
	l, err := lab.Up(ctx, lab.Options{
		Dir: t.TempDir(), Binary: binary, Port: firstPort(t, lab.MinNodes), RTT: &rtt, Nodes: lab.MinNodes, Ranges: ranges, SharedCores: 1,
		Progress: func(state string) {
			var system, user int
			if _, err := fmt.Sscanf(state, "leases: %d system, %d of", &system, &user); err != nil {
				return
			}
			if most = max(most, user); user < most/2 {
				fell = fmt.Errorf("the leases fell from %d to %d", most, user)
			}
		},
	})
	switch {
	case err == nil:
		check(t, l.Down(context.Background()))
	case ctx.Err() == nil:
		t.Fatal(err)
	}
	t.Logf("at most %d of %d ranges had a lease within %v", most, ranges, watchFor)
	if most == 0 {
		fell = errors.New("no range ever had a lease")
	}
	known.Failure(t, "cold-start-on-few-cores", fell)
}

// This is TestNodeFarBehindReturnsOnACappedDisk with little CPU to spare.
func TestCatchingUpOnSharedCoresGivesWayToRequests(t *testing.T) {
	t.Parallel()
	firstCores.Lock()
	defer firstCores.Unlock()
	const missed, load, watchFor = 80 << 20, 3800, 15 * time.Second
	c := newClusterWith(t, lab.Options{Nodes: lab.MinNodes, Ranges: 1200, SharedCores: 2})
	victim := must(c.InRegion("west"))(t)[0]
	check(t, c.Stop(c.ctx, victim))
	c.writeInBulk(t, missed, patient)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.SlowDisk, Nodes: []lab.NodeID{victim}, By: 5 * time.Millisecond, Rate: missed / 5}))
	began := time.Now()
	traffic := c.offer(t, c.ledger(t), workload.Config{Rate: load})
	c.hold(t, steadyFor)

	restarted := time.Now()
	check(t, c.Start(c.ctx, victim))
	c.hold(t, watchFor)
	ended := time.Now()

	report := traffic.finish(t)
	if report.Wrong > 0 || traffic.unretryable != nil {
		t.Error(errors.Join(report.Err(), traffic.unretryable))
	}
	got := traffic.between(restarted, ended)
	t.Logf("before the restart: %v", traffic.between(began, restarted))
	t.Logf("from the restart on: %v", got)
	if 10*got.answered < len(got.waits) {
		t.Error("however short of CPU they are, the nodes must answer a tenth of the requests")
	}
	var slow error
	if got.answered < len(got.waits) || got.waits.percentile(99) > plannedWait {
		slow = fmt.Errorf("every request must be answered, and 99%% within %v", plannedWait)
	}
	if report.Unfinished != "" {
		slow = errors.Join(slow, errors.New(report.Unfinished))
	}
	known.Failure(t, "catching-up-on-shared-cores", slow)
}

func TestANewNodeNeedsLittleMoreDiskThanItsData(t *testing.T) {
	t.Parallel()
	// slack is for what tables take besides their data, and for one compaction's output.
	const ranges, rangeBytes, slack, watchFor = 6000, 50 << 10, 32 << 20, 30 * time.Second
	// With no delay between regions, the data is written and moved sooner.
	c := newClusterWith(t, lab.Options{Nodes: lab.MinNodes, Ranges: ranges, RTT: new(lab.RTT)})
	c.writeInBulk(t, ranges*rangeBytes, patient)
	added := must(c.Add(c.ctx, "west"))(t)
	ctx, cancel := context.WithTimeout(c.ctx, watchFor)
	defer cancel()
	var swollen error
	for ; swollen == nil && ctx.Err() == nil; c.hold(t, 250*time.Millisecond) {
		stored := tableBytes(added)
		metrics, err := added.Metrics(ctx)
		if err != nil {
			continue
		}
		// A node that has not joined yet has no such metric.
		replicas, err := metrics.Sum("leasekeeper_replicas")
		if data := int64(replicas) * rangeBytes; err == nil && stored > 2*data+slack {
			swollen = fmt.Errorf("the new node has %d MiB of tables for %d MiB of data", stored>>20, data>>20)
		}
	}
	known.Failure(t, "new-node-disk", swollen)
}
