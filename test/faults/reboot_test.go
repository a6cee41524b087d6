//go:build faults

package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// snapshotWithMemory copies machine 3's disk, and returns what puts it back together with the reboot marker,
// as a snapshot of the whole machine would. Nothing then shows that the node has gone back, so it can fork the cluster.
func (c estate) snapshotWithMemory(t *testing.T) (rollBack func()) {
	memory, saved := c.Nodes[2].RuntimeDir(), filepath.Join(t.TempDir(), "memory")
	check(t, errors.Join(exec.CommandContext(c.ctx, "cp", "-Rp", memory, saved).Run(), c.CopyDisk(c.ctx, 3)))
	return func() {
		check(t, errors.Join(c.RollBackDisk(c.ctx, 3), os.RemoveAll(memory), exec.CommandContext(c.ctx, "cp", "-Rp", saved, memory).Run()))
	}
}

func (c estate) cutPower(t *testing.T, ids ...lab.NodeID) {
	t.Helper()
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.PowerLoss, Nodes: ids}))
}

// expectWait requires that every range of a lab of five waits for the rebooted machines, and that
// operators are told. It returns the arguments of the command that they are given.
func (c estate) expectWait(t *testing.T, rebooted ...lab.NodeID) (confirm []string) {
	t.Helper()
	var ids []string
	for _, id := range rebooted {
		ids = append(ids, c.firstID(t, c.Nodes[id-1]))
	}
	slices.Sort(ids)
	confirm = append([]string{"node", "confirm"}, ids...)
	command, all := "leasekeeper "+strings.Join(confirm, " "), c.Formed()
	first := c.Nodes[rebooted[0]-1]
	c.within(t, settleTimeout, func(context.Context) error {
		if waiting := c.metric(t, "ranges_awaiting_proof", first); waiting != all.User+all.System {
			return fmt.Errorf("the metric counts %d waiting ranges, of %d", waiting, all.User+all.System)
		}
		var status struct {
			Waiting struct {
				User    []uint64 `json:"user_ranges"`
				System  []uint64 `json:"system_ranges"`
				Command string
			}
		}
		out, err := c.runCLI("status", "--json")
		if err != nil {
			return err
		}
		check(t, json.Unmarshal([]byte(out), &status))
		if w := status.Waiting; len(w.User) != all.User || len(w.System) != all.System || w.Command != command {
			return fmt.Errorf("every range should wait for %q: %s", command, out)
		}
		return nil
	})
	c.expectRefused(t, command, "status", "--check")
	c.awaitOutput(t, first, command)
	c.expectNoAnswer(t)
	return confirm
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

// Machines 4 and 5 have missed the raise, so with the old disks they are a majority that lacks it.
func TestRolledBackDisksWaitForTheNodesThatKnowBetter(t *testing.T) {
	t.Parallel()
	for name, rolledBack := range map[string][]lab.NodeID{"one, with two nodes down": {3}, "two, with one node down": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newEstate(t, 5, 3)
			c.raiseOnThree(t, func() {
				// The copies are of one instant. Otherwise the later could prove the earlier old.
				check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Pause, Nodes: rolledBack}))
				for _, id := range rolledBack {
					check(t, c.CopyDisk(c.ctx, id))
				}
				check(t, c.Heal(c.ctx))
				c.letFollowersHear(t)
			})
			for _, id := range rolledBack {
				check(t, c.RollBackDisk(c.ctx, id))
			}
			up := append([]lab.NodeID{4, 5}, rolledBack...)
			c.startAll(t, up...)
			c.expectWait(t, rolledBack...)
			if out, err := c.runCLI("range", "split", "--timeout", "2s", "east/{00000002}"); err == nil {
				t.Fatalf("a second history has begun: %s", out)
			}
			c.startAll(t, c.IDs(up...)...)
			c.awaitRaiseEverywhere(t)
		})
	}
}

// The operator vouches for a disk that was restored after all, and that node is gone before the witnesses return.
func TestAWrongConfirmationDestroysNeitherHistory(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	c.confirmAnOldDisk(t)
	c.killAll(t, 3)
	c.startAll(t, 1, 2)
	c.awaitBothBalances(t)
}

// confirmAnOldDisk leaves machines 3, 4 and 5 running on a balance of 150, where 1 and 2 have logged 1000.
func (c estate) confirmAnOldDisk(t *testing.T) {
	c.raiseOnThree(t, func() {
		check(t, c.CopyDisk(c.ctx, 3))
		c.letFollowersHear(t)
	})
	check(t, c.RollBackDisk(c.ctx, 3))
	c.startAll(t, 3, 4, 5)
	must(c.runCLI(c.expectWait(t, 3)...))(t)
	c.awaitValue(t, raisedKey, "100")
	must(c.runCLI("put", "--timeout", "30s", raisedKey, "150"))(t)
}

// The machine stays up, so its marker shows by itself that the disk has gone back.
func TestADiskThatIsRolledBackWithNoRebootIsNoticedWithNoWitness(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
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

func TestARebootBesideTwoDeadNodesWaitsUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	c.raiseOnThree(t, func() {})
	c.startAll(t, 1, 2, 3)
	c.awaitValue(t, raisedKey, "1000") // A restart of every process has cost nothing.
	c.cutPower(t, 3)
	c.startAll(t, 3)
	confirm := c.expectWait(t, 3)

	// No range needs rebuilding, but recover must not let an operator think that all is well.
	c.expectRefused(t, strings.Join(confirm, " "), "recover", "--lost", c.firstID(t, c.Nodes[3])+","+c.firstID(t, c.Nodes[4]), "--confirm")
	c.expectRefused(t, "no node was confirmed", append(slices.Clone(confirm), c.firstID(t, c.Nodes[3]))...)
	c.killAll(t, 3)
	c.startAll(t, 3)
	c.expectWait(t, 3) // Neither the refusal nor another restart has ended the wait.
	must(c.runCLI(confirm...))(t)
	c.awaitValue(t, raisedKey, "1000")
	must(c.runCLI("put", "east/{00000001}/later", "written"))(t)

	c.startAll(t, 4, 5)
	c.awaitRaiseEverywhere(t)
	c.awaitValue(t, "east/{00000001}/later", "written")
	expectNothingSetAside(t, c.Nodes...)
}

func TestARebootBesideTwoDeadNodesServesAfterAMinuteWithTrustDisk(t *testing.T) {
	t.Parallel()
	c := estate{newClusterWith(t, lab.Options{Nodes: 5, Ranges: 3, StartFlags: []string{"--trust-disk"}})}
	c.raiseOnThree(t, func() {})
	c.cutPower(t, 1, 2, 3)
	began := time.Now()
	c.startAll(t, 1, 2, 3)
	c.hold(t, 50*time.Second-time.Since(began))
	c.expectNoAnswer(t)
	c.awaitValue(t, raisedKey, "1000")
	c.startAll(t, 4, 5)
	c.awaitRaiseEverywhere(t)
}

func TestAfterABlackoutRangesWaitForTheLastMachine(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	must(c.runCLI("put", raisedKey, "1000"))(t)
	c.cutPower(t, c.IDs()...)
	c.startAll(t, 1, 2, 3, 4)
	c.expectWait(t, 1, 2, 3, 4)
	c.startAll(t, 5)
	c.awaitRaiseEverywhere(t)
	// They have now been proved, so two may fail again.
	c.letFollowersHear(t)
	c.killAll(t, 1, 2)
	c.awaitValue(t, raisedKey, "1000")
}
