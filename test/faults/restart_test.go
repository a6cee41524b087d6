//go:build faults

package faults

import (
	"bytes"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// The second round crashes nodes whose state came from a recovery.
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
