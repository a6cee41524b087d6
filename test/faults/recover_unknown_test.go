//go:build faults

package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// raiseOnNewcomers has two new nodes take the place of machines 4 and 5, which are dead, and raises a
// balance from 100 to 1000. It then kills the other three, which are all that the newcomers' --join names.
// It stops the newcomers too, and returns their IDs and how to start them again.
func (c estate) raiseOnNewcomers(t *testing.T) (ids []string, again []lab.OutsiderOptions) {
	var newcomers []*lab.Outsider
	must(c.runCLI("put", raisedKey, "100"))(t)
	c.letFollowersHear(t)
	c.killAll(t, 4, 5)
	for _, n := range c.Nodes[3:] {
		opts := lab.OutsiderOptions{Dir: filepath.Join(c.Dir(), fmt.Sprint("in-place-of-", n.ID)), Port: must(lab.FreePort(t.Context(), 1))(t), Region: n.Region, Join: c.Addrs()[:3]}
		again, newcomers = append(again, opts), append(newcomers, c.startOutsider(t, opts))
	}
	c.awaitReady(t, newcomers...)
	for _, n := range c.Nodes[3:] {
		must(c.runCLI("node", "decommission", c.firstID(t, n)))(t)
	}
	must(c.runCLI("put", raisedKey, "1000"))(t)
	c.letFollowersHear(t)
	// After a crash they would replay the change that removed the dead nodes, and so call those.
	for _, o := range newcomers {
		ids = append(ids, c.firstID(t, o.Node))
		check(t, o.Stop())
	}
	c.killAll(t, 1, 2, 3)
	return ids, again
}

func TestARecoveryFindsRunningNodesThatNoSurvivorHasHeardOf(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	_, newcomers := c.raiseOnNewcomers(t)
	for _, opts := range newcomers {
		c.startOutsider(t, opts)
	}
	c.startAll(t, 4, 5)
	c.confirmRecovery(t, "--lost", c.lostIDs(t, 1, 2, 3))
	c.awaitValue(t, raisedKey, "1000")
}

func TestARecoveryWithoutNodesThatNoSurvivorHasHeardOf(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	usedIDs, _ := c.raiseOnNewcomers(t)
	c.startAll(t, 4, 5)
	if plan := must(c.runCLI("recover"))(t); strings.Contains(plan, "no write") || !strings.Contains(plan, "may have newer copies") {
		t.Errorf("the plan does not say what it cannot know:\n%s", plan)
	}
	c.confirmRecovery(t, "--lost", c.lostIDs(t, 1, 2, 3))
	var lost error
	c.within(t, 30*time.Second, func(context.Context) error {
		got, err := c.runCLI("get", raisedKey)
		if lost = nil; strings.TrimSpace(got) != "1000" {
			lost = fmt.Errorf("the balance is %s, though two intact disks have 1000", got)
		}
		return err
	})
	known.Failure(t, "unknown-newest-copy", lost)

	later := c.startOutsider(t, lab.OutsiderOptions{Join: c.Addrs()[3:]})
	c.awaitOutput(t, later.Node, "msg=started")
	if id := c.firstID(t, later.Node); slices.Contains(usedIDs, id) {
		t.Errorf("node ID %s has been given out twice", id)
	}
}
