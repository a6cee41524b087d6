//go:build faults

package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// The second recovery is from a disk that missed the first.
func TestASecondRecoveryReusesNoRevision(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	recoverAndWrite := func(lost ...lab.NodeID) int64 {
		c.within(t, time.Minute, func(context.Context) error {
			_, err := c.runCLI("recover", "--confirm", "--lost", c.lostIDs(t, lost...))
			return err
		})
		return must(c.connect(t).Do(c.ctx, batchOf(client.Put("balance", nil))))(t).Revision
	}
	c.killAll(t, 1, 2, 3)
	c.hold(t, 2*time.Second)
	first := recoverAndWrite(1, 2, 3)
	c.killAll(t, 4, 5)
	c.startAll(t, 3)
	var reused error
	if second := recoverAndWrite(1, 2, 4, 5); second <= first {
		reused = fmt.Errorf("the first write after each recovery had the revisions %d and %d", first, second)
	}
	known.Failure(t, "revisions-after-recovery", reused)
}
