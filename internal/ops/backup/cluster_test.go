package backup_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/cli"
	"tallybrook.example/leasekeeper/internal/node"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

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

// cluster is five nodes in this process, which start out waiting for init. Their
// tests take turns: under the race detector, more nodes in one process starve each other.
type cluster struct {
	t     *testing.T
	addrs []string
	certs string
}

func startNodes(t *testing.T, region, certs string) cluster {
	c, port := cluster{t: t, certs: certs}, must(lab.FreePort(t.Context(), 5))(t)
	for i := range 5 {
		c.addrs = append(c.addrs, fmt.Sprintf("127.0.0.1:%d", port+i))
	}
	var configs []node.Config
	for _, addr := range c.addrs {
		configs = append(configs, node.Config{Dir: t.TempDir(), Addr: addr, Region: region, Join: c.addrs, Certs: certs, CacheBytes: 8 << 20, StopTime: time.Minute, Log: io.Discard})
	}
	var running sync.WaitGroup
	for _, cfg := range configs {
		running.Go(func() {
			if err := node.Run(t.Context(), cfg); err != nil {
				t.Error(err)
			}
		})
	}
	t.Cleanup(running.Wait)
	for _, addr := range c.addrs {
		for _, out := command(t.Context(), "", "status", "--addr", addr, "--certs", certs); !strings.Contains(out, "waiting for") && !t.Failed(); {
			_, out = command(t.Context(), "", "status", "--addr", addr, "--certs", certs)
		}
	}
	return c
}

func command(ctx context.Context, stdin string, args ...string) (code int, output string) {
	var out strings.Builder
	return cli.Run(ctx, args, strings.NewReader(stdin), &out, &out), out.String()
}

func (c cluster) flags(args ...string) []string {
	return append([]string{args[0], "--addr", strings.Join(c.addrs, ","), "--certs", c.certs}, args[1:]...)
}

// expect runs a command, and checks its exit code and that it says want.
func (c cluster) expect(code int, want string, args ...string) {
	c.t.Helper()
	if got, out := command(c.t.Context(), "", c.flags(args...)...); got != code || !strings.Contains(out, want) {
		c.t.Fatalf("%q exited %d, want %d and %q:\n%s", args, got, code, want, out)
	}
}

// expectRefusal is for a command that repeats a refused request until its time is up. If that is
// while a repeat is on its way, it can only say that it has had no answer, and so it is run again.
func (c cluster) expectRefusal(want string, args ...string) {
	c.t.Helper()
	const tries = 20
	code, out := command(c.t.Context(), "", c.flags(args...)...)
	unanswered := map[string]int{"get": 1, "put": 4}[args[0]]
	for try := 1; try < tries && code == unanswered && strings.Contains(out, "no answer yet"); try++ {
		code, out = command(c.t.Context(), "", c.flags(args...)...)
	}
	if code != 1 || !strings.Contains(out, want) {
		c.t.Fatalf("%q exited %d, want 1 and %q:\n%s", args, code, want, out)
	}
}

func (c cluster) create(layout string) {
	c.t.Helper()
	if code, out := command(c.t.Context(), layout, c.flags("init", "-")...); code != 0 {
		c.t.Fatal(out)
	}
}

func (c cluster) dial() *client.Client {
	kv := must(client.Dial(c.t.Context(), c.addrs, client.Options{Certs: c.certs}))(c.t)
	c.t.Cleanup(func() { check(c.t, kv.Close()) })
	return kv
}

func everything(t *testing.T, kv *client.Client) (all []*client.KeyValue) {
	for found, err := range kv.All(t.Context(), client.Span{}, client.ScanOptions{}) {
		all = append(all, must(found, err)(t))
	}
	return all
}
