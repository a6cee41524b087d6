//go:build faults

package faults

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// raiseAfterCopy copies machine 3's disk, and has machines 1, 2 and 3 alone raise a balance from 100 to 1000.
func (c estate) raiseAfterCopy(t *testing.T) {
	must(c.runCLI("put", raisedKey, "100"))(t)
	c.letFollowersHear(t)
	c.killAll(t, 4, 5)
	check(t, c.CopyDisk(c.ctx, 3))
	must(c.runCLI("put", "--timeout", "30s", raisedKey, "1000"))(t)
	c.letFollowersHear(t)
}

func TestASlowWitnessStopsARolledBackDisk(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	c.raiseAfterCopy(t)
	check(t, c.RollBackDisk(c.ctx, 3))
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Delay, Nodes: []lab.NodeID{1, 2}, By: 2 * time.Second}))
	c.startAll(t, 4, 5)
	c.startAll(t, 3)
	c.awaitOutput(t, c.Nodes[2], "can no longer be the node")
	check(t, c.Heal(c.ctx))
	c.awaitValue(t, raisedKey, "1000")
	c.awaitNewID(t, c.Nodes[2])
	c.awaitCheck(t) // It would report a conflict if the old disk had voted.
}

func TestALogAndStateThatArePutBackAloneAreNoticedWithNoWitness(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	c.raiseAfterCopy(t)
	c.killAll(t, 1, 2, 3)
	pulse := filepath.Join(c.Nodes[2].Dir, "pulse")
	latest := must(os.ReadFile(pulse))(t)
	check(t, c.RollBackDisk(c.ctx, 3))
	check(t, os.WriteFile(pulse, latest, 0o600))
	c.startAll(t, 3, 4, 5)
	c.awaitOutput(t, c.Nodes[2], "and once had write")
	c.startAll(t, 1, 2)
	c.awaitValue(t, raisedKey, "1000")
}

func TestACopyWithNoReplicasIsNotProvedByNobody(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 6, 3)
	must(c.runCLI("node", "decommission", c.firstID(t, c.Nodes[5])))(t)
	c.hold(t, 3*time.Second)
	check(t, c.Stop(c.ctx, 6))
	copied := c.startOutsider(t, c.copyOf(t, c.Nodes[5]))
	c.awaitOutput(t, copied.Node, "it is a copy with no replicas")
}
