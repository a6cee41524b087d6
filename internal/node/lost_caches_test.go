package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/node/datadir"
)

// listedWithoutCache starts the stopped node without its cache, and returns the nodes that it lists to a recovery.
func (n *testNode) listedWithoutCache() []membership.Node {
	must(n.t, os.Remove(filepath.Join(n.cfg.Dir, string(datadir.CacheFile))))
	n.start()
	view, err := membership.DecodeView(n.listCopies().View)
	must(n.t, err)
	return view.Nodes
}

// A node that is not called cannot be found to be running, or paused.
func TestANodeWithoutACacheTellsARecoveryWhereTheOthersAre(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	stopAll(nodes)
	listed := nodes[0].listedWithoutCache()
	for _, n := range nodes {
		if !slices.ContainsFunc(listed, func(record membership.Node) bool { return record.Addr == n.cfg.Addr }) {
			t.Errorf("%s is not in %+v", n.cfg.Addr, listed)
		}
	}
}

// It may be a copy, whose replicas have the addresses of its original's cluster.
func TestANodeWithoutACacheAtANewAddressLeadsARecoveryNowhere(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	stopAll(nodes)
	nodes[0].cfg.Addr, nodes[0].cfg.HTTP = freeAddrs(t)
	if listed := nodes[0].listedWithoutCache(); len(listed) != 0 {
		t.Errorf("it lists %+v", listed)
	}
}
