//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// lightLoad is checked traffic that any machine can carry. It returns what ends and judges it.
func (c cluster) lightLoad(t *testing.T) (finish func()) {
	traffic := must(workload.Start(c.ctx, c.ledger(t), workload.Config{Merchants: c.Merchants, Rate: 500, Profile: workload.Day, Seed: newSeed(t, "traffic")}))(t)
	return func() {
		traffic.Stop()
		check(t, traffic.Wait().Err())
	}
}

func (c cluster) leasesOn(t *testing.T, id lab.NodeID) int {
	return c.metric(t, "user_leases", c.Nodes[id-1])
}

func TestThrottledNodeGivesItsLeasesAway(t *testing.T) {
	const victim, limit = 4, 10 * time.Second
	c := newClusterOf(t, 9, 900)
	defer c.lightLoad(t)()
	c.hold(t, 2*time.Second)
	began := time.Now()
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Throttle, Nodes: []lab.NodeID{victim}, By: 15 * time.Millisecond, Every: 200 * time.Millisecond}))
	// A timeout may take the leases before its peers have watched it long enough for a verdict.
	c.within(t, limit, func(context.Context) error {
		if out, err := c.runCLI("status", "--check"); err == nil || !strings.Contains(out, "slower than the rest of its region") {
			return errors.Join(fmt.Errorf("status says:\n%s", out), err)
		}
		return nil
	})
	// A slow node lists no lease whenever its promises have lapsed, so the others are asked. They go on
	// evening out their shares, so each range must be seen on one of them, though not all at one instant.
	awaitElsewhere := func(limit time.Duration) {
		elsewhere := map[ranges.ID]lab.Lease{}
		c.within(t, limit, func(context.Context) error {
			maps.Copy(elsewhere, must(c.Census(c.ctx, victim))(t).Ranges())
			if held := c.Ranges + c.Formed().System - len(elsewhere); held > 0 {
				return fmt.Errorf("%d leases have not left the throttled node", held)
			}
			return nil
		})
	}
	awaitElsewhere(limit - time.Since(began))
	if took := time.Since(began); took > limit {
		t.Errorf("that took %v, and the limit is %v", round(took), limit)
	}
	t.Logf("its leases had left, and status said why, after %v", round(time.Since(began)))
	acquisitions := func() int { return c.metric(t, "lease_acquisitions_total", c.Nodes[victim-1]) }
	before := acquisitions()
	awaitElsewhere(time.Second) // It may have taken one back since that was seen.
	for range 20 {
		if c.hold(t, 500*time.Millisecond); c.leasesOn(t, victim) > 0 || acquisitions() > before {
			t.Fatal("leases have come back to the throttled node")
		}
	}
}

func TestNodeThatKeepsCrashingStopsWinningLeases(t *testing.T) {
	t.Parallel()
	const victim, life = 4, 12 * time.Second
	c := newClusterOf(t, 6, 90)
	defer c.lightLoad(t)()
	var held []int
	for range 5 {
		check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{victim}}))
		check(t, c.Start(c.ctx, victim))
		c.hold(t, life)
		held = append(held, c.leasesOn(t, victim))
	}
	if t.Logf("before each crash it held %v", held); held[0] == 0 || held[3]+held[4] > 0 {
		t.Error("it must win leases back after its first crash, and none after its fourth")
	}
}
