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

// A machine goes back with its memory. Each history then replaces the other's two nodes with spares,
// and splits the balance's range at a key of its own, so that both keep a majority of every range.
func TestARecoveryEndsHistoriesThatHaveMovedApart(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	// The spares get their IDs before the histories part, or both would give out the same ones.
	spares, ids := map[lab.NodeID]lab.OutsiderOptions{}, map[lab.NodeID]string{}
	for _, id := range []lab.NodeID{1, 2, 4, 5} {
		spares[id] = lab.OutsiderOptions{
			Dir: filepath.Join(c.Dir(), fmt.Sprint("in-place-of-", id)), Port: must(lab.FreePort(t.Context(), 1))(t),
			Region: c.Nodes[id-1].Region,
		}
		spare := c.startOutsider(t, spares[id])
		c.awaitReady(t, spare)
		ids[id] = c.firstID(t, spare.Node)
		must(c.runCLI("node", "decommission", ids[id]))(t)
		check(t, spare.Stop())
	}
	succeeds := func(args ...string) {
		t.Helper()
		c.within(t, time.Minute, func(context.Context) error {
			_, err := c.runCLI(args...)
			return err
		})
	}
	goOnWithout := func(splitAt, balance string, dead ...lab.NodeID) (running []*lab.Outsider) {
		for _, id := range dead {
			running = append(running, c.startOutsider(t, spares[id]))
			succeeds("node", "recommission", ids[id])
		}
		for _, id := range dead {
			succeeds("node", "decommission", c.firstID(t, c.Nodes[id-1]))
		}
		succeeds("range", "split", splitAt)
		succeeds("put", raisedKey, balance)
		c.letFollowersHear(t)
		return running
	}
	must(c.runCLI("put", raisedKey, "100"))(t)
	c.letFollowersHear(t)
	c.killAll(t, 4, 5)
	rollBack := c.snapshotWithMemory(t)
	for _, spare := range goOnWithout("east/{00000005}", "1000", 4, 5) {
		check(t, spare.Stop())
	}
	c.killAll(t, 1, 2, 3)
	rollBack()
	c.startAll(t, 3, 4, 5)
	c.awaitValue(t, raisedKey, "100")
	goOnWithout("east/{00000009}", "150", 1, 2)
	c.startAll(t, 1, 2)
	c.startOutsider(t, spares[4])
	c.startOutsider(t, spares[5])

	c.within(t, time.Minute, func(context.Context) error {
		if out, err := c.runCLI("status", "--check"); err == nil || !strings.Contains(out, "another history") {
			return fmt.Errorf("status --check names no other history: %s", out)
		}
		return nil
	})
	c.settleForks(t)
	c.within(t, time.Minute, func(context.Context) error {
		served := map[string]bool{}
		for _, addr := range c.Addrs() {
			balance, err := c.runCLI("get", "--addr", addr, raisedKey)
			if err != nil {
				return err
			}
			served[strings.TrimSpace(balance)] = true
		}
		if len(served) != 1 {
			t.Fatalf("the balances %v are all served", served)
		}
		return nil
	})
	other := map[string]string{"150": "1000", "1000": "150"}[strings.TrimSpace(must(c.runCLI("get", raisedKey))(t))]
	c.awaitKept(t, other)
	c.writeEverywhere(t, "together again").expect(t)
}
