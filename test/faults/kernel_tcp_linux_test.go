//go:build faults

package faults

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

// hosted is five nodes that have a namespace and a name each, and none of the lab's hooks.
type hosted struct {
	cluster
	*kernelNet
	dir       string
	addrs     []string
	processes []*exec.Cmd
}

func newHosted(t *testing.T) *hosted {
	const nodes = 5
	h := &hosted{cluster: cluster{Cluster: new(lab.Cluster), ctx: suite}, kernelNet: newKernelNet(t, nodes), dir: t.TempDir(), processes: make([]*exec.Cmd, nodes)}
	for host := 1; host <= nodes; host++ {
		h.addrs = append(h.addrs, hostName(host)+":7001")
		h.Nodes = append(h.Nodes, lab.Node{ID: lab.NodeID(host), Dir: filepath.Join(h.dir, hostName(host)), HTTP: fmt.Sprint(subnet, host, ":8080")})
	}
	for i := range nodes {
		h.start(t, i)
	}
	t.Cleanup(func() {
		for i, n := range h.Nodes {
			if h.kill(i); t.Failed() {
				t.Logf("node %d:\n%s", n.ID, must(n.Output())(t))
			}
		}
	})
	layout := filepath.Join(h.dir, "layout.txt")
	check(t, os.WriteFile(layout, []byte("split east/{large}\nsplit east/{small}\nplace east/ east,central,west\n"), 0o644))
	h.within(t, 20*time.Second, func(context.Context) error { return h.command("init", layout) })
	return h
}

func (h *hosted) start(t *testing.T, i int) {
	n := h.Nodes[i]
	log := must(os.OpenFile(n.Log(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644))(t)
	defer log.Close()
	cmd := exec.Command("ip", "netns", "exec", fmt.Sprint("host", n.ID), binary, "start", "--insecure", "--dir", n.Dir, "--cache", "16MiB",
		"--addr", fmt.Sprint(subnet, int(n.ID), ":7001"), "--advertise", h.addrs[i], "--http", n.HTTP, "--region", h.regions[i+1], "--join", strings.Join(h.addrs, ","))
	check(t, os.MkdirAll(n.RuntimeDir(), 0o700))
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=2", "RUNTIME_DIRECTORY="+n.RuntimeDir()), log, log
	check(t, cmd.Start())
	h.processes[i] = cmd
}

func (h *hosted) kill(i int) {
	_ = h.processes[i].Process.Kill() // It fails only if the process has ended already.
	_ = h.processes[i].Wait()
}

// command runs one in a new process, which knows no address yet.
func (h *hosted) command(args ...string) error {
	cmd := exec.CommandContext(h.ctx, binary, append(args, "--addr", strings.Join(h.addrs, ","))...)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("leasekeeper %v: %w\n%s", args, err, out)
	}
	return nil
}

func TestOverTheKernelsTCP(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	h := newHosted(t)
	kv := must(client.Dial(h.ctx, h.addrs, client.Options{Timeout: 30 * time.Second}))(t)
	defer kv.Close()
	cfg := workload.Config{Merchants: 75, Rate: 100, Profile: workload.Day, Seed: 1}
	h.hold(t, 5*time.Second)

	t.Run("a large put with 1% loss moves no lease", func(t *testing.T) {
		before := h.leaseChanges(t)
		h.lossy.Store(true)
		defer h.lossy.Store(false)
		began := time.Now()
		worst := bystand(h.ctx, t, kv, "east/{small}", func() {
			for range 8 {
				check(t, kv.Put(h.ctx, "east/{large}", make([]byte, batch.MaxValueBytes)))
			}
		})
		t.Logf("eight puts of 1 MiB took %v, and another range's writes at most %v", round(time.Since(began)), round(worst))
		if after := h.leaseChanges(t); after != before || worst > 1500*time.Millisecond {
			t.Errorf("the counts of lease changes went from %+v to %+v, and no other range should wait 1.5 s", before, after)
		}
	})

	traffic := must(workload.Start(h.ctx, ledger.New(kv), cfg))(t)
	t.Run("a silent name server costs no lease", func(t *testing.T) {
		h.deaf.Store(true)
		defer h.deaf.Store(false)
		h.split.Store(true)
		h.hold(t, 4*time.Second)
		h.flows.Clear() // The old connections must not simply revive.
		h.split.Store(false)
		healed := time.Now()
		ctx, cancel := context.WithTimeout(h.ctx, 4*time.Second)
		defer cancel()
		check(t, kv.Put(ctx, "east/{small}", nil))
		t.Logf("a write committed %v after the heal", round(time.Since(healed)))
		began := time.Now()
		check(t, h.command("put", "--timeout", "20s", "east/{small}", "from a new client"))
		t.Logf("a new client wrote after %v", round(time.Since(began)))
	})

	t.Run("a proxy in the environment is ignored", func(t *testing.T) {
		t.Setenv("HTTPS_PROXY", "http://127.0.0.1:1")
		check(t, h.command("get", "east/{large}"))
		check(t, h.command("node", "list"))
	})

	t.Run("a holder is killed with 1% loss", func(t *testing.T) {
		h.lossy.Store(true)
		for _, i := range []int{0, 3} { // These are the nodes of the east, where the lease belongs.
			worst := bystand(h.ctx, t, kv, "east/{small}", func() {
				h.kill(i)
				h.hold(t, 2*time.Second)
				h.start(t, i)
				h.hold(t, 4*time.Second)
			})
			if t.Logf("node %d: writes waited at most %v", i+1, round(worst)); worst > 3*time.Second {
				t.Error("that is over 3 s")
			}
		}
	})
	traffic.Stop()
	check(t, traffic.Wait().Err())
}

func TestANodeThatLosesPacketsGivesItsLeasesAway(t *testing.T) {
	if t.Parallel(); !inOwnNamespaces(t) {
		return
	}
	const key = "east/{small}"
	h := newHosted(t)
	kv := must(client.Dial(h.ctx, h.addrs, client.Options{Timeout: 30 * time.Second}))(t)
	defer kv.Close()
	traffic := must(workload.Start(h.ctx, ledger.New(kv), workload.Config{Merchants: 75, Rate: 100, Profile: workload.Day, Seed: 1}))(t)
	h.hold(t, 10*time.Second)
	holder := func() uint32 { return must(kv.Do(h.ctx, batchOf(client.Get(key))))(t).Node }
	bad := holder()
	for i, n := range h.Nodes {
		if slices.ContainsFunc(must(n.Leases(h.ctx))(t), func(l lab.Lease) bool { return l.Start == key }) {
			h.badHost.Store(int64(i + 1))
		}
	}
	if h.badHost.Load() == 0 {
		t.Fatalf("no node lists the lease of %s", key)
	}
	h.hold(t, time.Minute)
	if holder() == bad {
		t.Errorf("node %d still has the lease after a minute", bad)
	}
	h.badHost.Store(0)
	traffic.Stop()
	check(t, traffic.Wait().Err())
}
