//go:build faults

package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// All five start together, and the two that saw the raise are the slowest to read their files.
func TestAWitnessThatIsStillLoadingStopsARolledBackDisk(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	c.raiseAfterCopy(t)
	c.killAll(t, 1, 2, 3)
	check(t, c.RollBackDisk(c.ctx, 3))
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.SlowDisk, Nodes: []lab.NodeID{1, 2}, By: 200 * time.Millisecond}))
	c.startAll(t, 1, 2, 3, 4, 5)
	c.awaitOutput(t, c.Nodes[2], "can no longer be the node")
	check(t, c.Heal(c.ctx))
	c.awaitValue(t, raisedKey, "1000")
	c.awaitNewID(t, c.Nodes[2])
	c.awaitCheck(t) // It would report a conflict if the old disk had voted.
}

// The witnesses' syncs are so slow that they have not begun to load when a start would pass them over.
func TestAWitnessThatIsStillOpeningItsDirectoryStopsARolledBackDisk(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	c.raiseAfterCopy(t)
	c.killAll(t, 1, 2, 3)
	check(t, c.RollBackDisk(c.ctx, 3))
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.SlowDisk, Nodes: []lab.NodeID{1, 2}, By: 1500 * time.Millisecond}))
	c.startAll(t, 1, 2, 3, 4, 5)
	c.hold(t, 12*time.Second)
	check(t, c.Heal(c.ctx))
	c.awaitValue(t, raisedKey, "1000")
	c.awaitNewID(t, c.Nodes[2])
	c.awaitCheck(t)
}

// awaitBothBalances has an operator settle the fork, after which one balance must be served and the other kept.
// Machine 3 has had an old disk, and the dead ones will not return.
func (c estate) awaitBothBalances(t *testing.T, dead ...lab.NodeID) {
	lost := c.lostIDs(t, append(dead, 3)...)
	c.within(t, 30*time.Second, func(context.Context) error {
		// Until the histories have met there may be nothing to recover.
		out, err := c.runCLI("recover", "--confirm", "--lost", lost, "--abandon-old-files", "--max-wait", "20s")
		if err != nil {
			return err
		}
		both, err := c.runCLI("scan", "--timeout", "5s", "--prefix", raisedKey)
		if err != nil {
			return fmt.Errorf("%w, after recover said: %s", err, out)
		}
		for _, node := range c.Nodes {
			both += c.keptHistories(t, node)
		}
		if !strings.Contains(both, raisedKey+"\t1000\n") || !strings.Contains(both, raisedKey+"\t150\n") {
			return fmt.Errorf("one balance is neither served nor kept: %s", both)
		}
		return nil
	})
}

// keptHistories returns every key and value in the node's conflict files, apart from any that is still being written.
func (c estate) keptHistories(t *testing.T, node lab.Node) (kept string) {
	for _, path := range must(filepath.Glob(filepath.Join(node.Dir, "conflicts", "*")))(t) {
		out, _ := c.runCLI("recover", "show", path)
		kept += out
	}
	return kept
}
