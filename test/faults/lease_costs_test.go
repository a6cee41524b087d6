//go:build faults

package faults

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
)

func TestHiccupsOfHalfASecondCostABusyNodeNoLease(t *testing.T) {
	t.Parallel()
	const userRanges = 30
	c := newClusterOf(t, 5, userRanges)
	defer c.lightLoad(t)()
	c.hold(t, 2*time.Second)
	before := c.leaseChanges(t)
	victims := must(drill.Hiccup(c.ctx, c.Lab, lab.Isolate, 6*time.Second, rand.New(rand.NewPCG(1, 0))))(t)
	var err error
	if lost := c.leaseChanges(t).lost() - before.lost(); lost > 0 {
		err = fmt.Errorf("%d leases were lost", lost)
		// A hiccup may cost its own node's leases, and no node has half of them.
		if limit := len(victims) * userRanges / 2; lost > limit {
			t.Errorf("%v in %d hiccups, and even the known issue allows only %d", err, len(victims), limit)
		}
	}
	known.Failure(t, "hiccups-move-leases", err)
}

func TestANodeThatRestartsBesideTwoPausedOnesCompletesAMajorityInTime(t *testing.T) {
	t.Parallel()
	recovery := newClusterOf(t, 5, 3).restartBesideTwoPaused(t)
	check(t, drill.Failure{Recovery: lab.Recovery{System: recovery.System, User: recovery.User}}.Err())
}

func (c cluster) restartBesideTwoPaused(t *testing.T) lab.Recovery {
	before := must(c.Census(c.ctx))(t)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Pause, Nodes: []lab.NodeID{1, 4}}))
	c.killNodes(t, 2)
	c.hold(t, 2*time.Second)
	c.startNodes(t, 2)
	return must(c.AwaitRecovery(c.ctx, before, time.Now()))(t)
}
