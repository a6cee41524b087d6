// Ranges measures what ranges cost when no request is involved, and whether a cluster keeps its
// leases when it is short of CPU.
//
//	ranges cost [flags]      the CPU of one renewal, takeover and return, and of an idle node
//	ranges starved [flags]   the share of leases that a region's return leaves on full cores
//
// It runs any version's program. It exits with 1 if an answer was wrong or a figure could not be
// taken. A poor figure is only reported.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

var (
	binary   = flag.String("binary", "leasekeeper", "the program to measure")
	port     = flag.Int("port", 9000, "the cluster's first port")
	cores    = flag.String("cores", "", "the cores that the nodes share, as taskset lists them (default all)")
	profiles = flag.String("profiles", "", "a folder for the nodes' CPU profiles of each phase, which add to the cost")
	nodes    = flag.Int("nodes", 0, "nodes (default 9 for cost, and 18 for starved)")
	ranges   = flag.Int("ranges", 0, "user ranges, a multiple of 30 (default 12,000 for cost, and 1,200 for starved)")
	rate     = flag.Int("rate", 1800, "ledger requests a second, for starved")
)

func main() {
	parts := map[string]func(context.Context) error{"cost": cost, "starved": starved}
	if len(os.Args) < 2 || parts[os.Args[1]] == nil {
		log.Fatal("usage: ranges cost|starved [flags]")
	}
	_ = flag.CommandLine.Parse(os.Args[2:]) // It exits on an error.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := parts[os.Args[1]](ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// cluster is a lab that the measured program has made for itself.
type cluster struct {
	*lab.Lab
	*lab.Cluster
}

// withCluster calls use once every lease is at home, and then deletes the cluster.
func withCluster(ctx context.Context, nodes, ranges int, use func(cluster) error) (err error) {
	dir, err := os.MkdirTemp("", "leasekeeper-ranges-")
	if err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, run(context.WithoutCancel(ctx), *binary, "lab", "down", "--dir", dir), os.RemoveAll(dir))
	}()
	up := []string{*binary, "lab", "up", "--dir", dir, "--nodes", strconv.Itoa(nodes), "--ranges", strconv.Itoa(ranges), "--port", strconv.Itoa(*port)}
	if *cores != "" {
		up = append([]string{"taskset", "-c", *cores}, up...)
	}
	if err := run(ctx, up...); err != nil {
		return err
	}
	var c cluster
	if c.Lab, err = lab.Open(dir); err != nil {
		return err
	}
	if c.Cluster, err = lab.Read(dir); err != nil {
		return err
	}
	return use(c)
}

func (c cluster) isolateEast(ctx context.Context) error {
	east, err := c.InRegion("east")
	if err != nil {
		return err
	}
	return c.Inject(ctx, lab.Fault{Kind: lab.Isolate, Nodes: east})
}

// profile saves the profiles of a phase that begins now, if they are wanted. It returns a function that waits for them.
func profile(ctx context.Context, phase string, nodes []lab.Node, length time.Duration) (wait func() error) {
	var all errgroup.Group
	for _, n := range nodes {
		if *profiles != "" {
			url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", n.HTTP, length.Seconds())
			all.Go(func() error {
				return download(ctx, url, filepath.Join(*profiles, fmt.Sprintf("%s-n%d.pprof", phase, n.ID)))
			})
		}
	}
	return all.Wait
}

func download(ctx context.Context, url, path string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

func run(ctx context.Context, command ...string) error {
	if out, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", command, err, out)
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
