package node

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/net/transport"
	"tallybrook.example/leasekeeper/internal/node/datadir"
)

func (n *testNode) hearsayPath() string { return filepath.Join(n.cfg.Dir, string(datadir.HearsayFile)) }

// awaitHearsay waits until the node's file has so many peers, with so many starts between them.
func (n *testNode) awaitHearsay(peers, starts int) {
	n.t.Helper()
	eventually(n.t, func() error {
		var shown []transport.Shown
		data, err := datadir.Peek(vfs.Default, n.cfg.Dir, datadir.HearsayFile)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(data, &shown); err != nil {
			return err
		}
		found := 0
		for _, s := range shown {
			found += len(s.History)
		}
		if len(shown) != peers || found != starts {
			return fmt.Errorf("the file has %s, want %d starts of %d peers", data, starts, peers)
		}
		return nil
	})
}

func TestWhatANodeHasSeenOfAPeerOutlastsBoth(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	witness, other, trusted := nodes[0], nodes[1], nodes[4]
	if slices.ContainsFunc(nodes, func(n *testNode) bool { _, err := os.Stat(n.hearsayPath()); return err == nil }) {
		t.Error("a node keeps hearsay, though no disk was ever trusted")
	}
	trusted.stop()
	trusted.cfg.TrustDisk = true
	trusted.start()
	witness.awaitHearsay(4, 5)

	// The file is written afresh for the other's start, and must still have the peer that has gone.
	stopAll([]*testNode{trusted, witness, other})
	witness.start()
	other.start()
	witness.awaitHearsay(4, 6)

	witness.stop()
	must(t, os.WriteFile(witness.hearsayPath(), []byte("[{"), 0o600))
	witness.start()
	witness.awaitLog("the record of the peers' starts is lost")
	witness.awaitHearsay(3, 4)
}
