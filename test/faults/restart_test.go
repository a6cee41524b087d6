//go:build faults

package faults

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// The second round crashes nodes whose state came from a recovery.
//
//lanes:disk
func TestEveryAcknowledgedPostSurvivesKillingAllNodes(t *testing.T) {
	c := newCluster(t)
	var acknowledged bytes.Buffer
	for range 2 {
		earlier := acknowledged.Len()
		traffic, abandon := c.load(t, workload.Night, &acknowledged)
		c.hold(t, 8*time.Second)
		check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: c.IDs()}))
		abandon()
		// Requests that the kill caught have failed, and no answer may be wrong.
		if report := traffic.Wait(); report.Wrong > 0 {
			t.Fatal(report.Problems.Err())
		}
		if acknowledged.Len() == earlier {
			t.Fatal("no post was acknowledged before the kill")
		}

		c.up(t, lab.Options{Dir: c.Dir()})
		found := must(workload.Verify(c.ctx, c.ledger(t), bytes.NewReader(acknowledged.Bytes()), workload.DefaultTimeout, func(int64) {}))(t)
		check(t, found.Err())
		t.Logf("all %d acknowledged posts are there, and their %d merchants reconcile", found.Posts, found.Merchants)
	}
}

// The limit is the one that deploy/leasekeeper.service states. A node that overruns its own
// deadline exits without logging that it has stopped, so time alone would not show that.
//
//lanes:quiet
func TestALoadedNodeStopsCleanlyInTime(t *testing.T) {
	const limit = 8 * time.Second
	c := newCluster(t)
	traffic, _ := c.load(t, workload.Night, nil)
	c.hold(t, 5*time.Second)
	began := time.Now()
	check(t, c.Stop(c.ctx, 1))
	took, logged := time.Since(began), must(must(c.Node(1))(t).Output())(t)
	t.Logf("the node stopped in %v", round(took))
	if took > limit || !strings.Contains(logged, "msg=stopped") || strings.Contains(logged, "no peer has taken") {
		t.Errorf("it must hand over every lease and stop cleanly within %v. It logged:\n%s", limit, logged)
	}
	traffic.Stop()
	check(t, traffic.Wait().Err())
}
