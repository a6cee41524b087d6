package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// plannedWait is the longest that snapshots and lease moves may make a request wait.
	plannedWait = 400 * time.Millisecond
	// patience bounds each wait that no promise limits.
	patience = 15 * time.Minute
	// warmup lets the client learn where the ranges are.
	warmup = 3 * time.Second
	// backupDir is in the lab's directory.
	backupDir = "backup"
)

// cluster is a lab, and connections to it.
type cluster struct {
	*lab.Lab
	layout *lab.Cluster
	opts   *options
	kv     *client.Client
	admin  api.AdminClient
}

// onCluster removes the nodes' data afterwards, since it is large. If the run
// failed, their logs are kept.
func onCluster(ctx context.Context, opts *options, nodes, ranges int, run func(context.Context, *cluster) error) (err error) {
	port := opts.port
	if port == 0 {
		// One part adds a node.
		if port, err = lab.FreePort(ctx, nodes+1); err != nil {
			return err
		}
	}
	dir, err := os.MkdirTemp("", "leasekeeper-fullsize-")
	if err != nil {
		return err
	}
	log.Printf("starting %d nodes with %d ranges in %s", nodes, ranges, dir)
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c := &cluster{opts: opts}
	c.Lab, err = lab.Up(starting, lab.Options{
		Dir: dir, Nodes: nodes, Ranges: ranges, RTT: &opts.rtt, Port: port, Binary: opts.binary,
		StartFlags: []string{fmt.Sprintf("--cache=%dMiB", opts.cacheMiB)},
	})
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	if err = errors.Join(c.connected(ctx, run), c.Down(context.WithoutCancel(ctx))); err == nil || c.layout == nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	err = errors.Join(err, os.RemoveAll(filepath.Join(dir, backupDir)))
	for _, id := range c.layout.IDs() {
		err = errors.Join(err, c.Wipe(context.WithoutCancel(ctx), id))
	}
	return fmt.Errorf("%w\nthe nodes' logs are in %s", err, dir)
}

func (c *cluster) connected(ctx context.Context, run func(context.Context, *cluster) error) (err error) {
	if c.layout, err = c.Cluster(); err != nil {
		return err
	}
	if err := c.dial(ctx); err != nil {
		return err
	}
	defer func() { _ = c.kv.Close() }()
	var security rpc.Security
	if c.layout.Certs != "" {
		if security, err = certs.AdminDialing(c.layout.Certs); err != nil {
			return err
		}
	}
	conn, err := rpc.Dial(c.layout.Nodes[0].Addr, security, grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	if err != nil {
		return err
	}
	defer conn.Close()
	c.admin = api.NewAdminClient(conn)
	return run(ctx, c)
}

// dial replaces the client, which is bound to the cluster that it first reached.
func (c *cluster) dial(ctx context.Context) error {
	kv, err := client.Dial(ctx, c.layout.Addrs(), client.Options{Certs: c.layout.Certs})
	if err != nil {
		return err
	}
	if c.kv != nil {
		err = c.kv.Close()
	}
	c.kv = kv
	return err
}

// underLoad runs during with traffic flowing, and then makes the final checks.
func (c *cluster) underLoad(ctx context.Context, profile workload.Profile, during func(*workload.Run) error) (workload.Report, error) {
	run, err := workload.Start(ctx, ledger.New(c.kv), workload.Config{
		Merchants: c.layout.Merchants, Rate: c.opts.rate, Profile: profile, Seed: rand.Uint64(), Warmup: warmup,
	})
	if err != nil {
		return workload.Report{}, err
	}
	if err = sleep(ctx, warmup); err == nil {
		err = during(run)
	}
	run.Stop()
	report := run.Wait()
	fmt.Println(report)
	return report, errors.Join(err, report.Err())
}

// clusterID returns the cluster's ID for a node of the lab, once it has joined.
func (c *cluster) clusterID(ctx context.Context, node lab.NodeID) (id uint32, err error) {
	n, err := c.layout.Node(node)
	if err != nil {
		return 0, err
	}
	err = until(ctx, n.Addr+" has joined", 100*time.Millisecond, func(ctx context.Context) (bool, error) {
		status, err := c.admin.Status(ctx, &api.StatusRequest{})
		for _, each := range status.GetNodes() {
			if each.Node.Addr == n.Addr {
				id = each.Node.Id
			}
		}
		return id != 0, err
	})
	return id, err
}

// emptied reports whether no range names the node any more.
func (c *cluster) emptied(ctx context.Context, node uint32) (bool, error) {
	left, err := c.admin.Remaining(ctx, &api.NodeRef{NodeId: node})
	return left.GetReplicas() == 0 && !left.GetUnknown(), err
}

// until asks done at each interval, until it says yes.
func until(ctx context.Context, what string, every time.Duration, done func(context.Context) (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		ok, err := done(ctx)
		if err == nil && !ok {
			err = sleep(ctx, every)
		}
		if err != nil {
			return fmt.Errorf("waiting until %s: %w", what, err)
		} else if ok {
			return nil
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	system.Pause(ctx, d)
	return context.Cause(ctx)
}

// verdict gathers the claims that did not hold.
type verdict []error

// claim prints a figure, marked as within its limit or not.
func (v *verdict) claim(holds bool, format string, args ...any) {
	text, mark := fmt.Sprintf(format, args...), "ok  "
	if !holds {
		*v, mark = append(*v, errors.New(text)), "FAIL"
	}
	fmt.Println(mark, text)
}

func (v verdict) err() error { return errors.Join(v...) }
