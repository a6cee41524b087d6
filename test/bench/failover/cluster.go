package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// settleTimeout bounds each wait that no promise limits.
	settleTimeout = 2 * time.Minute
	// warmup lets the client learn where the busy ranges are.
	warmup = 3 * time.Second
)

// cluster is a lab that lasts for one part, so that no part meets another's data.
type cluster struct {
	*lab.Lab
	layout *lab.Cluster
	opts   options
	rand   *rand.Rand
}

// onNewCluster returns what the part wrote. If it failed, the nodes' logs are kept.
func onNewCluster(ctx context.Context, opts options, measure part) (figures []byte, err error) {
	if opts.port == 0 {
		if opts.port, err = lab.FreePort(ctx, opts.nodes); err != nil {
			return nil, err
		}
	}
	dir, err := os.MkdirTemp("", "leasekeeper-bench-")
	if err != nil {
		return nil, err
	}
	log.Printf("starting %d nodes in %s", opts.nodes, dir)
	starting, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	c := &cluster{opts: opts, rand: rand.New(rand.NewPCG(opts.seed, 1))}
	c.Lab, err = lab.Up(starting, lab.Options{Dir: dir, Nodes: opts.nodes, Cores: opts.cores, Ranges: opts.ranges, RTT: &opts.rtt, Port: opts.port, Binary: opts.binary})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}

	var out bytes.Buffer
	if c.layout, err = c.Cluster(); err == nil {
		err = measure(ctx, c, &out)
	}
	err = errors.Join(err, c.Down(context.WithoutCancel(ctx)))
	if err != nil && ctx.Err() == nil {
		return out.Bytes(), fmt.Errorf("%w (logs and data are in %s)", err, dir)
	}
	return out.Bytes(), errors.Join(err, os.RemoveAll(dir))
}

// load is checked traffic under way.
type load struct {
	*workload.Run
	bystanders *bystanders
}

// underLoad runs during with traffic flowing, and then makes the final checks.
func (c *cluster) underLoad(ctx context.Context, during func(*load) error) (workload.Report, error) {
	cfg, err := c.opts.traffic()
	if err != nil {
		return workload.Report{}, err
	}
	cfg.Warmup = warmup
	kv, err := client.Dial(ctx, c.layout.Addrs(), client.Options{})
	if err != nil {
		return workload.Report{}, err
	}
	defer kv.Close()
	l := &load{bystanders: &bystanders{Payments: ledger.New(kv)}}
	if l.Run, err = workload.Start(ctx, l.bystanders, cfg); err != nil {
		return workload.Report{}, err
	}
	if err = sleep(ctx, warmup); err == nil {
		err = during(l)
	}
	l.Stop()
	log.Print("reconciling the merchants")
	report := l.Wait()
	return report, errors.Join(err, report.Err())
}

// leased returns a census in which every range has a lease.
func (c *cluster) leased(ctx context.Context) (lab.Census, error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	return c.Await(ctx, lab.Counts{User: c.Formed().User, System: c.Formed().System})
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}
