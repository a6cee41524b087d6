//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// raiseOnNewcomers has new nodes take the place of machines 4 and 5, which are dead, and of any others
// that are given. It raises a balance from 100 to 1000, and then kills the first three, which are all that the
// newcomers' --join names. It stops the newcomers too, and returns their IDs and how to start them again.
func (c estate) raiseOnNewcomers(t *testing.T, others ...lab.Node) (ids []string, again []lab.OutsiderOptions) {
	var newcomers []*lab.Outsider
	must(c.runCLI("put", raisedKey, "100"))(t)
	c.letFollowersHear(t)
	c.killAll(t, 4, 5)
	replaced := slices.Concat(c.Nodes[3:], others)
	for _, n := range replaced {
		opts := lab.OutsiderOptions{Dir: filepath.Join(c.Dir(), fmt.Sprint("in-place-of-", n.ID)), Port: must(lab.FreePort(t.Context(), 1))(t), Region: n.Region, Join: c.Addrs()[:3]}
		again, newcomers = append(again, opts), append(newcomers, c.startOutsider(t, opts))
	}
	c.awaitReady(t, newcomers...)
	for _, n := range replaced {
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

// recoverWithoutNewcomers follows raiseOnNewcomers. It leaves machines 4 and 5 serving a balance of 100.
func (c estate) recoverWithoutNewcomers(t *testing.T) {
	c.startAll(t, 4, 5)
	if plan := must(c.runCLI("recover"))(t); strings.Contains(plan, "no write") || !strings.Contains(plan, "may have newer copies") {
		t.Errorf("the plan does not say what it cannot know:\n%s", plan)
	}
	c.confirmRecovery(t, "--lost", c.lostIDs(t, 1, 2, 3))
	c.awaitValue(t, raisedKey, "100")
}

// awaitKept waits until status --check fails for a conflict, and a file that recover lists has the balance.
func (c estate) awaitKept(t *testing.T, balance string) {
	t.Helper()
	c.within(t, time.Minute, func(context.Context) error {
		if out, err := c.runCLI("status", "--check"); err == nil || !strings.Contains(out, "copies in conflicts/") {
			return fmt.Errorf("status --check names no kept copy: %s", out)
		}
		var kept string
		for _, conflict := range c.recoveryPlan(t).Conflicts {
			out, _ := c.runCLI("recover", "show", conflict.File) // It may still be being written.
			kept += out
		}
		if !strings.Contains(kept, raisedKey+"\t"+balance+"\n") {
			return fmt.Errorf("the kept copies have only: %s", kept)
		}
		return nil
	})
}

// discardKept deletes the kept copies, and waits until status --check passes.
func (c estate) discardKept(t *testing.T) {
	t.Helper()
	c.within(t, time.Minute, func(context.Context) (err error) {
		for _, kept := range c.recoveryPlan(t).Conflicts {
			err = errors.Join(err, os.Remove(kept.File))
		}
		if out, checkErr := c.runCLI("status", "--check"); checkErr != nil {
			return fmt.Errorf("with the kept copies deleted: %s", out)
		}
		return err
	})
}

// The three have a majority of every range as it was, and no reason to call the two that they replaced.
func TestAMajorityThatARecoveryNeverHeardOfStopsAndKeepsItsWrite(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	_, newcomers := c.raiseOnNewcomers(t, c.Nodes[2])
	c.recoverWithoutNewcomers(t)
	must(c.runCLI("put", raisedKey, "150"))(t)
	var addrs []string
	for _, opts := range newcomers {
		addrs = append(addrs, c.startOutsider(t, opts).Addr)
	}
	c.awaitKept(t, "1000")
	for i, addr := range addrs {
		balance := fmt.Sprint(200 + i)
		must(c.runCLI("put", "--addr", addr, raisedKey, balance))(t)
		for _, reader := range append(addrs, c.Addrs()[3:]...) {
			if got := strings.TrimSpace(must(c.runCLI("get", "--addr", reader, raisedKey))(t)); got != balance {
				t.Errorf("%s was written through %s, and %s was read through %s", balance, addr, got, reader)
			}
		}
	}
	c.discardKept(t)
}

// Each is barred, and joins again with its files set aside.
func TestLostNodesThatReturnReportTheWriteThatOnlyTheyHave(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	must(c.runCLI("put", raisedKey, "100"))(t)
	c.letFollowersHear(t)
	c.killAll(t, 4, 5)
	must(c.runCLI("put", raisedKey, "1000"))(t)
	c.killAll(t, 1, 2, 3)
	c.startAll(t, 4, 5)
	c.confirmRecovery(t, "--lost", c.lostIDs(t, 1, 2, 3))
	c.startAll(t, 1, 2, 3)
	c.within(t, time.Minute, func(context.Context) error {
		for _, node := range c.Nodes[:3] {
			if kept := c.keptHistories(t, node); !strings.Contains(kept, raisedKey+"\t1000\n") {
				return fmt.Errorf("machine %d keeps only: %s", node.ID, kept)
			}
		}
		return nil
	})
	c.awaitKept(t, "1000")
	c.discardKept(t)
	// What has been discarded stays so.
	c.killAll(t, 1)
	c.startAll(t, 1)
	c.hold(t, 5*time.Second)
	c.awaitCheck(t)
}

func TestNodesThatARecoveryNeverHeardOfKeepAndReportTheirWrite(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	usedIDs, newcomers := c.raiseOnNewcomers(t)
	c.recoverWithoutNewcomers(t)

	later := c.startOutsider(t, lab.OutsiderOptions{Join: c.Addrs()[3:], Region: "west"})
	c.awaitOutput(t, later.Node, "msg=started")
	if id := c.firstID(t, later.Node); slices.Contains(usedIDs, id) {
		t.Errorf("node ID %s has been given out twice", id)
	}

	for _, opts := range newcomers {
		c.startOutsider(t, opts)
	}
	c.awaitKept(t, "1000")
	c.discardKept(t)
}

// The survivors are down by the time that the three return, so only the client has seen both sides.
func TestAClientThatHasSeenARecoveryStopsTheMajorityThatItOverlooked(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	_, newcomers := c.raiseOnNewcomers(t, c.Nodes[2])
	c.recoverWithoutNewcomers(t)
	addrs := c.Addrs()[3:]
	for _, opts := range newcomers {
		addrs = append(addrs, fmt.Sprint("127.0.0.1:", opts.Port))
	}
	kv := must(client.Dial(c.ctx, addrs, client.Options{}))(t)
	defer kv.Close()
	c.within(t, time.Minute, func(ctx context.Context) error { return kv.Put(ctx, raisedKey, []byte("150")) })
	c.killAll(t, 4, 5)
	var overlooked lab.Node
	for _, opts := range newcomers {
		overlooked = c.startOutsider(t, opts).Node
	}
	readOld := func(context.Context) error {
		_, err := c.runCLI("get", "--addr", overlooked.Addr, "--timeout", "3s", raisedKey)
		return err
	}
	c.within(t, time.Minute, readOld)
	c.within(t, time.Minute, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		if got, err := kv.Get(ctx, raisedKey); err == nil {
			t.Fatalf("the client read %v from the old history", got)
		}
		if !strings.Contains(string(must(os.ReadFile(overlooked.Log()))(t)), "a replica has stopped") {
			return errors.New("the old history has not stopped")
		}
		return nil
	})
	if readOld(c.ctx) == nil {
		t.Error("the old history still serves other clients")
	}
}
