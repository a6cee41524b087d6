//go:build faults

package faults

import (
	"os"
	"path/filepath"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// admitInALostHistory has machines 1 to 3 admit a node, and then stops them all and rolls machine 3
// back. Machines 3 to 5 are left running, with no trace of that node. It returns the node's ID and options.
func (c estate) admitInALostHistory(t *testing.T, snapshot func(*testing.T) (rollBack func())) (string, lab.OutsiderOptions) {
	t.Helper()
	c.awaitCheck(t)
	c.killAll(t, 4, 5)
	rollBack := snapshot(t)
	cache := filepath.Join(c.Nodes[2].Dir, "cache")
	oldList := must(os.ReadFile(cache))(t)
	opts := lab.OutsiderOptions{Dir: filepath.Join(c.Dir(), "first"), Join: c.Addrs(), Region: "west", Port: must(lab.FreePort(t.Context(), 1))(t)}
	first := c.startOutsider(t, opts)
	c.awaitOutput(t, first.Node, "msg=started")
	first.Kill()
	c.killAll(t, 1, 2, 3)
	rollBack()
	check(t, os.WriteFile(cache, oldList, 0o600))
	c.startAll(t, 3, 4, 5)
	return c.firstID(t, first.Node), opts
}

func (c estate) admitThroughSurvivors(t *testing.T, region string) lab.Node {
	t.Helper()
	o := c.startOutsider(t, lab.OutsiderOptions{Join: c.Addrs()[2:], Region: region})
	c.awaitOutput(t, o.Node, "msg=started")
	return o.Node
}

func TestAWrongConfirmationGivesOutNoNodeIDTwice(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	used, _ := c.admitInALostHistory(t, func(t *testing.T) func() {
		check(t, c.CopyDisk(c.ctx, 3))
		return func() { check(t, c.RollBackDisk(c.ctx, 3)) }
	})
	must(c.runCLI(c.expectWait(t, 3)...))(t)
	if id := c.firstID(t, c.admitThroughSurvivors(t, "west")); id == used {
		t.Errorf("node ID %s has been given out twice", id)
	}
}

// With the memory restored too, nothing shows that the list of nodes has gone back, so it gives the ID out again.
func TestANodeWhoseIDWasGivenToAnotherJoinsAsANewOne(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	used, opts := c.admitInALostHistory(t, c.snapshotWithMemory)
	listed := c.admitThroughSurvivors(t, c.Nodes[0].Region)
	if id := c.firstID(t, listed); id != used {
		t.Fatalf("the two histories gave out the IDs %s and %s, so there is nothing to test", used, id)
	}
	// Machine 3 must not be needed, since the node that returns may prove its disk old.
	c.admitThroughSurvivors(t, c.Nodes[1].Region)
	for _, n := range c.Nodes[:2] {
		must(c.runCLI("node", "decommission", c.firstID(t, n)))(t)
	}
	c.killAll(t, 3)

	c.awaitNewID(t, c.startOutsider(t, opts).Node)
	expectNothingSetAside(t, listed)
}
