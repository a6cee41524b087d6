package lab_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/hooks"
)

// The lab starts this test binary as its node.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "start" {
		fmt.Println(standIn())
		os.Exit(1)
	}
	m.Run()
}

// zeroWall is the machine's clock, but for a wall reading of zero.
type zeroWall struct{}

func (zeroWall) Now() clock.Time { return clock.Time{Mono: clock.System{}.Now().Mono} }

// standIn is a node with real hooks and no store. It lists one lease, whose
// sequence is its clock's skew, and whose start is its monotonic reading.
func standIn() error {
	arg := func(name string) string { return os.Args[slices.Index(os.Args, name)+1] }
	h, err := hooks.Start(arg("--dir"), zeroWall{})
	if err != nil {
		return err
	}
	defer h.Close()
	if slices.Contains(os.Args, "--fail") {
		return errors.New("the disk is damaged")
	}
	var dying atomic.Bool
	return http.ListenAndServe(arg("--http"), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/die" {
			dying.Store(true)
			time.AfterFunc(200*time.Millisecond, func() { os.Exit(1) })
		} else if dying.Load() {
			select {} // As after SIGKILL, it answers nothing but still has its lock.
		}
		now := h.Clock().Now()
		fmt.Fprintf(w, `{"user":1,"leases":[{"range":1,"seq":%d,"start":"%d"}]}`, now.Wall, now.Mono)
	}))
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var one = []lab.NodeID{1}

// oneNode returns a lab of one dead stand-in, whose recorded pid is given.
func oneNode(t *testing.T, pid int, flags ...string) (*lab.Lab, lab.Node) {
	port, err := lab.FreePort(t.Context(), 2)
	check(t, err)
	addr := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	dir := t.TempDir()
	file, err := json.Marshal(lab.Cluster{Created: true, Port: port, StartFlags: flags, Nodes: []lab.Node{
		{ID: 1, Region: "east", Addr: addr(0), HTTP: addr(1), Control: addr(2), PID: pid},
	}})
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "cluster.json"), file, 0o644))
	l, err := lab.Open(dir)
	check(t, err)
	self, err := os.Executable()
	check(t, err)
	check(t, errors.Join(os.Mkdir(filepath.Dir(l.Binary()), 0o755), os.Symlink(self, l.Binary())))
	t.Cleanup(func() { check(t, l.Down(context.Background())) })
	c, err := l.Cluster()
	check(t, err)
	return l, c.Nodes[0]
}

func expectSkew(t *testing.T, n lab.Node, want time.Duration) {
	t.Helper()
	leases, err := n.Leases(t.Context())
	check(t, err)
	if got := time.Duration(leases[0].Sequence); got != want {
		t.Fatalf("the node's clock is off by %v, want %v", got, want)
	}
}

func expectState(t *testing.T, n lab.Node, want lab.State) {
	t.Helper()
	if _, got, err := n.Process(); got != want || err != nil {
		t.Fatalf("the node is %s (%v), want %s", got, err, want)
	}
}

func TestAFaultLastsUntilHeal(t *testing.T) {
	l, n := oneNode(t, 0)
	ctx := t.Context()

	// Set on a dead node, it holds at the start.
	check(t, l.Inject(ctx, lab.Fault{Kind: lab.Skew, Nodes: one, By: time.Second}))
	check(t, l.Start(ctx, 1))
	expectSkew(t, n, time.Second)

	// Set on a running node, it holds when Inject returns, even with a stalled disk.
	check(t, l.Inject(ctx, lab.Fault{Kind: lab.StallDisk, Nodes: one}))
	check(t, l.Inject(ctx, lab.Fault{Kind: lab.Skew, Nodes: one, By: time.Minute}))
	expectSkew(t, n, time.Minute)

	// A paused node takes faults, and is still paused after a restart.
	check(t, l.Inject(ctx, lab.Fault{Kind: lab.Pause, Nodes: one}))
	check(t, l.Inject(ctx, lab.Fault{Kind: lab.Skew, Nodes: one, By: time.Hour}))
	check(t, l.Inject(ctx, lab.Fault{Kind: lab.Kill, Nodes: one}))
	expectState(t, n, lab.Dead)
	check(t, l.Start(ctx, 1))
	expectState(t, n, lab.Paused)

	check(t, l.Heal(ctx))
	check(t, n.AwaitReady(ctx))
	expectSkew(t, n, 0)
}

func TestHealOnlyLeavesTheOtherFaults(t *testing.T) {
	l, n := oneNode(t, 0)
	ctx := t.Context()
	check(t, l.Start(ctx, 1))
	check(t, l.Inject(ctx, lab.Fault{Kind: lab.FreezeMachine, Nodes: one}))
	check(t, l.Inject(ctx, lab.Fault{Kind: lab.Pause, Nodes: one}))
	check(t, l.Inject(ctx, lab.Fault{Kind: lab.Skew, Nodes: one, By: time.Hour}))

	check(t, l.HealOnly(ctx, lab.Pause))
	expectState(t, n, lab.Paused)
	check(t, l.HealOnly(ctx, lab.FreezeMachine, 1))
	expectSkew(t, n, time.Hour)
}

func TestAFrozenNodesMonotonicClockMissesThePause(t *testing.T) {
	l, n := oneNode(t, 0)
	ctx := t.Context()
	check(t, l.Start(ctx, 1))
	mono := func() time.Duration {
		leases, err := n.Leases(ctx)
		check(t, err)
		nanoseconds, err := strconv.ParseInt(leases[0].Start, 10, 64)
		check(t, err)
		return time.Duration(nanoseconds)
	}

	const pause = 100 * time.Millisecond
	began, before := time.Now(), mono()
	check(t, l.Inject(ctx, lab.Fault{Kind: lab.Freeze, Nodes: one}))
	expectState(t, n, lab.Paused)
	time.Sleep(pause)
	check(t, l.Heal(ctx))
	after := mono()
	if passed := time.Since(began); after-before > passed-pause {
		t.Errorf("it counted %v of %v, with a pause of %v", after-before, passed, pause)
	}
	if mono() <= after {
		t.Error("its clock has not started again")
	}
}

func TestARecycledPIDIsNotSignalled(t *testing.T) {
	stranger := exec.Command("sleep", "60")
	check(t, stranger.Start())
	l, _ := oneNode(t, stranger.Process.Pid)
	check(t, l.Down(t.Context()))
	// Had the lab killed it, that signal would be the one that ended it.
	check(t, stranger.Process.Signal(syscall.SIGTERM))
	if err := stranger.Wait(); err == nil || err.Error() != "signal: terminated" {
		t.Fatalf("the stranger ended with %v", err)
	}
}

func TestAFailedStartQuotesTheNode(t *testing.T) {
	l, _ := oneNode(t, 0, "--fail")
	if err := l.Start(t.Context(), 1); err == nil || !strings.Contains(err.Error(), "the disk is damaged") {
		t.Fatalf("got %v", err)
	}
}

func TestWaitsCountOnlyHealthyNodesAndNameWhatIsMissing(t *testing.T) {
	l, _ := oneNode(t, 0)
	check(t, l.Start(t.Context(), 1))
	before, err := l.Await(t.Context(), lab.Counts{User: 1})
	check(t, err)
	_, err = l.AwaitRecovery(t.Context(), before, time.Now())
	check(t, err)

	// The node still lists its lease, which must not pass for a recovery.
	check(t, l.Inject(t.Context(), lab.Fault{Kind: lab.Isolate, Nodes: one}))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := l.AwaitRecovery(ctx, before, time.Now()); err == nil || !strings.Contains(err.Error(), "among them [1]") {
		t.Fatalf("got %v", err)
	}
	if err := l.AwaitHome(ctx, 1); err == nil {
		t.Fatal("no lease is home, and the wait ended")
	}
}

func TestUpStartsANodeThatWasStillDying(t *testing.T) {
	l, n := oneNode(t, 0)
	check(t, l.Start(t.Context(), 1))
	// A stand-in never gets leases, so Up is stopped once it has chosen what to start.
	choice := func() (first string) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, err := lab.Up(ctx, lab.Options{Dir: filepath.Dir(n.Dir), Progress: func(text string) {
			first = cmp.Or(first, text)
			cancel()
		}})
		return cmp.Or(first, fmt.Sprint(err))
	}
	if got := choice(); got != "starting 0 nodes" {
		t.Errorf("beside a running node: %s", got)
	}

	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+n.HTTP+"/die", nil)
	check(t, err)
	resp, err := http.DefaultClient.Do(req)
	check(t, err)
	check(t, resp.Body.Close())
	if got := choice(); got != "starting 1 nodes" {
		t.Errorf("beside a dying node: %s", got)
	}
}
