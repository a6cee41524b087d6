//go:build faults

package faults

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// previousCommit is release 0.4.
const previousCommit = "1a558e35"

var previousBinary = flag.String("previous", "", "the absolute `path` of release 0.4's program (default one built from the repository's history)")

// buildPrevious returns the path of the previous release's program, which lasts for the test.
func buildPrevious(t *testing.T) string {
	if *previousBinary != "" {
		return *previousBinary
	}
	return buildRelease(t, previousCommit)
}

func buildRelease(t *testing.T, commit string) string {
	if out, err := exec.Command("git", "cat-file", "-e", commit+"^{commit}").CombinedOutput(); err != nil {
		t.Skipf("this checkout lacks commit %s: fetch the whole history (%v: %s)", commit, err, out)
	}
	dir := t.TempDir()
	build := exec.CommandContext(suite, "sh", "-ec", `
		git -C ../.. archive --output "$1/source.tar" "$2"
		tar -x -f "$1/source.tar" -C "$1"
		GOWORK=off go build -C "$1" -buildvcs=false ./cmd/leasekeeper`, "sh", dir, commit)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building commit %s: %v\n%s", commit, err, out)
	}
	return filepath.Join(dir, "leasekeeper")
}

// upgrading is a lab whose nodes each run the previous release or the present one.
type upgrading struct {
	cluster
	previous string
}

// present stands for the program under test, as in lab.SetProgram.
const present = ""

// newUpgrading returns six nodes, of which those that are named start on the previous release.
func newUpgrading(t *testing.T, previous string, userRanges int, old ...lab.NodeID) upgrading {
	return upgrading{newClusterWith(t, lab.Options{Nodes: 6, Ranges: userRanges, Programs: running(previous, old...)}), previous}
}

var allSix = []lab.NodeID{1, 2, 3, 4, 5, 6}

func running(program string, ids ...lab.NodeID) map[lab.NodeID]string {
	programs := map[lab.NodeID]string{}
	for _, id := range ids {
		programs[id] = program
	}
	return programs
}

// awaitWhole is the wait of docs/operations.md between two restarts.
func (u upgrading) awaitWhole(t *testing.T) {
	t.Helper()
	u.within(t, settleTimeout, func(context.Context) error {
		_, err := u.runCLI("status", "--check")
		return err
	})
}

// roll restarts nodes on a program, one at a time.
func (u upgrading) roll(t *testing.T, program string, ids ...lab.NodeID) {
	t.Helper()
	for _, id := range ids {
		check(t, errors.Join(u.SetProgram(program, id), u.Stop(u.ctx, id), u.Start(u.ctx, id)))
		u.awaitWhole(t)
	}
}

// crashInto kills every node, and starts them all on a program.
func (u upgrading) crashInto(t *testing.T, program string) {
	t.Helper()
	check(t, errors.Join(u.Down(u.ctx), u.Heal(u.ctx), u.SetProgram(program, u.IDs()...)))
	u.up(t, lab.Options{Dir: u.Dir()})
}

// upgradeStatus is what the upgrade commands print.
type upgradeStatus struct {
	Version   int
	Final     bool
	CanGoBack bool `json:"can_go_back"`
	Nodes     []struct {
		ID, Version int
		Program     string
	}
	Blockers []string
}

// upgrade runs one of the upgrade commands, and returns its report and exit code.
func (u upgrading) upgrade(t *testing.T, command string) (status upgradeStatus, code int) {
	t.Helper()
	out, err := u.runCLI("upgrade", command, "--json")
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code = exit.ExitCode()
	}
	if err := json.NewDecoder(strings.NewReader(out)).Decode(&status); err != nil {
		t.Fatalf("upgrade %s printed %s", command, out)
	}
	return status, code
}

// finalize requires that the upgrade becomes final, and that every node then knows it.
func (u upgrading) finalize(t *testing.T) {
	t.Helper()
	u.within(t, settleTimeout, func(context.Context) error {
		_, err := u.runCLI("upgrade", "finalize")
		return err
	})
	status, _ := u.upgrade(t, "status")
	if !status.Final || status.CanGoBack || status.Version != 5 {
		t.Fatalf("after finalizing, the status is %+v", status)
	}
}

// checkShutOut requires that the previous release refuses a dead node's directory, and leaves it as it is.
func (u upgrading) checkShutOut(t *testing.T, id lab.NodeID) {
	t.Helper()
	n := must(u.Node(id))(t)
	before := fingerprint(t, n.Dir)
	ctx, cancel := context.WithTimeout(u.ctx, settleTimeout)
	defer cancel()
	out, err := exec.CommandContext(ctx, u.previous, "start", "--dir", n.Dir, "--addr", n.Addr, "--http", n.HTTP, "--region", n.Region).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "has format 5, and this version reads formats 1 to 4") {
		t.Errorf("the earlier release on the directory of node %d gave %v:\n%s", id, err, out)
	}
	if fingerprint(t, n.Dir) != before {
		t.Errorf("the earlier release changed the directory of node %d", id)
	}
}

// fingerprint covers the name and content of every file in a directory.
func fingerprint(t *testing.T, dir string) (sum [sha256.Size]byte) {
	hash := sha256.New()
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		hash.Write([]byte(path))
		hash.Write(content)
		return err
	}))
	return [sha256.Size]byte(hash.Sum(nil))
}

// previousTraffic is checked ledger traffic from the previous release's own client, until it is rebuilt.
type previousTraffic struct {
	upgrading
	process        *exec.Cmd
	report, stderr bytes.Buffer
	// posts is the file that lists the acknowledged posts.
	posts string
	rate  string
	// earlier is the traffic from before the rebuild, or nil.
	earlier *previousTraffic
}

func (u upgrading) startTraffic(t *testing.T, rate string) *previousTraffic {
	return u.startTrafficOf(t, u.previous, rate)
}

// rebuilt ends the traffic, and goes on with the present release's client, as a program must before the upgrade is final.
func (p *previousTraffic) rebuilt(t *testing.T) (*previousTraffic, workload.Report) {
	report := p.finish(t)
	next := p.startTrafficOf(t, binary, p.rate)
	next.earlier = p
	return next, report
}

func (u upgrading) startTrafficOf(t *testing.T, program, rate string) *previousTraffic {
	p := &previousTraffic{upgrading: u, posts: filepath.Join(t.TempDir(), "posts.jsonl"), rate: rate}
	p.process = exec.CommandContext(t.Context(), program, "workload", "ledger",
		"--dir", u.Dir(), "--profile", "night", "--rate", rate, "--duration", "0", "--save", p.posts, "--json")
	p.process.Stdout, p.process.Stderr = &p.report, &p.stderr
	check(t, p.process.Start())
	t.Cleanup(func() { _ = p.process.Wait() }) // The test's context has killed it, if finish was not reached.
	u.within(t, settleTimeout, func(context.Context) error {
		if info, err := os.Stat(p.posts); err != nil || info.Size() == 0 {
			return errors.New("no post has been acknowledged")
		}
		return nil
	})
	return p
}

// finish ends the traffic, and returns its report once every merchant has been reconciled. It also
// requires that the present release's client finds every acknowledged post.
func (p *previousTraffic) finish(t *testing.T) (report workload.Report) {
	check(t, p.process.Process.Signal(os.Interrupt))
	exit := p.process.Wait()
	if err := json.Unmarshal(p.report.Bytes(), &report); err != nil {
		t.Fatalf("the workload ended with %v, and printed no report: %v\n%s", exit, err, &p.stderr)
	}
	t.Logf("seed %v: %d requests were answered, and the worst wait was %v", report.Seed.N, report.Answered, round(report.WorstWait.Duration()))
	if report.Wrong > 0 || report.Unfinished != "" {
		t.Fatal(report.Err())
	}
	for ; p != nil; p = p.earlier {
		posts := bytes.NewReader(must(os.ReadFile(p.posts))(t))
		check(t, must(workload.Verify(p.ctx, p.ledger(t), posts, workload.DefaultTimeout, func(int64) {}))(t).Err())
	}
	return report
}
