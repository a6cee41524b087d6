package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/node/datadir"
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
