package node

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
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
