//go:build faults

package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

// machinesOf returns those that have a replica of the range with key.
func (c estate) machinesOf(t *testing.T, key string) (machines []lab.NodeID) {
	conn := must(rpc.Dial(c.Nodes[0].Addr, nil))(t)
	defer conn.Close()
	page := must(api.NewKVClient(conn).Locate(c.ctx, &api.LocateRequest{Key: []byte(key), Limit: 1}))(t)
	for _, node := range page.Nodes {
		if slices.ContainsFunc(page.Ranges[0].Range.Replicas, func(r *api.Replica) bool { return r.NodeId == node.Id }) {
			machines = append(machines, c.Nodes[slices.Index(c.Addrs(), node.Addr)].ID)
		}
	}
	return machines
}

const partedGroup, partedArchive = "east/{00000001}", "east/{00000001~"

func newPartedEstate(t *testing.T) estate {
	c, layout := newEstate(t, 9, 3), filepath.Join(t.TempDir(), "layout")
	// Unlike the halves of a split, the ranges of a new cluster are on different nodes.
	c.loseEverything(t)
	check(t, os.WriteFile(layout, fmt.Appendf(nil, "split %q\n", partedArchive), 0o600))
	c.begin(t, "init", "--nodes=9", layout).finish(t)
	return c
}

func (c estate) machinesOfArchive(t *testing.T) []lab.NodeID {
	ofGroup, ofArchive := c.machinesOf(t, partedGroup), c.machinesOf(t, partedArchive)
	// With those that the group does not need first, it loses at most two.
	slices.SortFunc(ofArchive, func(a, b lab.NodeID) int { return slices.Index(ofGroup, a) - slices.Index(ofGroup, b) })
	return ofArchive
}

func TestAMerchantThatIsRestoredWithoutItsArchiveTakesNoPostTwice(t *testing.T) {
	t.Parallel()
	c, dir := newPartedEstate(t), t.TempDir()
	shop, posts := ledger.Merchant{Region: "east", Number: 1}, []ledger.Posting{{ID: "first", Amount: 1}, {ID: "second", Amount: 1}}
	l := ledger.New(c.connect(t))
	must(l.PostAll(c.ctx, shop, posts))(t)
	must(l.Archive(c.ctx, shop, 1))(t)

	c.killAll(t, c.machinesOfArchive(t)[:3]...)
	c.begin(t, "backup", "--partial", "--max-wait=8s", dir).finish(t)
	c.loseEverything(t)
	c.begin(t, "restore", "--partial", "--nodes=9", dir).finish(t)

	if r, err := ledger.New(c.connect(t)).Post(c.ctx, shop, posts[0]); !errors.Is(err, client.ErrKeysLost) {
		t.Errorf("while the archive was lost, the repeat got %+v and %v", r, err)
	}
	must(c.runCLI("lost", "release", "--confirm"))(t)
	if r, err := ledger.New(c.connect(t)).Post(c.ctx, shop, posts[0]); !errors.As(err, new(*ledger.DamageError)) {
		t.Errorf("the repeat got %+v and %v", r, err)
	}
}
