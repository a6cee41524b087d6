//go:build faults

package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const identityRanges = 30

// estate is a lab whose machines and directories get mixed up.
type estate struct{ cluster }

func newEstate(t *testing.T, nodes, ranges int) estate { return estate{newClusterOf(t, nodes, ranges)} }

// valueEverywhere is a value in every range of a cluster.
type valueEverywhere struct {
	estate
	value string
}

func (m valueEverywhere) keys() (keys []string) {
	for r := range identityRanges {
		keys = append(keys, fmt.Sprintf("%s/{%08d}/mark", lab.Regions[r*len(lab.Regions)/identityRanges], r*lab.MerchantsPerRange))
	}
	return keys
}

func (c estate) writeEverywhere(t *testing.T, value string) valueEverywhere {
	t.Helper()
	m, kv := valueEverywhere{c, value}, c.connect(t)
	for _, key := range m.keys() {
		c.within(t, 30*time.Second, func(ctx context.Context) error { return kv.Put(ctx, key, []byte(value)) })
	}
	return m
}

func (m valueEverywhere) expect(t *testing.T) {
	t.Helper()
	for _, key := range m.keys() {
		m.within(t, 30*time.Second, func(context.Context) error {
			got, err := m.runCLI("get", key)
			if err == nil && strings.TrimSpace(got) != m.value {
				t.Fatalf("%s reads %q, want %q", key, got, m.value)
			}
			return err
		})
	}
}

func (c estate) awaitCheck(t *testing.T, flags ...string) {
	t.Helper()
	c.within(t, 90*time.Second, func(context.Context) error {
		_, err := c.runCLI(append([]string{"status", "--check"}, flags...)...)
		return err
	})
}

// expectNothingSetAside fails if any of the nodes has given up its ID.
func expectNothingSetAside(t *testing.T, nodes ...lab.Node) {
	t.Helper()
	for _, n := range nodes {
		if _, err := os.Stat(filepath.Join(n.Dir, "set-aside")); err == nil || strings.Contains(must(n.Output())(t), "can no longer be the node") {
			t.Fatalf("the node in %s gave up its ID", n.Dir)
		}
	}
}

func (c estate) awaitOutput(t *testing.T, n lab.Node, want string) {
	t.Helper()
	c.within(t, 30*time.Second, func(context.Context) error {
		out, err := n.Output()
		if err == nil && !strings.Contains(out, want) {
			err = fmt.Errorf("%s has no %q, and ends:\n%s", n.Log(), want, out[max(0, len(out)-600):])
		}
		return err
	})
}

func (c estate) expectRefusal(t *testing.T, o *lab.Outsider, reason string) {
	t.Helper()
	c.awaitOutput(t, o.Node, reason)
	select {
	case <-o.Exited():
	case <-time.After(10 * time.Second):
		t.Errorf("the process in %s was refused, and still runs", o.Dir)
	}
}

func (c estate) killAll(t *testing.T, ids ...lab.NodeID) {
	t.Helper()
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: ids}))
}

// copyOf copies a node's directory, and returns how to run the copy at a new address.
func (c estate) copyOf(t *testing.T, n lab.Node) lab.OutsiderOptions {
	opts := lab.OutsiderOptions{Dir: filepath.Join(c.Dir(), fmt.Sprint("copy-of-", n.ID)), Region: n.Region, Port: must(lab.FreePort(t.Context(), 1))(t)}
	check(t, c.CopyDiskTo(c.ctx, n.ID, opts.Dir))
	return opts
}

func addrsOf(all []lab.OutsiderOptions) (addrs []string) {
	for _, opts := range all {
		addrs = append(addrs, fmt.Sprint("127.0.0.1:", opts.Port))
	}
	return addrs
}

// startTogether starts outsiders whose --join names only each other.
func (c estate) startTogether(t *testing.T, all []lab.OutsiderOptions) (started []*lab.Outsider) {
	for _, opts := range all {
		opts.Join = addrsOf(all)
		started = append(started, c.startOutsider(t, opts))
	}
	return started
}

func (c estate) awaitReady(t *testing.T, outsiders ...*lab.Outsider) {
	t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	for _, o := range outsiders {
		check(t, o.AwaitReady(ctx))
	}
}

// idsOf returns the node ID of each start in a node's directory.
func (c estate) idsOf(t *testing.T, n lab.Node) (ids []string) {
	for _, found := range regexp.MustCompile(`msg=started node=(\d+)`).FindAllStringSubmatch(must(n.Output())(t), -1) {
		ids = append(ids, found[1])
	}
	return ids
}

func (c estate) firstID(t *testing.T, n lab.Node) string { return c.idsOf(t, n)[0] }

func (c estate) awaitNewID(t *testing.T, n lab.Node) {
	t.Helper()
	c.within(t, 30*time.Second, func(context.Context) error {
		if ids := c.idsOf(t, n); ids[0] == ids[len(ids)-1] {
			return fmt.Errorf("the node in %s has not joined under a new ID", n.Dir)
		}
		return nil
	})
}

// machines lists, for each user or system range, the lab's nodes that have its replicas.
func (c estate) machines(t *testing.T, system bool) (sets [][]lab.NodeID) {
	machine := map[string]lab.NodeID{}
	for _, n := range c.Nodes {
		for _, id := range c.idsOf(t, n) {
			machine[id] = n.ID
		}
	}
	var listing struct {
		Ranges []struct{ Replicas []struct{ Node int } }
	}
	check(t, json.Unmarshal([]byte(must(c.runCLI("range", "list", "--json", fmt.Sprint("--system=", system)))(t)), &listing))
	for _, r := range listing.Ranges {
		var set []lab.NodeID
		for _, replica := range r.Replicas {
			set = append(set, machine[fmt.Sprint(replica.Node)])
		}
		sets = append(sets, slices.Sorted(slices.Values(set)))
	}
	return sets
}

// sharers returns three nodes that are a majority of some user range, and of no system range.
func (c estate) sharers(t *testing.T) []lab.Node {
	system := c.machines(t, true)
	for _, voters := range c.machines(t, false) {
		for skip := range len(voters) - 2 {
			three := voters[skip : skip+3]
			if !slices.ContainsFunc(system, func(set []lab.NodeID) bool {
				return slices.Contains(set, three[0]) && slices.Contains(set, three[1]) && slices.Contains(set, three[2])
			}) {
				return []lab.Node{c.Nodes[three[0]-1], c.Nodes[three[1]-1], c.Nodes[three[2]-1]}
			}
		}
	}
	t.Fatal("every majority of a user range is also one of a system range")
	return nil
}

func TestALateMountOnThreeNodesLosesNothing(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 9, identityRanges)
	written, late := c.writeEverywhere(t, "before"), c.sharers(t)
	for _, n := range late {
		check(t, c.DetachDisk(c.ctx, n.ID, n.Dir+".unmounted"))
	}
	for _, n := range late {
		check(t, c.Start(c.ctx, n.ID))
	}
	for _, n := range late {
		c.awaitNewID(t, n)
	}
	c.hold(t, 5*time.Second)
	for _, n := range late {
		check(t, c.AttachDisk(c.ctx, n.ID, n.Dir+".unmounted"))
		check(t, c.Start(c.ctx, n.ID))
	}
	c.hold(t, 5*time.Second)
	expectNothingSetAside(t, c.Nodes...)
	written.expect(t)
	c.awaitCheck(t)
}

// To a process, renaming another directory into place is the same as a mount.
func TestADiskMountedUnderARunningNodeIsLeftAlone(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	written, n := c.writeEverywhere(t, "before"), c.Nodes[0]
	check(t, c.DetachDisk(c.ctx, n.ID, n.Dir+".unmounted"))
	check(t, c.Start(c.ctx, n.ID))
	c.awaitNewID(t, n)
	listing := func(dir string) string {
		return string(must(exec.Command("find", dir, "-mindepth", "1", "-printf", "%P %s %T@\\n").Output())(t))
	}
	before := listing(n.Dir + ".unmounted")
	check(t, os.Rename(n.Dir, n.Dir+".underneath"))
	check(t, os.Rename(n.Dir+".unmounted", n.Dir))
	c.hold(t, 3*time.Second)
	if after := listing(n.Dir); after != before {
		t.Fatalf("the disk had\n%s\nand has\n%s", before, after)
	}
	c.awaitOutput(t, n, "now leads to another directory")
	check(t, c.Start(c.ctx, n.ID))
	written.expect(t)
	c.awaitCheck(t)
	expectNothingSetAside(t, c.Nodes...)
}

func TestANewDiskIsGivenTheOldOnesRanges(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 9, identityRanges)
	before := c.machines(t, false)
	check(t, c.Wipe(c.ctx, 4))
	check(t, c.Start(c.ctx, 4))
	c.awaitNewID(t, c.Nodes[3])
	c.awaitCheck(t)
	if after := c.machines(t, false); fmt.Sprint(after) != fmt.Sprint(before) {
		t.Errorf("the ranges were at\n%v\nand are at\n%v", before, after)
	}
}

func TestANewcomerWithALiveNodesAddressIsRefused(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	written := c.writeEverywhere(t, "before")
	var newcomers []*lab.Outsider
	for _, n := range c.Nodes[:3] {
		newcomers = append(newcomers, c.startOutsider(t, lab.OutsiderOptions{Advertise: n.Addr, Region: n.Region}))
	}
	c.hold(t, 5*time.Second)
	expectNothingSetAside(t, c.Nodes...)
	for i, o := range newcomers {
		c.expectRefusal(t, o, "advertised address "+c.Nodes[i].Addr+" already belongs to node")
	}
	written.expect(t)
	c.awaitCheck(t)
}

func TestOldMachinesAreRefusedAfterAMove(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 9, identityRanges)
	old := c.sharers(t)
	c.killAll(t, old[0].ID, old[1].ID, old[2].ID)
	var moved []*lab.Outsider
	for i, n := range old {
		opts := c.copyOf(t, n)
		if i == 0 {
			opts.Flags = []string{"--moved", "--trust-disk"} // The three are a range's majority. The other two prove themselves.
		}
		moved = append(moved, c.startOutsider(t, opts))
	}
	c.awaitReady(t, moved...)
	c.expectOriginalsRefused(t, old, moved)
}

// expectOriginalsRefused starts three old machines whose copies serve.
func (c estate) expectOriginalsRefused(t *testing.T, old []lab.Node, moved []*lab.Outsider) {
	written := c.writeEverywhere(t, "after the move")
	for _, n := range old {
		// Start fails if the node is refused before it has answered.
		_ = c.Start(c.ctx, n.ID)
	}
	c.hold(t, 5*time.Second)
	expectNothingSetAside(t, moved[0].Node, moved[1].Node, moved[2].Node)
	for _, n := range old {
		c.awaitOutput(t, n, "is already running at")
		if _, err := os.Stat(filepath.Join(n.Dir, "log")); err != nil {
			t.Errorf("the old machine's files were moved: %v", err)
		}
	}
	written.expect(t)
	c.awaitCheck(t)
}

func TestAStagingCopyOfARunningClusterIsRefused(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	var copies []lab.OutsiderOptions
	for _, n := range c.Nodes {
		copies = append(copies, c.copyOf(t, n))
	}
	written, staging := c.writeEverywhere(t, "production"), c.startTogether(t, copies)
	c.hold(t, 10*time.Second)
	expectNothingSetAside(t, c.Nodes...)
	for _, o := range staging {
		c.expectRefusal(t, o, "is already running at")
	}
	written.expect(t)
	c.awaitCheck(t)
}

// Copies that were all made at one instant agree with each other, however old they are.
func TestCopiesOfEveryNodeDoNotProveEachOther(t *testing.T) {
	t.Parallel()
	expectOldCopiesToWait(t, 5)
}

// The two nodes that are not copies were down for the later writes, and so cannot object.
func TestCopiesOfAMajorityAreNotProvedByPeersThatWereDown(t *testing.T) {
	t.Parallel()
	expectOldCopiesToWait(t, 3)
}

// expectOldCopiesToWait copies the first nodes of five, has only their originals take more
// writes, and then starts the copies with the other nodes.
func expectOldCopiesToWait(t *testing.T, copied int) {
	c := newEstate(t, 5, identityRanges)
	c.writeEverywhere(t, "old")
	c.killAll(t, c.IDs()...)
	var copies []lab.OutsiderOptions
	for _, n := range c.Nodes[:copied] {
		copies = append(copies, c.copyOf(t, n))
	}
	for _, id := range c.IDs()[:copied] {
		check(t, c.Start(c.ctx, id))
	}
	c.within(t, 30*time.Second, c.Nodes[0].AwaitReady)
	written := c.writeEverywhere(t, "new")
	c.killAll(t, c.IDs()[:copied]...)

	for _, id := range c.IDs()[copied:] {
		check(t, c.Start(c.ctx, id))
	}
	var old []*lab.Outsider
	for _, opts := range copies {
		opts.Flags = []string{"--moved"} // It says nothing of their age.
		opts.Join = append(addrsOf(copies), c.Addrs()[copied:]...)
		old = append(old, c.startOutsider(t, opts))
	}
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if got, err := c.runCLI("get", "--addr", old[0].Addr, "--timeout", "2s", written.keys()[0]); err == nil {
			t.Fatalf("the old copies served %q, after a later write had been acknowledged", got)
		}
	}
	for _, o := range old {
		c.awaitOutput(t, o.Node, "leasekeeper node confirm")
	}
}

// The operator's word for three nodes makes the copies a move of the whole cluster, as far as they can tell.
func TestAStagingCopyThatHasRunStaysApartFromProduction(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	written := c.writeEverywhere(t, "production")
	c.killAll(t, c.IDs()...)
	var copies []lab.OutsiderOptions
	for _, n := range c.Nodes {
		copies = append(copies, c.copyOf(t, n))
	}
	for i := 2; i < len(copies); i++ {
		copies[i].Flags = []string{"--moved", "--trust-disk"}
	}
	staging := c.startTogether(t, copies)
	c.awaitReady(t, staging...)
	c.expectStagingApart(t, written, copies, staging)
}

// expectStagingApart writes to a running copy of the stopped cluster, starts the cluster, and has the two meet.
func (c estate) expectStagingApart(t *testing.T, written valueEverywhere, copies []lab.OutsiderOptions, staging []*lab.Outsider) {
	c.within(t, 30*time.Second, func(context.Context) error {
		_, err := c.runCLI("put", "--addr", staging[0].Addr, written.keys()[0], "staging")
		return err
	})
	for _, id := range c.IDs() {
		check(t, c.Start(c.ctx, id))
	}
	written.expect(t)

	// Two are pointed at production, and the other three are stopped, so that those two go looking.
	for _, o := range staging {
		o.Kill()
	}
	for _, opts := range copies[:2] {
		opts.Port, opts.Flags = 0, nil
		c.startOutsider(t, opts)
	}
	c.hold(t, 8*time.Second)
	expectNothingSetAside(t, c.Nodes...)
	written.expect(t)
	c.awaitCheck(t)
}

func TestNodesThatAllLoseTheirLogsMoveNothing(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	written := c.writeEverywhere(t, "before")
	c.killAll(t, c.IDs()...)
	for _, n := range c.Nodes {
		check(t, os.Rename(filepath.Join(n.Dir, "log"), n.Dir+".mislaid"))
		check(t, c.Start(c.ctx, n.ID))
	}
	c.hold(t, 3*time.Second)
	c.killAll(t, c.IDs()...)
	for _, n := range c.Nodes {
		check(t, os.Rename(n.Dir+".mislaid", filepath.Join(n.Dir, "log")))
		check(t, c.Start(c.ctx, n.ID))
	}
	written.expect(t)
}

// withASleeper returns a cluster whose first node is down and has no replicas left, so
// that nobody calls it when it returns.
func withASleeper(t *testing.T) estate {
	c := newEstate(t, 6, 3)
	c.killAll(t, 1)
	c.within(t, time.Minute, func(context.Context) error {
		_, err := c.runCLI("node", "decommission", "--max-wait", "30s", c.firstID(t, c.Nodes[0]))
		return err
	})
	return c
}

func TestANodeFindsAClusterWhoseAddressesAllChanged(t *testing.T) {
	t.Parallel()
	c := withASleeper(t)
	c.killAll(t, c.IDs()...)
	var others []lab.OutsiderOptions
	for _, n := range c.Nodes[1:] {
		others = append(others, lab.OutsiderOptions{Dir: n.Dir + ".elsewhere", Region: n.Region, Port: must(lab.FreePort(t.Context(), 1))(t)})
		check(t, os.Rename(n.Dir, n.Dir+".elsewhere"))
	}
	c.awaitReady(t, c.startTogether(t, others)...)
	sleeper := c.Nodes[0]
	c.hold(t, 3*time.Second)
	back := c.startOutsider(t, lab.OutsiderOptions{Dir: sleeper.Dir, Region: sleeper.Region, Port: c.Port, Join: addrsOf(others)})
	c.awaitCheck(t, "--addr", back.Addr)
}

func TestANodeRejoinsAfterEveryOtherDiskWasReplaced(t *testing.T) {
	t.Parallel()
	c := withASleeper(t)
	for _, n := range c.Nodes[1:] {
		check(t, c.Wipe(c.ctx, n.ID))
		check(t, c.Start(c.ctx, n.ID))
		c.awaitNewID(t, n)
		must(c.runCLI("node", "decommission", "--max-wait", "1m", c.firstID(t, n)))(t)
	}
	check(t, c.Start(c.ctx, 1))
	c.awaitCheck(t, "--addr", c.Nodes[0].Addr)
}

func TestAChangeOfGroupIsNoCopy(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	c.killAll(t, 1, 2)
	c.hold(t, 100*time.Millisecond)
	if out, err := exec.Command("sh", "-ec", `chgrp -R "$(id -g)" "$0"; chmod -R g+rw "$0"`, c.Nodes[0].Dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	check(t, c.Start(c.ctx, 1))
	c.killAll(t, 3)
	// Node 1 is now in every majority.
	c.within(t, 30*time.Second, func(context.Context) error {
		_, err := c.runCLI("put", "key", "value")
		return err
	})
}

func TestACopyDoesNotWaitForADecommissionedPeer(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 7, identityRanges)
	c.killAll(t, 1, 2)
	waiting := c.startOutsider(t, c.copyOf(t, c.Nodes[0]))
	c.awaitOutput(t, waiting.Node, "the data directory is a copy")
	c.hold(t, 2*time.Second)
	if strings.Contains(must(waiting.Output())(t), "proved the copied") {
		t.Fatal("the copy did not wait for its dead peer")
	}
	c.within(t, 30*time.Second, func(context.Context) error {
		_, err := c.runCLI("node", "decommission", "--wait=false", c.firstID(t, c.Nodes[1]))
		return err
	})
	c.awaitReady(t, waiting)
}

func TestABackupRestoresOntoNodesThatWereEmptiedInTurn(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	written, saved := c.writeEverywhere(t, "saved"), filepath.Join(c.Dir(), "backup")
	must(c.runCLI("backup", saved))(t)
	c.killAll(t, 1, 2, 3)
	for _, id := range c.IDs() {
		check(t, c.Wipe(c.ctx, id))
		check(t, c.Start(c.ctx, id))
		c.hold(t, time.Second)
	}
	must(c.runCLI("restore", "--nodes", "5", "--max-wait", "30s", saved))(t)
	written.expect(t)
}
