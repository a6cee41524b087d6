//go:build faults

package faults

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// These tests move and restore directories with the default settings.

// confirmCopies gives the operator's word for copies that wait for it, and returns once they are ready.
func (c estate) confirmCopies(t *testing.T, originals []lab.Node, copies []*lab.Outsider) {
	t.Helper()
	confirm := []string{"node", "confirm", "--addr", copies[0].Addr}
	for i, n := range originals {
		c.awaitOutput(t, copies[i].Node, "leasekeeper node confirm")
		confirm = append(confirm, c.firstID(t, n))
	}
	c.within(t, settleTimeout, func(context.Context) error {
		_, err := c.runCLI(confirm...)
		return err
	})
	c.awaitReady(t, copies...)
}

func TestOldMachinesAreRefusedAfterAConfirmedMove(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 9, identityRanges)
	old := c.sharers(t)
	c.killAll(t, old[0].ID, old[1].ID, old[2].ID)
	var moved []*lab.Outsider
	for _, n := range old {
		moved = append(moved, c.startOutsider(t, c.copyOf(t, n)))
	}
	c.confirmCopies(t, old, moved)
	c.expectOriginalsRefused(t, old, moved)
}

func TestAConfirmedStagingCopyStaysApartFromProduction(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	written := c.writeEverywhere(t, "production")
	c.killAll(t, c.IDs()...)
	var copies []lab.OutsiderOptions
	for _, n := range c.Nodes {
		opts := c.copyOf(t, n)
		opts.Flags = []string{"--moved"}
		copies = append(copies, opts)
	}
	staging := c.startTogether(t, copies)
	c.confirmCopies(t, c.Nodes, staging)
	c.expectStagingApart(t, written, copies, staging)
}

// Nothing tells such a machine from a restored disk that replaces a dead one. It may join as a new node, but never as the old one.
func TestAnOldMachineThatStartsWhileItsNodeIsDeadHarmsNobody(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	c.writeEverywhere(t, "before the move")
	old := c.Nodes[2]
	c.killAll(t, old.ID)
	opts := c.copyOf(t, old)
	moved := c.startOutsider(t, opts)
	c.awaitReady(t, moved)
	written := c.writeEverywhere(t, "after the move")
	moved.Kill()

	c.startAll(t, old.ID)
	c.awaitNewID(t, old)
	must(os.Stat(filepath.Join(old.Dir, "set-aside")))(t)
	written.expect(t)

	moved = c.startOutsider(t, opts)
	c.awaitReady(t, moved)
	c.awaitCheck(t)
	expectNothingSetAside(t, c.Nodes[0], c.Nodes[1], moved.Node, c.Nodes[3], c.Nodes[4])
	written.expect(t)
}

// One witness hears of the other history, and restarts before it meets the nodes that go on with it. The other never returns.
func TestWordOfAWrongConfirmationOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	c.confirmAnOldDisk(t)
	c.killAll(t, 4, 5)
	c.startAll(t, 1)
	c.letFollowersHear(t)
	c.killAll(t, 1, 3)
	c.startAll(t, 1, 4, 5)
	c.awaitBothBalances(t, 2)
}
