//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/verify"
)

// These run the real program of release 0.4 beside the present one. They fail when a change
// stores or sends something new before the upgrade is final.
func TestUpgradeFromThePreviousRelease(t *testing.T) {
	t.Parallel()
	previous := buildPrevious(t)
	for name, test := range map[string]func(*testing.T, string){
		"roll forward, back and forward":   rollAndFinalize,
		"go back after a crash":            goBackAfterACrash,
		"crash while floors are raised":    crashWhileFloorsAreRaised,
		"crash once the version is stored": crashOnceTheVersionIsStored,
		"migrate trusted disks":            migrateTrustedDisks,
		"roll after disks were trusted":    rollAfterDisksWereTrusted,
		"nodes that miss finalizing":       missFinalizing,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, previous)
		})
	}
}

func rollAndFinalize(t *testing.T, previous string) {
	u := newUpgrading(t, previous, 300, allSix...)
	traffic := u.startTraffic(t, fmt.Sprint(min(*rate, 1000)))
	type phase struct {
		name     string
		from, to time.Time
	}
	var phases []phase
	timed := func(name string, do func()) {
		from := time.Now()
		do()
		phases = append(phases, phase{name, from, time.Now()})
	}

	timed("rolling forward", func() {
		u.roll(t, present, 1, 2, 3, 4, 5)
		status, code := u.upgrade(t, "finalize")
		if code != 3 || !status.CanGoBack || len(status.Blockers) != 1 || !strings.Contains(status.Blockers[0], "runs release 0.4") {
			t.Fatalf("with one node left to upgrade, finalizing exits with %d and reports %+v", code, status)
		}
		u.roll(t, present, 6)
		// The previous release must be able to read whatever these leave behind.
		must(u.runCLI("range", "split", "east/{00000001}"))(t)
		must(u.runCLI("backup", filepath.Join(t.TempDir(), "backup")))(t)
	})
	timed("rolling back", func() { u.roll(t, previous, allSix...) })
	timed("rolling forward again", func() { u.roll(t, present, allSix...) })
	traffic, earlier := traffic.rebuilt(t)
	check(t, earlier.Err())
	for _, account := range []string{"east/1", "west/2"} {
		must(u.runCLI("ledger", "open", account, "--currency", "EUR"))(t)
	}
	must(u.runCLI("ledger", "transfer", "--id", "undated", "--leg", "east/1=-5", "--leg", "west/2=5"))(t)
	dated := [][]string{
		{"ledger", "close-period", "2020-01-31"}, {"ledger", "balance", "west/2", "--at", "2020-01-31"}, {"ledger", "trial-balance", "--at", "2020-01-31"},
		{"ledger", "transfer", "--id", "dated", "--leg", "east/1=-1", "--leg", "west/2=1", "--effective", "2020-02-01"},
	}
	for _, args := range dated {
		if out, err := u.runCLI(args...); err == nil || !strings.Contains(out, "upgrade finalize") {
			t.Errorf("before the upgrade is final, %q gives %v:\n%s", args, err, out)
		}
	}
	timed("finalizing", func() {
		u.finalize(t)
		u.awaitAllKnow(t, u.Nodes...)
		u.hold(t, 3*time.Second)
	})
	// No range has the terms of the books yet.
	out, err := exec.CommandContext(u.ctx, previous, "workload", "ledger", "--dir", u.Dir(), "--profile", "night", "--rate", "20", "--duration", "1s").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "rebuild the program") {
		t.Errorf("once the upgrade is final, a program of release 0.4 gives %v:\n%s", err, out)
	}
	for _, args := range dated {
		must(u.runCLI(args...))(t)
	}
	for day, want := range map[string]string{"2020-02-01": "1 EUR\n", "9999-12-30": "6 EUR\n"} {
		if got := must(u.runCLI("ledger", "balance", "west/2", "--at", day))(t); got != want {
			t.Errorf("the balance on %s is %q", day, got)
		}
	}
	timed("restarting afterwards", func() {
		check(t, u.Stop(u.ctx, 1))
		u.checkShutOut(t, 1)
		check(t, u.Start(u.ctx, 1))
		u.awaitWhole(t)
	})

	report := traffic.finish(t)
	for _, p := range phases {
		t.Logf("%s took %v, with a worst wait of %v", p.name, round(p.to.Sub(p.from)), round(max(earlier.WorstBetween(p.from, p.to), report.WorstBetween(p.from, p.to))))
	}
	check(t, report.Err())
	must(u.runCLI("scrub"))(t)
	// A node that could not read what the other release had left would have rejoined under a new ID.
	if status, _ := u.upgrade(t, "status"); len(status.Nodes) != 6 || status.Nodes[5].ID != 6 {
		t.Errorf("the nodes are now %+v", status.Nodes)
	}
}

// The faults are those after which one release must read the other's entries, snapshots or histories.
//
//lanes:wide
func TestAClusterOfTwoReleasesKeepsItsPromises(t *testing.T) {
	previous := buildPrevious(t)
	result := must(verify.Run(suite, verify.Options{
		Duration: 45 * time.Second, Seed: uint64(rand.Uint32()), Nodes: nodes, Ranges: 300, RTT: rtt, Rate: min(*rate, 2000),
		Faults: strings.Fields("kill restart stop pause isolate stall-disk power-loss empty-disk old-disk backup split-crash kill-all split transfer move"),
		Port:   *port, Binary: binary, Programs: running(previous, 2, 4, 6, 8), Story: t.Output(),
	}))(t)
	result.WriteText(t.Output())
	check(t, result.Err())
}

// A clean stop flushes the state. After a crash, each release replays the log that the other wrote.
func goBackAfterACrash(t *testing.T, previous string) {
	// A node of the present release runs init, and must leave room for the one that is not.
	u := newUpgrading(t, previous, 30, 6)
	if status, _ := u.upgrade(t, "status"); status.Version != 4 || !status.CanGoBack {
		t.Fatalf("a cluster that was formed from both releases reports %+v", status)
	}
	traffic := u.startTraffic(t, "200")
	for i, program := range []string{present, previous, present} {
		u.crashInto(t, program)
		must(u.runCLI("range", "split", fmt.Sprintf("east/{%08d}", i+1)))(t)
		u.hold(t, 2*time.Second)
	}
	traffic.finish(t)
	must(u.runCLI("scrub"))(t)
}

// The power fails under load, so no node can prove its disk, and each log ends in the middle of its work.
func migrateTrustedDisks(t *testing.T, previous string) {
	u := upgrading{newClusterWith(t, lab.Options{Nodes: 6, Ranges: 30, Programs: running(previous, allSix...), StartFlags: []string{"--trust-disk"}}), previous}
	traffic := u.startTraffic(t, "200")
	check(t, errors.Join(u.Inject(u.ctx, lab.Fault{Kind: lab.PowerLoss, Nodes: allSix}), u.SetProgram(present, allSix...)))

	n := u.Nodes[0]
	before := fingerprint(t, n.Dir)
	ctx, cancel := context.WithTimeout(u.ctx, settleTimeout)
	defer cancel()
	out, err := exec.CommandContext(ctx, binary, "start", "--dir", n.Dir, "--addr", n.Addr, "--http", n.HTTP, "--region", n.Region).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "--migrate") || fingerprint(t, n.Dir) != before {
		t.Fatalf("without the flag the node must change nothing, and it gave %v:\n%s", err, out)
	}

	u.up(t, lab.Options{Dir: u.Dir(), StartFlags: []string{"--migrate"}})
	u.awaitWhole(t)
	traffic, _ = traffic.rebuilt(t)
	u.finalize(t)
	traffic.finish(t)
	must(u.runCLI("scrub"))(t)
	expectNothingSetAside(t, u.Nodes...)
}

// identityHas reports whether a node's identity file has the text.
func identityHas(n lab.Node, text string) bool {
	content, _ := os.ReadFile(filepath.Join(n.Dir, "identity")) // A missing file has no text.
	return strings.Contains(string(content), text)
}

// The text that an identity file has after the second step of finalizing, and after the last.
const floorRaised, versionKnown = `"floor": 5`, `"active": 5`

// crashFinalizing kills every node as soon as any node's identity has the text.
func (u upgrading) crashFinalizing(t *testing.T, text string) {
	var finalizing sync.WaitGroup
	defer finalizing.Wait()
	finalizing.Go(func() {
		_, err := u.runCLI("upgrade", "finalize")
		t.Logf("the interrupted command gave: %v", err)
	})
	for deadline := time.Now().Add(settleTimeout); time.Now().Before(deadline); u.hold(t, time.Millisecond) {
		for _, n := range u.Nodes {
			if identityHas(n, text) {
				check(t, u.Down(u.ctx))
				return
			}
		}
	}
	t.Fatalf("no identity came to have %s", text)
}

// One node's disk is stalled, so finalizing cannot get past its second step.
func crashWhileFloorsAreRaised(t *testing.T, previous string) {
	u := newUpgrading(t, previous, 30, allSix...)
	traffic := u.startTraffic(t, "200")
	u.crashInto(t, present)
	u.awaitWhole(t)
	traffic, _ = traffic.rebuilt(t)
	check(t, u.Inject(u.ctx, lab.Fault{Kind: lab.StallDisk, Nodes: []lab.NodeID{6}}))
	u.crashFinalizing(t, floorRaised)
	for _, n := range u.Nodes {
		if identityHas(n, versionKnown) {
			t.Fatalf("node %d has the new version, although node 6 could not raise its floor", n.ID)
		}
	}

	// The previous release can still open that node's directory, but the others now refuse it.
	check(t, errors.Join(u.Heal(u.ctx), u.SetProgram(previous, 6)))
	for _, id := range allSix[:5] {
		check(t, u.Start(u.ctx, id))
	}
	for _, n := range u.Nodes[:5] {
		u.within(t, settleTimeout, func(context.Context) error { return n.Ready(u.ctx) })
	}
	check(t, u.Start(u.ctx, 6))
	u.awaitRefusal(t, u.Nodes[5])
	if status, code := u.upgrade(t, "finalize"); code != 3 || status.Version != 4 || status.CanGoBack {
		t.Fatalf("with a node of release 0.4, finalizing exits with %d and reports %+v", code, status)
	}

	u.roll(t, present, 6)
	u.finalize(t)
	traffic.finish(t)
}

// awaitRefusal returns once a node of the previous release has logged that a peer refuses its version.
func (u upgrading) awaitRefusal(t *testing.T, n lab.Node) {
	t.Helper()
	u.within(t, settleTimeout, func(context.Context) error {
		if !strings.Contains(must(n.Output())(t), "speaks wire versions 5 to 5, and the caller 4 to 4") {
			return fmt.Errorf("the node at %s has not been refused", n.Addr)
		}
		return nil
	})
}

// awaitAllKnow returns once every node's directory has the new version.
func (u upgrading) awaitAllKnow(t *testing.T, nodes ...lab.Node) {
	t.Helper()
	u.within(t, settleTimeout, func(context.Context) error {
		for _, n := range nodes {
			if !identityHas(n, versionKnown) {
				return fmt.Errorf("node %d does not know the new version", n.ID)
			}
		}
		return nil
	})
}

// The far nodes are tens of milliseconds from hearing of the version when the first one does.
func crashOnceTheVersionIsStored(t *testing.T, previous string) {
	u := newUpgrading(t, previous, 30, allSix...)
	traffic := u.startTraffic(t, "200")
	u.crashInto(t, present)
	u.awaitWhole(t)
	traffic, _ = traffic.rebuilt(t)
	u.crashFinalizing(t, versionKnown)
	for _, id := range allSix {
		u.checkShutOut(t, id)
	}
	// Nobody repeats the command.
	u.crashInto(t, present)
	u.awaitAllKnow(t, u.Nodes...)
	traffic.finish(t)
}

func missFinalizing(t *testing.T, previous string) {
	u := newUpgrading(t, previous, 30, allSix...)
	traffic := u.startTraffic(t, "200")
	check(t, u.CopyDisk(u.ctx, 1))
	u.crashInto(t, present)
	u.awaitWhole(t)
	traffic, _ = traffic.rebuilt(t)

	t.Log("a node that is down blocks finalizing, until it is decommissioned")
	check(t, u.Stop(u.ctx, 6))
	if status, code := u.upgrade(t, "finalize"); code != 3 || !status.CanGoBack || len(status.Blockers) != 1 {
		t.Fatalf("with a node down, finalizing exits with %d and reports %+v", code, status)
	}
	must(u.runCLI("node", "decommission", "6"))(t)
	u.finalize(t)

	t.Log("the previous release is refused as that node, as a new one, and on an old copy of a directory")
	check(t, errors.Join(u.SetProgram(previous, 1, 6, 7), u.Start(u.ctx, 6)))
	u.awaitRefusal(t, u.Nodes[5])
	newcomer := must(u.Add(u.ctx, lab.Regions[0]))(t)
	check(t, errors.Join(u.RestoreDisk(u.ctx, 1), u.Start(u.ctx, 1)))
	u.hold(t, 3*time.Second)
	if status, _ := u.upgrade(t, "status"); len(status.Nodes) != 6 || status.Nodes[0].ID != 1 || status.Nodes[0].Program != "" {
		t.Fatalf("the cluster has let release 0.4 in: %+v", status)
	}

	t.Log("on the present release, the new node and the old copy learn the version")
	check(t, u.Inject(u.ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{1, 6, 7}}))
	check(t, errors.Join(u.SetProgram(present, 1, 7), u.Start(u.ctx, 1), u.Start(u.ctx, 7)))
	u.awaitAllKnow(t, u.Nodes[0], newcomer)
	u.awaitWhole(t)
	traffic.finish(t)
}
