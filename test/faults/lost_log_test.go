//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	raisedKey    = "east/{00000001}/raised"
	firstHistory = "three have taken over"
)

// raiseOnThree has machines 1, 2 and 3 alone raise a balance from 100 to 1000, and kills
// them at once. meanwhile runs as soon as the other two are dead.
func (c estate) raiseOnThree(t *testing.T, meanwhile func()) {
	must(c.runCLI("put", raisedKey, "100"))(t)
	c.letFollowersHear(t)
	c.killAll(t, 4, 5)
	meanwhile()
	c.writeEverywhere(t, firstHistory)
	must(c.runCLI("put", "east/{00000001}/note", logMarker+logMarker))(t)
	must(c.runCLI("put", raisedKey, "1000"))(t)
	c.killAll(t, 1, 2, 3)
}

func (c estate) awaitValue(t *testing.T, key, want string) {
	t.Helper()
	c.within(t, 30*time.Second, func(context.Context) error {
		got, err := c.runCLI("get", key)
		if err == nil && strings.TrimSpace(got) != want {
			t.Fatalf("%s reads %q, want %q", key, got, want)
		}
		return err
	})
}

func TestANodeThatLostTheEndOfItsLogDoesNotVote(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func([]byte, int) []byte{"zeroed": zeroFrom, "cut": func(data []byte, at int) []byte { return data[:at] }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newEstate(t, 5, identityRanges)
			c.raiseOnThree(t, func() {})
			editFiles(t, c.Nodes[2], "log/*.seg", []byte(logMarker), harm)
			c.startAll(t, 3, 4, 5)
			if out, err := c.runCLI("get", "--timeout", "8s", raisedKey); err == nil {
				t.Fatalf("without the only two nodes that have the raise, the balance reads %q", out)
			}
			c.startAll(t, 1, 2)
			c.awaitValue(t, raisedKey, "1000")
			c.awaitNewID(t, c.Nodes[2])
			c.awaitCheck(t)
		})
	}
}

// Each of three logs is damaged under another range's write, which no engine has flushed.
func TestDamageInThreeLogsCostsNoNodeItsID(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func([]byte, int) []byte{
		"one bit": func(data []byte, at int) []byte {
			data[at] ^= 4
			return data
		},
		"a sector": func(data []byte, at int) []byte {
			clear(data[at/512*512:][:512])
			return data
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newEstate(t, 5, identityRanges)
			written := c.writeEverywhere(t, "sound")
			markers := map[lab.NodeID]string{}
			for id := range lab.NodeID(3) {
				markers[id+1] = fmt.Sprint(logMarker, id)
				must(c.runCLI("put", written.keys()[10*id]+"/marked", markers[id+1]+markers[id+1]))(t)
				c.letFollowersHear(t)
			}
			// Within a lease every range renews, and so shows where its log goes on.
			c.hold(t, 8*time.Second)
			c.killAll(t, 1, 2, 3)
			for id, marker := range markers {
				editFiles(t, c.Nodes[id-1], "log/*.seg", []byte(marker), harm)
			}
			c.startAll(t, 1, 2, 3)
			written.expect(t)
			c.awaitCheck(t)
			expectNothingSetAside(t, c.Nodes...)
			// The three now have to serve those writes by themselves.
			c.killAll(t, 4, 5)
			for id, marker := range markers {
				c.awaitValue(t, written.keys()[10*(id-1)]+"/marked", marker+marker)
			}
		})
	}
}

// The disk goes back to before the first three took over, and an operator vouches for it. Every range has writes on both sides.
func TestAWronglyConfirmedClusterServesAgainAndKeepsBothHistories(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	c.raiseOnThree(t, func() {
		check(t, c.CopyDisk(c.ctx, 3))
		c.letFollowersHear(t) // So that the other two have seen it get further than its copy.
	})
	check(t, c.RollBackDisk(c.ctx, 3))
	c.startAll(t, 3, 4, 5)
	must(c.runCLI(c.expectWait(t, 3)...))(t)
	c.awaitValue(t, raisedKey, "100")
	must(c.runCLI("put", raisedKey, "150"))(t)
	written := c.writeEverywhere(t, "forked")

	c.startAll(t, 1, 2)
	c.settleForks(t)
	c.expectRefused(t, "conflict", "status", "--check")
	var kept string
	for _, conflict := range c.recoveryPlan(t).Conflicts {
		kept += must(c.runCLI("recover", "show", conflict.File))(t)
	}
	histories := map[string][2]string{raisedKey: {"1000", "150"}}
	for _, key := range written.keys() {
		histories[key] = [2]string{firstHistory, written.value}
	}
	for key, values := range histories {
		served := slices.Index(values[:], strings.TrimSpace(must(c.runCLI("get", key))(t)))
		if served < 0 || !strings.Contains(kept, key+"\t"+values[1-served]+"\n") {
			t.Errorf("of the values %q of %s, number %d is served, and the other is not kept", values, key, served)
		}
	}

	together := c.writeEverywhere(t, "together again")
	for _, id := range []lab.NodeID{4, 5} {
		check(t, c.Stop(c.ctx, id))
		together.expect(t)
		c.startAll(t, id)
	}
	c.discardKept(t)
}

// settleForks runs recover until every range has one history on five replicas. Machine 3 has had an old disk.
// A range shows its fork only once its histories have met, so one run may not find them all.
func (c estate) settleForks(t *testing.T) {
	t.Helper()
	c.awaitOutput(t, c.Nodes[2], "can no longer be the node")
	old := c.firstID(t, c.Nodes[2])
	c.within(t, time.Minute, func(context.Context) error {
		if out, err := c.runCLI("recover", "--confirm", "--lost", old, "--max-wait", "20s"); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		if out, _ := c.runCLI("status"); strings.Contains(out, "another history") {
			return errors.New(out)
		}
		_, err := c.runCLI("scrub", "--max-wait", "10s")
		return err
	})
}
