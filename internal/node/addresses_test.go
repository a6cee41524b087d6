package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/net/transport"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// listedAt returns the ID that the cluster's list of nodes has at an address.
func listedAt(t *testing.T, operator api.AdminClient, addr string) (id uint32) {
	t.Helper()
	eventually(t, func() error {
		resp, err := operator.Status(t.Context(), &api.StatusRequest{})
		i := slices.IndexFunc(resp.GetNodes(), func(n *api.NodeSummary) bool { return n.GetNode().GetAddr() == addr })
		if i < 0 {
			return fmt.Errorf("no node is listed at %s: %v, %w", addr, resp.GetNodes(), err)
		}
		id = resp.GetNodes()[i].GetNode().GetId()
		return nil
	})
	return id
}

// withAFreedAddress returns a cluster, and the address of a sixth node that has been
// stopped since all of them heard of its decommission.
func withAFreedAddress(t *testing.T) ([]*testNode, string) {
	old, freed := newCluster(t), newNode(t)
	freed.cfg.Join = old[0].cfg.Join
	freed.start()
	operator := api.NewAdminClient(old[0].conn())
	id := listedAt(t, operator, freed.cfg.Addr)
	eventually(t, func() error {
		_, err := operator.MarkNode(t.Context(), &api.MarkNodeRequest{NodeId: id, Mark: api.NodeMark_NODE_MARK_DECOMMISSIONING})
		return err
	})
	for _, n := range old {
		eventually(t, func() error {
			cache, _ := os.ReadFile(filepath.Join(n.cfg.Dir, string(datadir.CacheFile)))
			return mentions(string(cache), `"decommissioning":true`)
		})
	}
	freed.stop()
	return old, freed.cfg.Addr
}

func TestACallFromAMemberThatMissedADecommissionDrawsNobodyIn(t *testing.T) {
	t.Parallel()
	old, freed := withAFreedAddress(t)
	existing, err := admin.SendInit(t.Context(), api.NewAdminClient(old[0].conn()), &api.InitRequest{})
	must(t, err)
	newcomer := newNode(t)
	newcomer.cfg.Addr = freed
	newcomer.start()

	// This stands in for the first node, as it would call with a list from before.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	endpoint, err := transport.NewEndpoint(listener, transport.Options{Advertise: old[0].cfg.Addr, Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	defer endpoint.Close()
	sleeper := transport.New(endpoint, transport.Config{
		Cluster: existing.GetClusterId(), Node: 1, Party: func(ranges.NodeID) health.Party { return health.Party{} },
	})
	defer sleeper.Close()
	visit, err := sleeper.Visit(freed)
	must(t, err)
	defer visit.Close()
	conn := visit.To(6)
	eventually(t, func() error {
		_, err := api.NewAdminLocalClient(conn).Pulse(t.Context(), &api.PulseRequest{})
		if err == nil || mentions(newcomer.logged(), "msg=started") == nil {
			t.Fatal("the newcomer has joined")
		}
		return mentions(newcomer.logged(), "was decommissioned")
	})
}

func TestADecommissionedAddressCanBeginAnotherCluster(t *testing.T) {
	t.Parallel()
	old, freed := withAFreedAddress(t)
	operator := api.NewAdminClient(old[0].conn())
	fresh := []*testNode{newNode(t), newNode(t), newNode(t), newNode(t), newNode(t)}
	fresh[0].cfg.Addr = freed
	startAll(fresh)
	fresh[0].awaitPage("/readyz", "init")
	// The old cluster calls the address for each status, and is told who is there.
	eventually(t, func() error {
		resp, _ := operator.Status(t.Context(), &api.StatusRequest{})
		return mentions(resp.String(), "the node is not serving yet")
	})
	var monitor sync.WaitGroup
	t.Cleanup(monitor.Wait)
	monitor.Go(func() {
		for system.Pause(t.Context(), 200*time.Millisecond) {
			_, _ = operator.Status(t.Context(), &api.StatusRequest{}) // Only its call matters.
		}
	})
	resp, err := admin.SendInit(t.Context(), api.NewAdminClient(fresh[0].conn()), &api.InitRequest{Nodes: 5})
	if err != nil || resp.GetExisted() || resp.GetNodes() != 5 {
		t.Fatalf("init gave %v, %v, want a new cluster of five", resp, err)
	}
}

// namedWith waits until n names addr to a command that checks its --addr, and returns all that it names.
func namedWith(t *testing.T, n *testNode, addr string) (named []string) {
	probe := healthpb.NewHealthClient(n.conn())
	eventually(t, func() error {
		var header metadata.MD
		_, err := probe.Check(rpc.AskAddresses(t.Context(), ""), &healthpb.HealthCheckRequest{}, grpc.Header(&header))
		named = rpc.NamedAddresses(header)
		return errors.Join(err, mentionsAddress(named, addr))
	})
	return named
}

func mentionsAddress(named []string, addr string) error {
	if !slices.Contains(named, addr) {
		return fmt.Errorf("%s is not among the cluster's addresses, %v", addr, named)
	}
	return nil
}

func TestARecordFollowsANodeBackToItsOldAddress(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	n, operator := nodes[2], api.NewAdminClient(nodes[0].conn())
	home, cache := n.cfg.Addr, filepath.Join(n.cfg.Dir, string(datadir.CacheFile))
	n.stop()
	before, err := os.ReadFile(cache)
	must(t, err)
	n.cfg.Addr, _ = freeAddrs(t)
	n.start()
	listedAt(t, operator, n.cfg.Addr)
	must(t, mentionsAddress(namedWith(t, nodes[0], n.cfg.Addr), home))
	n.stop()
	// A crash would have come before the node had saved its new record.
	must(t, os.WriteFile(cache, before, 0o600))
	n.cfg.Addr = home
	n.start()
	listedAt(t, operator, home)
}

func TestACopyWithNobodyToAskLearnsAddressesFromItsCallers(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	seed := nodes[0] // Its --join names only itself.
	seed.stop()
	seed.cfg.Moved = true
	seed.start()
	operator := api.NewAdminClient(seed.conn())
	for _, n := range nodes {
		listedAt(t, operator, n.cfg.Addr)
	}
}
