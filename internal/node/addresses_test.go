package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/admin"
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

func TestADecommissionedAddressCanBeginAnotherCluster(t *testing.T) {
	t.Parallel()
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

	fresh := []*testNode{newNode(t), newNode(t), newNode(t), newNode(t), newNode(t)}
	fresh[0].cfg.Addr = freed.cfg.Addr
	startAll(fresh)
	// The old cluster calls the address for each status, and is told who is there.
	eventually(t, func() error {
		resp, _ := operator.Status(t.Context(), &api.StatusRequest{})
		return mentions(resp.String(), "the node is not serving yet")
	})
	resp, err := admin.SendInit(t.Context(), api.NewAdminClient(fresh[0].conn()), &api.InitRequest{Nodes: 5})
	if err != nil || resp.GetExisted() || resp.GetNodes() != 5 {
		t.Fatalf("init gave %v, %v, want a new cluster of five", resp, err)
	}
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
	n.stop()
	// A crash would have come before the node had saved its new record.
	must(t, os.WriteFile(cache, before, 0o600))
	n.cfg.Addr = home
	n.start()
	listedAt(t, operator, home)
}
