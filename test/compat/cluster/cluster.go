// Package cluster runs real etcd members and real leasekeeper nodes on loopback,
// behind one type. Both sync their writes to disk, and neither has a link delay.
// The caller must Stop what it starts.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// startTimeout bounds forming a cluster.
const startTimeout = 2 * time.Minute

// Options describe a new cluster.
type Options struct {
	// Bin has the programs that the build script makes.
	Bin string
	// Dir is an empty directory for data and logs.
	Dir   string
	Nodes int
	// Ranges counts a lab's user ranges.
	Ranges int
	// Port is the first of three for each node. Zero picks free ones.
	Port int
}

func (o Options) firstPort() (int, error) {
	if o.Port != 0 {
		return o.Port, nil
	}
	// The cluster outlives the context that bounds its start.
	return lab.FreePort(context.Background(), o.Nodes)
}

// Cluster is a running cluster of either kind.
type Cluster struct {
	Addrs []string
	// HTTP has the addresses at which leasekeeper's nodes take JSON.
	HTTP []string
	// CPU returns the time that its processes have used.
	CPU func() time.Duration
	// Stop kills its processes, and leaves their directory.
	Stop func() error
	// Lab is nil for etcd.
	Lab *lab.Lab
}

// Client returns etcd's Go client, which spreads its calls over every node.
func (c *Cluster) Client() (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: c.Addrs, Logger: zap.NewNop()})
}

// Leasekeeper returns once every range has its lease at home.
func Leasekeeper(ctx context.Context, opts Options) (*Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	port, err := opts.firstPort()
	if err != nil {
		return nil, err
	}
	l, err := lab.Up(ctx, lab.Options{
		Dir: opts.Dir, Nodes: opts.Nodes, Ranges: opts.Ranges, RTT: &lab.RTT{}, Port: port, Binary: filepath.Join(opts.Bin, "leasekeeper"),
	})
	if err != nil {
		return nil, err
	}
	stop := func() error { return l.Down(context.Background()) }
	nodes, err := l.Cluster()
	if err != nil {
		return nil, errors.Join(err, stop())
	}
	c := &Cluster{Addrs: nodes.Addrs(), CPU: workload.LabCPU(nodes), Stop: stop, Lab: l}
	for _, node := range nodes.Nodes {
		c.HTTP = append(c.HTTP, node.HTTP)
	}
	return c, nil
}

// Etcd returns once every member answers a linearizable read. The members have
// etcd's defaults, but for the largest quota that it advises.
func Etcd(ctx context.Context, opts Options) (*Cluster, error) {
	port, err := opts.firstPort()
	if err != nil {
		return nil, err
	}
	var running members
	c := &Cluster{CPU: running.cpu, Stop: running.stop}
	peerURL := func(i int) string { return fmt.Sprintf("http://127.0.0.1:%d", port+2*i+1) }
	var peers []string
	for i := range opts.Nodes {
		peers = append(peers, fmt.Sprintf("m%d=%s", i, peerURL(i)))
		c.Addrs = append(c.Addrs, fmt.Sprintf("127.0.0.1:%d", port+2*i))
	}
	for i, addr := range c.Addrs {
		name := fmt.Sprintf("m%d", i)
		cmd := exec.Command(filepath.Join(opts.Bin, "etcd"), "--name", name, "--data-dir", filepath.Join(opts.Dir, name),
			"--listen-client-urls", "http://"+addr, "--advertise-client-urls", "http://"+addr,
			"--listen-peer-urls", peerURL(i), "--initial-advertise-peer-urls", peerURL(i),
			"--initial-cluster", strings.Join(peers, ","), "--quota-backend-bytes", "8589934592",
			"--log-level", "error", "--log-outputs", filepath.Join(opts.Dir, name+".log"))
		cmd.Stderr = os.Stderr
		if err := cmd.Start(); err != nil {
			return nil, errors.Join(err, c.Stop())
		}
		running = append(running, cmd)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, addr := range c.Addrs {
		if err := awaitMember(ctx, addr); err != nil {
			return nil, errors.Join(fmt.Errorf("etcd at %s, whose log is in %s: %w", addr, opts.Dir, err), c.Stop())
		}
	}
	return c, nil
}

func awaitMember(ctx context.Context, addr string) error {
	kv, err := (&Cluster{Addrs: []string{addr}}).Client()
	if err != nil {
		return err
	}
	defer kv.Close()
	_, err = kv.Get(ctx, "health") // the client waits for a connection, and retries
	return err
}

type members []*exec.Cmd

// cpu leaves out a member that has died, whose requests fail the run anyway.
func (m *members) cpu() time.Duration {
	var seconds float64
	for _, cmd := range *m {
		if proc, err := procfs.NewProc(cmd.Process.Pid); err == nil {
			stat, _ := proc.Stat()
			seconds += stat.CPUTime()
		}
	}
	return time.Duration(seconds * float64(time.Second))
}

func (m *members) stop() (err error) {
	for _, cmd := range *m {
		err = errors.Join(err, cmd.Process.Signal(syscall.SIGKILL))
		_ = cmd.Wait() // it reports the kill
	}
	return err
}
