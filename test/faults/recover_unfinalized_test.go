//go:build faults

package faults

import (
	"context"
	"errors"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// A dead node blocks finalizing, so a recovery must work without an epoch, and beside nodes of 0.2.
func TestARecoveryWorksBeforeAndAfterAnUpgradeIsFinal(t *testing.T) {
	t.Parallel()
	previous := buildPrevious(t)
	c := estate{newClusterWith(t, lab.Options{Nodes: 5, Ranges: 3, Programs: running(previous, 1, 4)})}
	u := upgrading{c.cluster, previous}
	// loseAndRecover returns the epoch in which the balance is then served.
	loseAndRecover := func(balance string, lost ...lab.NodeID) uint64 {
		must(c.runCLI("put", raisedKey, balance))(t)
		c.letFollowersHear(t)
		var ids []string
		for _, id := range lost {
			had := c.idsOf(t, c.Nodes[id-1])
			ids = append(ids, had[len(had)-1])
		}
		c.killAll(t, lost...)
		for _, id := range lost {
			check(t, errors.Join(c.Wipe(c.ctx, id), c.SetProgram(present, id)))
		}
		c.startAll(t, lost...)
		c.within(t, settleTimeout, func(context.Context) error {
			if out, err := c.runCLI("recover"); err != nil || !strings.Contains(out, "rebuild 6 ranges") {
				return errors.New(out)
			}
			return nil
		})
		c.confirmRecovery(t, "--lost", strings.Join(ids, ","))
		c.awaitValue(t, raisedKey, balance)
		c.awaitCheck(t)
		kv := must(client.Dial(c.ctx, c.Addrs(), client.Options{}))(t)
		defer kv.Close()
		return must(kv.Do(c.ctx, client.Batch{Then: []client.Op{client.Get(raisedKey)}}))(t).RecoveryEpoch
	}

	if epoch := loseAndRecover("100", 1, 2, 3); epoch != 0 {
		t.Errorf("with a node of 0.2, the recovery started epoch %d", epoch)
	}
	u.roll(t, present, 4)
	u.finalize(t)
	if loseAndRecover("1000", 3, 4, 5) == 0 {
		t.Error("after finalizing, the recovery started no epoch")
	}
	must(c.runCLI("range", "split", "east/{00000005}"))(t)
	c.writeEverywhere(t, "recovered twice").expect(t)
}
