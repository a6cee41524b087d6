package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
	"tallybrook.example/leasekeeper/test/compat/cluster"
	"tallybrook.example/leasekeeper/test/compat/etcdledger"
)

// contender is a kind of server and a way to reach it.
type contender struct {
	// flag is its name in --contenders.
	flag, name string
	start      func(context.Context, cluster.Options) (*cluster.Cluster, error)
	connect    func(context.Context, *cluster.Cluster) (workload.Ledger, io.Closer, error)
}

var contenders = []contender{
	{"etcd", "etcd", cluster.Etcd, etcdClient},
	{"compat", "ours, etcd's client", cluster.Leasekeeper, etcdClient},
	{"native", "ours, our client", cluster.Leasekeeper, ourClient},
	{"service", "ours, the service", cluster.Leasekeeper, ledgerService},
	{"json", "ours, in JSON", cluster.Leasekeeper, jsonLedger},
}

func contendersNamed(flags []string) ([]contender, error) {
	named := make([]contender, len(flags))
	for i, flag := range flags {
		at := slices.IndexFunc(contenders, func(c contender) bool { return c.flag == flag })
		if at < 0 {
			return nil, fmt.Errorf("there is no contender %q: see --help", flag)
		}
		named[i] = contenders[at]
	}
	return named, nil
}

func etcdClient(_ context.Context, c *cluster.Cluster) (workload.Ledger, io.Closer, error) {
	kv, err := c.Client()
	return etcdledger.New(kv), kv, err
}

func ourClient(ctx context.Context, c *cluster.Cluster) (workload.Ledger, io.Closer, error) {
	kv, err := client.Dial(ctx, c.Addrs, client.Options{})
	return ledger.New(kv), kv, err
}

// trial fails for a wrong answer. Requests with no answer only show that the rate
// was too high, and are in the report.
func (s settings) trial(ctx context.Context, c contender, profile workload.Profile, rate float64) (report workload.Report, err error) {
	dir, err := os.MkdirTemp(s.dir, "versus-")
	if err != nil {
		return report, err
	}
	defer func() {
		if err == nil || ctx.Err() != nil { // otherwise its logs are wanted
			err = errors.Join(err, os.RemoveAll(dir))
		} else {
			err = errors.Join(err, errors.New("logs and data are in "+dir))
		}
	}()
	servers, err := c.start(ctx, cluster.Options{Bin: s.bin, Dir: dir, Nodes: nodes, Ranges: s.ranges, Port: s.port})
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, servers.Stop()) }()
	books, conn, err := c.connect(ctx, servers)
	if err != nil {
		return report, err
	}
	defer conn.Close()
	run, err := workload.Start(ctx, books, workload.Config{
		Merchants: s.ranges * lab.MerchantsPerRange, Preload: s.preload, Profile: profile, Rate: rate, Seed: s.seed,
		Warmup: s.warmup, Duration: s.duration, ServerCPU: servers.CPU,
	})
	if err != nil {
		return report, err
	}
	if report = run.Wait(); report.Wrong > 0 || report.Answered == 0 {
		return report, errors.Join(report.Err(), errors.New(report.String()))
	}
	return report, ctx.Err()
}
