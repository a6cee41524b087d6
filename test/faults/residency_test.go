//go:build faults

package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// confined is a cluster of nine nodes, whose keys under east/ are to stay out of west.
type confined struct {
	estate
	// marker is random, so that no table compresses it.
	marker string
}

const confinedKey = "east/{00000001}/note"

func newConfined(t *testing.T) confined {
	opts := lab.Options{Nodes: 9, Zones: 3, Ranges: 3, RTT: &lab.RTT{}}
	return confined{estate{newClusterWith(t, opts)}, rand.Text()}
}

func (c confined) confine(t *testing.T) {
	t.Helper()
	must(c.runCLI("placement", "set", "east/", "east,central", "--only", "--wait", "--max-wait=2m"))(t)
}

// write stores the marker by each path that takes a user's bytes through a node in west.
func (c confined) write(t *testing.T) {
	t.Helper()
	through, id := "--addr="+c.Nodes[c.nodesIn("west")[0]-1].Addr, rand.Text()
	for _, args := range [][]string{
		{"put", confinedKey, c.marker},
		{"txn", "--then=put west/{00000160}/note other", "--then=put " + confinedKey + "2 " + c.marker, "--then=get " + confinedKey},
		{"txn", "--then=put " + confinedKey + "3 " + c.marker, "--then=get " + confinedKey, "--then=put west/{00000160}/note other"},
		{"ledger", "open", "east/2", "--currency=EUR"},
		{"ledger", "open", "west/160", "--currency=EUR"},
		{"ledger", "post", "east/2", "--id=" + id, "--amount=5", "--data=" + c.marker},
		{"ledger", "transfer", "--id=t" + id, "--leg=east/2=-1", "--leg=west/160=1", "--data=" + c.marker, "--ref=" + c.marker + id, "--metadata=name=" + c.marker},
	} {
		must(c.runCLI(append(args, through, "--timeout=1m")...))(t)
	}
}

// filesIn returns those of a region's nodes that have the marker, their output included.
func (c confined) filesIn(t *testing.T, region string) []string {
	var paths []string
	for _, n := range must(c.Lab.Cluster())(t).Nodes {
		if n.Region == region {
			paths = append(paths, n.Dir, n.Log())
		}
	}
	return filesWith(t, c.marker, paths...)
}

func (c confined) checkStayed(t *testing.T, after string) {
	t.Helper()
	if out := must(c.runCLI("get", confinedKey, "--timeout=1m"))(t); !strings.Contains(out, c.marker) {
		t.Fatalf("after %s the key has %q", after, out)
	}
	c.write(t)
	if len(c.filesIn(t, "east")) == 0 {
		t.Fatalf("after %s the marker cannot be found even at home", after)
	}
	if paths := c.filesIn(t, "west"); len(paths) > 0 {
		t.Fatalf("after %s the marker is in %q", after, paths)
	}
}

// awaitReplicas waits until the key's range has so many, none of them on the given nodes.
func (c confined) awaitReplicas(t *testing.T, count int, without ...lab.NodeID) {
	t.Helper()
	c.within(t, 2*time.Minute, func(context.Context) error {
		on := c.machinesOf(t, confinedKey)
		if len(on) != count || slices.ContainsFunc(on, func(id lab.NodeID) bool { return slices.Contains(without, id) }) {
			return fmt.Errorf("the range is on %v", on)
		}
		return nil
	})
}

func (c confined) awaitMarker(t *testing.T, id lab.NodeID) {
	t.Helper()
	kv := c.connect(t)
	c.within(t, 2*time.Minute, func(ctx context.Context) error {
		if err := kv.Put(ctx, confinedKey, []byte(c.marker)); err != nil || len(filesWith(t, c.marker, c.Nodes[id-1].Dir)) == 0 {
			return errors.Join(err, fmt.Errorf("node %d lacks the marker", id))
		}
		return nil
	})
}

func TestConfiningAPrefixErasesItElsewhereAndARestoreKeepsItIn(t *testing.T) {
	t.Parallel()
	c, backup := newConfined(t), t.TempDir()
	c.write(t)
	outsider := slices.DeleteFunc(c.machinesOf(t, confinedKey), func(id lab.NodeID) bool { return c.Nodes[id-1].Region != "west" })[0]
	// A restart puts the marker in the tables and the history's files, beside the log.
	c.within(t, time.Minute, func(context.Context) error {
		c.hold(t, time.Second)
		check(t, errors.Join(c.Stop(c.ctx, outsider), c.Start(c.ctx, outsider)))
		for _, folder := range []string{"/log/", "/state/", "/history/"} {
			if paths := c.filesIn(t, "west"); !strings.Contains(strings.Join(paths, " "), folder) {
				return fmt.Errorf("before the policy, the marker is only in %q", paths)
			}
		}
		return nil
	})
	if out, err := c.runCLI("placement", "set", "east/", "east", "--only"); err == nil || !strings.Contains(out, "takes 5 nodes") {
		t.Errorf("confining the keys to three nodes: %s", out)
	}

	must(c.runCLI("placement", "set", "east/", "east,central", "--only"))(t)
	c.within(t, time.Minute, func(context.Context) error {
		if out, _ := c.runCLI("status", "--check"); !strings.Contains(out, fmt.Sprintf("node %d in west may have a copy", outsider)) || c.figure(t, "outside_spans", outsider) != 1 {
			return fmt.Errorf("the copy in west is not reported: %s", out)
		}
		return nil
	})
	c.confine(t)
	c.checkStayed(t, "the policy was set")
	if spans := c.figure(t, "outside_spans", c.IDs()...); spans != 0 {
		t.Errorf("%d spans are still said to be outside", spans)
	}

	if out, err := c.runCLI("ledger", "move", "east/2", "--home=west"); err == nil || !strings.Contains(out, "only in east,central") {
		t.Errorf("moving an account out: %s", out)
	}
	must(c.runCLI("ledger", "move", "east/2", "--home=central", "--max-wait=2m"))(t)
	c.checkStayed(t, "an account's move")

	c.begin(t, "backup", "--prefix=east/", backup).finish(t)
	c.loseEverything(t)
	c.begin(t, "restore", "--nodes=9", "--no-placement", "--partial", backup).finish(t)
	if out, err := c.runCLI("get", "west/{00000160}/note"); err == nil || !strings.Contains(out, "lost") {
		t.Errorf("a key that the backup was not to take: %s", out)
	}
	must(c.runCLI("lost", "release", "--confirm"))(t)
	c.checkStayed(t, "a restore")
}

func TestAConfinedRangeIsDecommissionedAndRepairedInside(t *testing.T) {
	t.Parallel()
	c := newConfined(t)
	c.confine(t)
	c.write(t)
	central := slices.DeleteFunc(c.machinesOf(t, confinedKey), func(id lab.NodeID) bool { return c.Nodes[id-1].Region != "central" })

	must(c.runCLI("node", "decommission", fmt.Sprint(central[0]), "--max-wait=2m"))(t)
	c.awaitReplicas(t, 5, central[0])
	c.checkStayed(t, "a decommission")
	if out, err := c.runCLI("node", "decommission", fmt.Sprint(central[1])); err == nil || !strings.Contains(out, "takes 5 nodes") {
		t.Fatalf("decommissioning one of the last five: %s", out)
	}

	check(t, errors.Join(c.Wipe(c.ctx, central[1]), c.Start(c.ctx, central[1])))
	c.awaitMarker(t, central[1])
	c.checkStayed(t, "a repair")
}

func TestARecoveryGivesConfinedKeysToNoOutsider(t *testing.T) {
	t.Parallel()
	c := newConfined(t)
	c.confine(t)
	c.write(t)
	// The range has three replicas in east, and keeps one.
	lost := slices.Concat(c.nodesIn("east")[1:], c.nodesIn("central"))
	c.awaitMarker(t, 1)
	c.killAll(t, lost...)
	c.begin(t, "recover", "--confirm", "--lost="+strings.ReplaceAll(strings.Trim(fmt.Sprint(lost), "[]"), " ", ",")).finish(t)
	c.checkStayed(t, "a recovery")

	// With five nodes again the other ranges are made whole, and this one takes only the node that it may.
	must(c.Add(c.ctx, "east"))(t)
	c.Cluster = must(c.Lab.Cluster())(t)
	c.within(t, 2*time.Minute, func(context.Context) error {
		if on := c.machinesOf(t, "west/{00000160}"); len(on) < 5 {
			return fmt.Errorf("another range is on %v", on)
		}
		return nil
	})
	c.awaitReplicas(t, 2, c.nodesIn("west")...)
	c.checkStayed(t, "the repairs that follow a recovery")
}
