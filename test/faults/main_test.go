//go:build faults

package faults

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	nodes = 9
	// maxAdded is how many nodes a test may add to its cluster. Their ports are reserved with the others.
	maxAdded = 6
	// settleTimeout bounds each wait that no promise limits.
	settleTimeout = 3 * time.Minute
)

var (
	// run reports the error.
	machineCores, errMachineCores = lab.MachineCores()

	// Nine nodes and the load share the machine, so the sizes grow with it.
	cores      = min(machineCores, 20)
	userRanges = flag.Int("ranges", 600*cores, "user ranges, a multiple of 3")
	rate       = flag.Float64("rate", 500*float64(cores), "ledger requests a second")
	port       = flag.Int("port", 0, "the lab's first port (default free ones)")
	rtt        = lab.DefaultRTT

	// binary is the program under test.
	binary string
	// suite ends on a signal, or shortly before -timeout, which would skip clean-up
	// and leave the nodes running.
	suite context.Context
)

func TestMain(m *testing.M) {
	flag.Var(&rtt, "rtt", "round trips between the regions")
	flag.StringVar(&binary, "binary", "", "the absolute `path` of a leasekeeper program to test (default one built from this tree)")
	flag.Parse()
	if err := run(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(m *testing.M) error {
	if errMachineCores != nil {
		return errMachineCores
	}
	var stop func()
	suite, stop = signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if binary != "" {
		if _, err := exec.LookPath(binary); err != nil {
			return fmt.Errorf("-binary: %w", err)
		}
		m.Run()
		return nil
	}
	dir, err := os.MkdirTemp("", "leasekeeper-build-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "leasekeeper")
	if out, err := exec.Command("go", "build", "-o", binary, "../../cmd/leasekeeper").CombinedOutput(); err != nil {
		return fmt.Errorf("building leasekeeper: %w\n%s", err, out)
	}
	m.Run()
	return nil
}

// cluster is a lab that lasts for one test.
type cluster struct {
	*lab.Lab
	*lab.Cluster
	ctx context.Context
}

//lanes:wide
func newCluster(t *testing.T) cluster { return newClusterOf(t, nodes, *userRanges) }

func newClusterOf(t *testing.T, nodes, userRanges int) cluster {
	return newClusterWith(t, lab.Options{Nodes: nodes, Ranges: userRanges})
}

func newClusterWith(t *testing.T, opts lab.Options) cluster {
	c := cluster{ctx: suite}
	if deadline, ok := t.Deadline(); ok {
		var cancel func()
		c.ctx, cancel = context.WithDeadline(suite, deadline.Add(-10*time.Second))
		t.Cleanup(cancel)
	}
	first := firstPort(t, opts.Nodes)
	dir := must(os.MkdirTemp("", "leasekeeper-faults-"))(t)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the nodes' logs and data are in %s", dir)
		} else {
			check(t, os.RemoveAll(dir))
		}
	})
	opts.Dir, opts.RTT, opts.Port = dir, cmp.Or(opts.RTT, &rtt), first
	c.Lab = c.up(t, opts)
	t.Cleanup(func() { check(t, c.Down(context.Background())) })
	c.Cluster = must(c.Lab.Cluster())(t)
	return c
}

func firstPort(t *testing.T, nodes int) int {
	if *port != 0 {
		return *port
	}
	return must(lab.FreePort(t.Context(), nodes+maxAdded))(t)
}

func (c cluster) up(t *testing.T, opts lab.Options) *lab.Lab {
	ctx, cancel := context.WithTimeout(c.ctx, settleTimeout)
	defer cancel()
	began := time.Now()
	opts.Binary = binary
	l := must(lab.Up(ctx, opts))(t)
	t.Logf("%d user and %d system ranges have a lease at home after %v", l.Formed().User, l.Formed().System, round(time.Since(began)))
	return l
}

// hold lets the cluster run as it is.
func (c cluster) hold(t *testing.T, d time.Duration) {
	select {
	case <-c.ctx.Done():
		t.Fatal(context.Cause(c.ctx))
	case <-time.After(d):
	}
}

// connect returns a client of all the nodes, which lasts for the test.
func (c cluster) connect(t *testing.T) *client.Client {
	kv := must(client.Dial(c.ctx, c.Addrs(), client.Options{}))(t)
	t.Cleanup(func() { check(t, kv.Close()) })
	return kv
}

func (c cluster) ledger(t *testing.T) *ledger.Ledger { return ledger.New(c.connect(t)) }

// runCLI runs a command against the nodes that can answer, and returns all its output.
func (c cluster) runCLI(args ...string) (string, error) {
	present, err := c.Lab.Cluster()
	if err != nil {
		return "", err
	}
	var addrs []string
	for _, n := range present.Nodes {
		if _, state, _ := n.Process(); state == lab.Running && !present.Disabled(n.ID) {
			addrs = append(addrs, n.Addr)
		}
	}
	cmd := exec.CommandContext(c.ctx, binary, args...)
	cmd.Env = append(os.Environ(), "LEASEKEEPER_ADDR="+strings.Join(addrs, ","))
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("leasekeeper %s: %w\n%s", strings.Join(args, " "), err, out)
	}
	return string(out), err
}

// within fails the test unless try succeeds before the limit has passed.
func (c cluster) within(t *testing.T, limit time.Duration, try func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, limit)
	defer cancel()
	for err := try(ctx); err != nil; err = try(ctx) {
		c.hold(t, 100*time.Millisecond)
		if ctx.Err() != nil {
			t.Fatalf("after %v: %v", limit, err)
		}
	}
}

// startOutsider starts a node process that is no part of the lab, and lasts for the test.
func (c cluster) startOutsider(t *testing.T, opts lab.OutsiderOptions) *lab.Outsider {
	t.Helper()
	o := must(c.StartOutsider(c.ctx, opts))(t)
	t.Cleanup(o.Kill)
	return o
}

// load starts checked traffic, which abandon ends without its final checks.
func (c cluster) load(t *testing.T, profile workload.Profile, acknowledged io.Writer) (run *workload.Run, abandon func()) {
	books := c.ledger(t)
	ctx, abandon := context.WithCancel(c.ctx)
	t.Cleanup(abandon)
	cfg := workload.Config{Merchants: c.Merchants, Rate: *rate, Profile: profile, Seed: rand.Uint64(), Acknowledged: acknowledged}
	t.Logf("profile %s at %.0f requests/s, seed %d", profile.Name, cfg.Rate, cfg.Seed)
	return must(workload.Start(ctx, books, cfg))(t), abandon
}

// newSeed draws a seed, and logs it with what it is for.
func newSeed(t *testing.T, purpose string) uint64 {
	t.Helper()
	seed := rand.Uint64()
	t.Logf("%s from seed %d", purpose, seed)
	return seed
}

func round(d time.Duration) time.Duration { return d.Round(10 * time.Millisecond) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return value
	}
}
