package compat

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tallybrook.example/leasekeeper/test/compat/cluster"
)

var (
	bin string
	// The tests share these, each with keys of its own.
	ours, etcd *cluster.Cluster
)

func TestMain(m *testing.M) {
	flag.Parse()
	if err := run(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(m *testing.M) (err error) {
	if bin, err = os.MkdirTemp("", "leasekeeper-compat-"); err != nil {
		return err
	}
	defer os.RemoveAll(bin)
	if out, err := exec.Command("./build", bin).CombinedOutput(); err != nil {
		return fmt.Errorf("building: %w\n%s", err, out)
	}
	ctx := context.Background()
	if etcd, err = cluster.Etcd(ctx, cluster.Options{Bin: bin, Dir: bin, Nodes: 1}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, etcd.Stop()) }()
	// Enough ranges that a call over all of them takes several pages of the directory.
	if ours, err = cluster.Leasekeeper(ctx, cluster.Options{Bin: bin, Dir: filepath.Join(bin, "lab"), Nodes: 5, Ranges: 300}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, ours.Stop()) }()
	m.Run()
	return nil
}

// bounded ends a stuck test before -timeout does, which would leave the servers running.
func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func connect(t *testing.T, c *cluster.Cluster) *clientv3.Client {
	kv := must(c.Client())(t)
	t.Cleanup(func() { kv.Close() })
	return kv
}

// raw sends requests that etcd's client would not, and returns errors as they came.
func raw(t *testing.T, c *cluster.Cluster) pb.KVClient {
	return clientv3.RetryKVClient(connect(t, c))
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}
