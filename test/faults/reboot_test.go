//go:build faults

package faults

import (
	"context"
	"os"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// newTrustingEstate starts every node with --trust-disk, so that a rolled-back disk can fork the cluster.
func newTrustingEstate(t *testing.T, nodes, ranges int) estate {
	return estate{newClusterWith(t, lab.Options{Nodes: nodes, Ranges: ranges, StartFlags: []string{"--trust-disk"}})}
}

func (c estate) cutPower(t *testing.T, ids ...lab.NodeID) {
	t.Helper()
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.PowerLoss, Nodes: ids}))
}

func (c estate) expectNoAnswer(t *testing.T) {
	t.Helper()
	if out, err := c.runCLI("get", "--timeout", "4s", raisedKey); err == nil {
		t.Fatalf("the balance reads %q, and no node that is running can know it", out)
	}
}

// awaitRaiseEverywhere requires that the cluster ends up sound, with the raised balance and no second history.
func (c estate) awaitRaiseEverywhere(t *testing.T) {
	t.Helper()
	c.awaitValue(t, raisedKey, "1000")
	c.awaitCheck(t)
	c.awaitValue(t, raisedKey, "1000")
}

// The machine stays up, so its marker shows by itself that the disk has gone back.
func TestADiskThatIsRolledBackWithNoRebootIsNoticedWithNoWitness(t *testing.T) {
	t.Parallel()
	c := newTrustingEstate(t, 5, 3)
	c.raiseAfterCopy(t)
	c.killAll(t, 1, 2, 3)
	memory := c.Nodes[2].RuntimeDir()
	check(t, os.Rename(memory, memory+".kept"))
	check(t, c.RollBackDisk(c.ctx, 3))
	check(t, os.Rename(memory+".kept", memory))
	c.startAll(t, 3, 4, 5)
	c.awaitOutput(t, c.Nodes[2], "before the position in the reboot marker")
	c.expectNoAnswer(t)
	c.startAll(t, 1, 2)
	c.awaitRaiseEverywhere(t)
}

func TestMovedDoesNotVouchForAnOlderCopy(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	var old lab.OutsiderOptions
	c.raiseOnThree(t, func() {
		old = c.copyOf(t, c.Nodes[2])
		c.letFollowersHear(t)
	})
	old.Flags = []string{"--moved"}
	c.startAll(t, 4, 5)
	moved := c.startOutsider(t, old)
	c.awaitOutput(t, moved.Node, "the data directory is a copy")
	c.expectNoAnswer(t)
	c.startAll(t, 1, 2)
	c.awaitOutput(t, moved.Node, "can no longer be the node")
	c.awaitValue(t, raisedKey, "1000")
}

func TestAClusterThatIsMovedByCopyServesOnceItIsConfirmed(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	must(c.runCLI("put", raisedKey, "1000"))(t)
	c.killAll(t, c.IDs()...)
	var copies []lab.OutsiderOptions
	for _, n := range c.Nodes {
		opts := c.copyOf(t, n)
		opts.Flags = []string{"--moved"}
		copies = append(copies, opts)
	}
	moved := c.startTogether(t, copies)
	for _, o := range moved {
		c.awaitOutput(t, o.Node, "leasekeeper node confirm")
	}
	at := "--addr=" + moved[0].Addr
	c.expectRefused(t, "leasekeeper node confirm", "status", "--check", at)
	c.within(t, settleTimeout, func(context.Context) error {
		_, err := c.runCLI("node", "confirm", at, "1", "2", "3", "4", "5")
		return err
	})
	c.awaitCheck(t, at)
	if got := must(c.runCLI("get", at, raisedKey))(t); strings.TrimSpace(got) != "1000" {
		t.Errorf("the balance reads %q", got)
	}
}

func TestARebootBesideTwoDeadNodesServesWithTrustDisk(t *testing.T) {
	t.Parallel()
	c := newTrustingEstate(t, 5, 3)
	c.raiseOnThree(t, func() {})
	c.cutPower(t, 1, 2, 3)
	c.startAll(t, 1, 2, 3)
	c.awaitValue(t, raisedKey, "1000")
}
