package node

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/recovery"
)

// The lost node's disk is intact, and no node that ran during the recovery is left to refuse it.
func TestANodeThatJoinsAfterARecoveryRefusesTheLostOnes(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	lost, survivor := nodes[4], api.NewRecoveryClient(nodes[0].conn())
	was, err := api.NewRecoveryClient(lost.conn()).ListCopies(t.Context(), &api.ListCopiesRequest{})
	must(t, err)
	lost.stop()
	eventually(t, func() error {
		_, err := survivor.Settle(t.Context(), &api.SettleRequest{ClusterId: was.ClusterId, Lost: []uint32{was.NodeId}})
		return err
	})
	newcomer := newNode(t)
	newcomer.cfg.Join = []string{nodes[0].cfg.Addr}
	newcomer.start()
	newcomer.awaitValue()
	stopAll(nodes[:4])

	lost.cfg.Join = []string{newcomer.cfg.Addr}
	lost.start()
	lost.awaitLog("can no longer be the node that it was")
}

func TestAnIDFromARecoveryIsTakenBeforeItIsAnswered(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	stopAll(nodes)
	damaged := nodes[4]
	must(t, os.WriteFile(filepath.Join(damaged.cfg.Dir, "log", "MANIFEST"), []byte("this is no label of a log's manifest"), 0o600))
	nodes[0].start() // It has no majority, so it holds each Join.
	damaged.start()
	damaged.awaitLog("can no longer be the node that it was")
	calls := api.NewRecoveryClient(damaged.conn())
	var waiting *api.ListCopiesResponse
	eventually(t, func() (err error) {
		waiting, err = calls.ListCopies(t.Context(), &api.ListCopiesRequest{})
		return err
	})

	enlisted, err := calls.Enlist(t.Context(), &api.EnlistRequest{ClusterId: waiting.ClusterId, View: waiting.View})
	must(t, err)
	stores, err := datadir.Stores(vfs.Default, damaged.cfg.Dir)
	must(t, err)
	view, err := membership.DecodeView(enlisted.View)
	must(t, err)
	if given := view.Nodes[len(view.Nodes)-1].ID; stores[0].Node != given {
		t.Errorf("it has answered for node %d, and its disk has %+v", given, stores)
	}
}

// gaugedDisk reports whatever free space it is told to, of 100 GiB.
type gaugedDisk struct {
	vfs.FS
	free atomic.Uint64
}

func (n *testNode) gaugeDisk(free uint64) *gaugedDisk {
	d := &gaugedDisk{FS: vfs.Default}
	d.free.Store(free)
	n.cfg.FS = d
	return d
}

func (d *gaugedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load(), TotalBytes: 100 << 30}, nil
}

func (n *testNode) listCopies() (resp *api.ListCopiesResponse) {
	calls := api.NewRecoveryClient(n.conn())
	eventually(n.t, func() (err error) {
		resp, err = calls.ListCopies(n.t.Context(), &api.ListCopiesRequest{})
		return err
	})
	return resp
}

func (n *testNode) damageLog() {
	must(n.t, os.WriteFile(filepath.Join(n.cfg.Dir, "log", "MANIFEST"), []byte("this is no label of a log's manifest"), 0o600))
}

// runUntilItTakesAnID runs the node on a disk that fails just before a new ID is saved, which leaves what a crash there would.
func (n *testNode) runUntilItTakesAnID() <-chan error {
	failing, ended := n.cfg, make(chan error, 1)
	failing.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemoveAll && filepath.Base(op.Path) == "reach" {
			if _, err := os.Stat(filepath.Join(n.cfg.Dir, "set-aside")); err == nil {
				return syscall.EIO
			}
		}
		return nil
	}))
	go func() {
		ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
		defer cancel()
		ended <- Run(ctx, failing)
	}()
	return ended
}

func TestSurvivorsBelowTheirReserveAreRecovered(t *testing.T) {
	t.Parallel()
	recoverOntoTwo(t, func(n *testNode) {
		n.gaugeDisk(disk.MaxReserve / 2)
		n.start()
		n.awaitLog("has crossed the reserve")
	})
}

func TestSurvivorsThatHaveLostTheirCachesAreRecovered(t *testing.T) {
	t.Parallel()
	recoverOntoTwo(t, func(n *testNode) {
		must(t, os.Remove(filepath.Join(n.cfg.Dir, string(datadir.CacheFile))))
		n.start()
		n.awaitLog("cannot read the cached list of nodes")
	})
}

// recoverOntoTwo stops a cluster, has restart bring two of its nodes back, and gives up the others.
func recoverOntoTwo(t *testing.T, restart func(*testNode)) {
	nodes := newCluster(t)
	pool := rpc.NewPool(nil)
	defer pool.Close()
	opts := recovery.Options{Timeout: 30 * time.Second, Dial: func(addr string) (api.RecoveryClient, error) {
		conn, err := pool.Conn(addr)
		return api.NewRecoveryClient(conn), err
	}}
	for _, n := range nodes[2:] {
		opts.Lost = append(opts.Lost, ranges.NodeID(n.listCopies().NodeId))
	}
	stopAll(nodes)
	for _, n := range nodes[:2] {
		restart(n)
		opts.Addrs = append(opts.Addrs, n.cfg.Addr)
	}
	plan, err := recovery.Look(t.Context(), opts)
	must(t, err)
	must(t, recovery.Run(t.Context(), plan, opts, time.Minute, func(string) {}))
	eventually(t, func() error {
		_, err := nodes[0].do(api.Space_SPACE_USER, getKey)
		return err
	})
}

func TestOldFilesOnAFullDiskAreWaitedFor(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	stopAll(nodes)
	damaged := nodes[4]
	damaged.damageLog()
	disk := damaged.gaugeDisk(0)
	damaged.start()
	damaged.awaitLog("joining its cluster as a new node")
	eventually(t, func() error {
		_, err := api.NewRecoveryClient(damaged.conn()).ListCopies(t.Context(), &api.ListCopiesRequest{})
		if status.Code(err) != codes.Unavailable {
			t.Fatalf("with no room, got %v", err)
		}
		return mentions(err.Error(), "make room")
	})
	disk.free.Store(ballastBytes)
	if resp := damaged.listCopies(); len(resp.Copies) == 0 {
		t.Errorf("with room, it lists %v", resp)
	}
}

func TestACrashWhileTakingAnIDFromARecoveryLeavesNoNodeBehind(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	stopAll(nodes)
	damaged := nodes[4]
	damaged.damageLog()
	ended := damaged.runUntilItTakesAnID()
	damaged.awaitLog("can no longer be the node that it was")
	before := damaged.listCopies()
	_, err := api.NewRecoveryClient(damaged.conn()).Enlist(t.Context(), &api.EnlistRequest{ClusterId: before.ClusterId, View: before.View})
	if err == nil || !errors.Is(<-ended, syscall.EIO) {
		t.Fatalf("the node did not fail as it took its ID: %v", err)
	}
	damaged.start()
	if after := damaged.listCopies(); after.NodeId != 0 || !bytes.Equal(after.View, before.View) {
		t.Errorf("it is node %d, and its list of nodes has become %s", after.NodeId, after.View)
	}
}

func TestACrashWhileJoiningAndThenANewAddress(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	damaged := nodes[4]
	damaged.stop()
	damaged.damageLog()
	if err := <-damaged.runUntilItTakesAnID(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the node did not fail as it took its ID: %v", err)
	}
	damaged.cfg.Addr, damaged.cfg.HTTP = freeAddrs(t)
	damaged.start()
	damaged.awaitValue()
	view, err := membership.DecodeView(damaged.listCopies().View)
	must(t, err)
	if staying := slices.DeleteFunc(view.Nodes, func(n membership.Node) bool { return !n.Staying() }); len(staying) != len(nodes) {
		t.Errorf("five directories are %d nodes", len(staying))
	}
}
