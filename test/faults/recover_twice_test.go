//go:build faults

package faults

import (
	"context"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// The second recovery is from a disk that missed the first.
func TestASecondRecoveryReusesNoRevision(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	recoverAndWrite := func(lost ...lab.NodeID) client.Result {
		c.within(t, time.Minute, func(context.Context) error {
			_, err := c.runCLI("recover", "--confirm", "--lost", c.lostIDs(t, lost...))
			return err
		})
		return must(c.connect(t).Do(c.ctx, batchOf(client.Put("balance", nil))))(t)
	}
	c.killAll(t, 1, 2, 3)
	c.hold(t, 2*time.Second)
	first := recoverAndWrite(1, 2, 3)
	c.killAll(t, 4, 5)
	c.startAll(t, 3)
	if second := recoverAndWrite(1, 2, 4, 5); second.Revision <= first.Revision || second.LeaseSequence <= first.LeaseSequence {
		t.Errorf("the first write after each recovery gave %+v and %+v", first, second)
	}
}
