package directory_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/cluster/directory"
)

// mirror is a node's routes, which only a test fills.
type mirror struct {
	directory.Routes
	table *routes.Table
}

func (m mirror) Cached(key, end []byte) []byte { return m.table.Encode(key, end, 1<<16) }

func TestTheReplicasThatTheMirrorNamesAreAskedFirst(t *testing.T) {
	c := newCluster(t)
	c.Down.Store(true)
	for _, desc := range c.truth[3:] {
		if _, local := desc.On(1); local {
			continue
		}
		var asked atomic.Int32
		known := mirror{table: routes.NewTable()}
		known.table.Merge(routes.PageOf(desc, 0))
		n := c.nodes[1]
		n.cfg.Routes = known
		n.cfg.Ask = func(ctx context.Context, to ranges.NodeID, req *api.LocateRequest) (*api.LocateResponse, error) {
			asked.Add(1)
			if node, _ := n.cfg.Members.View().Node(to); node.Region == "west" {
				return nil, errors.New("the home region is down")
			}
			return c.ask(ctx, to, req)
		}
		n.Directory = directory.New(n.cfg)
		n.expect(string(desc.Span.Start), 1, fmt.Sprintf("%s-%s", desc.Span.Start, desc.Span.End))
		if asked.Load() > 8 {
			t.Errorf("range %d was looked for on %d nodes", desc.ID, asked.Load())
		}
	}
}
