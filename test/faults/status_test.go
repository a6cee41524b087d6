//go:build faults

package faults

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// statusLimit is ample for the cluster to do all that it can by itself.
const statusLimit = 40 * time.Second

// failsSaying returns nil if 'status --check' failed, and its output has each text.
func failsSaying(out string, failure error, texts ...string) error {
	if failure == nil {
		return fmt.Errorf("status --check passed:\n%s", out)
	}
	for _, text := range texts {
		if !strings.Contains(out, text) {
			return fmt.Errorf("status --check does not say %q:\n%s", text, out)
		}
	}
	return nil
}

// The range's five nodes come back empty, so every node answers, and none knows of it.
func TestStatusNamesKeysThatLostEveryCopy(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 18, 18)
	system, user := c.replicas(t, api.Space_SPACE_SYSTEM), c.replicas(t, api.Space_SPACE_USER)
	// spares reports whether a range keeps a majority without another's nodes.
	spares := func(lost, other placed) bool {
		shared := len(slices.DeleteFunc(slices.Clone(other.nodes), func(id lab.NodeID) bool { return !slices.Contains(lost.nodes, id) }))
		return shared <= 2
	}
	var lost placed
	for _, candidate := range user {
		fits := candidate.start != ""
		for _, r := range system {
			fits = fits && spares(candidate, r)
		}
		if fits && (lost.nodes == nil || candidate.start < lost.start) {
			lost = candidate
		}
	}
	if lost.nodes == nil {
		t.Fatal("every user range shares a majority with a system range")
	}
	for _, id := range lost.nodes {
		check(t, c.Wipe(c.ctx, id))
	}
	for _, id := range lost.nodes {
		check(t, c.Start(c.ctx, id))
	}
	c.within(t, statusLimit, func(context.Context) error {
		out, err := c.runCLI("status", "--check")
		if strings.Contains(out, "did not answer") {
			return fmt.Errorf("the new nodes have not all joined:\n%s", out)
		}
		return failsSaying(out, err, fmt.Sprintf("has a copy of the user keys [%q", lost.start))
	})
}

func TestDecommissionSaysFirstThatARegionCouldNotBeLost(t *testing.T) {
	t.Parallel()
	// East has three nodes, and the others two each.
	c := newClusterOf(t, 7, 6)
	conn := must(rpc.Dial(c.Nodes[0].Addr, nil))(t)
	defer conn.Close()
	operator := &living{cluster: c, admin: api.NewAdminClient(conn)}
	decommission := func(n lab.Node) string {
		return must(c.runCLI("node", "decommission", fmt.Sprint(operator.nodeID(t, n))))(t)
	}
	if out := decommission(c.Nodes[5]); strings.Contains(out, "warning") {
		t.Errorf("a region of one node is enough, and the command says:\n%s", out)
	}
	c.within(t, statusLimit, func(context.Context) error { _, err := c.runCLI("status", "--check"); return err })
	if out := decommission(c.Nodes[4]); !strings.HasPrefix(out, "warning: ") || !strings.Contains(out, "the loss of east") {
		t.Errorf("the command does not begin with a warning of east's loss:\n%s", out)
	}
	c.within(t, statusLimit, func(context.Context) error {
		out, err := c.runCLI("status", "--check")
		return failsSaying(out, err, "6 user ranges that would not survive a lost region", "the loss of east would leave no majority")
	})
}

func TestADecommissionStopsShortOfALowDiskAndNamesIt(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 7, 12)
	conn := must(rpc.Dial(c.Nodes[0].Addr, nil))(t)
	defer conn.Close()
	operator, east := &living{cluster: c, admin: api.NewAdminClient(conn)}, c.nodesIn("east")
	low, leaving := operator.nodeID(t, c.Nodes[east[1]-1]), operator.nodeID(t, c.Nodes[east[2]-1])
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.LowDisk, Nodes: east[1:2]}))
	c.awaitFigure(t, 50*time.Second, "replicas", east[1], 0, 0)
	c.within(t, 40*time.Second, func(context.Context) error {
		out, err := c.runCLI("node", "decommission", fmt.Sprint(leaving), "--max-wait", "2s")
		return failsSaying(out, err, fmt.Sprintf("the disks of nodes [%d] have no room", low))
	})
	c.awaitFigure(t, time.Second, "replicas", east[1], 0, 0)
}

func TestInitSaysFirstThatARegionCouldNotBeLost(t *testing.T) {
	t.Parallel()
	// The lab only lends its program and its directory.
	c := newClusterOf(t, 5, 3)
	check(t, c.Down(c.ctx))
	var join []string
	for _, region := range []string{"east", "east", "east", "east", "east", "central", "west"} {
		port := must(lab.FreePort(t.Context(), 1))(t)
		join = append(join, fmt.Sprint("127.0.0.1:", port))
		check(t, c.startOutsider(t, lab.OutsiderOptions{Port: port, Region: region, Join: join[:1]}).AwaitUp(c.ctx))
	}
	run := func(args ...string) (string, error) {
		out, err := exec.CommandContext(c.ctx, binary, append(args, "--addr", join[0])...).CombinedOutput()
		return string(out), err
	}
	out, err := run("init", "--nodes", "7")
	if before, _, _ := strings.Cut(out, "created cluster"); err != nil || !strings.Contains(before, "would not outlive the loss of east") {
		t.Errorf("init gave %v, and no warning of east's loss first:\n%s", err, out)
	}
	c.within(t, statusLimit, func(context.Context) error {
		out, err := run("status", "--check")
		return failsSaying(out, err, "1 user range that would not survive a lost region", "the loss of east would leave no majority")
	})
}

func TestStatusCountsRangesAtRiskWithMostNodesGone(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 6)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{3, 4, 5}}))
	c.within(t, statusLimit, func(context.Context) error {
		out, err := c.runCLI("status", "--check", "--json")
		return failsSaying(out, err, `"user_ranges":{"total":6,"leased":0,"no_lease":6,"at_home":0,"away":0,"under_replicated":6,"at_risk":6`)
	})
}
