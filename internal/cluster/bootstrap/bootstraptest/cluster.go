// Package bootstraptest gives tests a new cluster's system ranges, on a real state
// engine in memory, with no consensus and no network.
package bootstraptest

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/storage/state/statetest"
)

// ErrDown is what Do returns during an outage.
var ErrDown = errors.New("the system ranges are down")

// Nodes returns n nodes, dealt in turn to east, central and west.
func Nodes(n int) []bootstrap.Node {
	nodes := make([]bootstrap.Node, n)
	for i := range nodes {
		nodes[i] = bootstrap.Node{
			Directory: fmt.Sprintf("dir%d", i+1), Addr: fmt.Sprintf("host%d:7000", i+1), Region: []string{"east", "central", "west"}[i%3],
		}
	}
	return nodes
}

// Install returns an engine with one node's share of the plan.
func Install(t testing.TB, plan *bootstrap.Plan, node ranges.NodeID) *state.Engine {
	t.Helper()
	engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 4 << 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := engine.Close(); err != nil {
			t.Error(err)
		}
	})
	if err := bootstrap.Install(engine, plan, node); err != nil {
		t.Fatal(err)
	}
	return engine
}

// Cluster serves each system range from its first replica.
type Cluster struct {
	Plan *bootstrap.Plan
	// Down makes every request fail.
	Down atomic.Bool
	// Reads and Writes count the requests that were served.
	Reads, Writes atomic.Int64

	mu     sync.Mutex
	ranges []*served
}

type served struct {
	replica.State
	engine *state.Engine
}

// New plans a cluster of the given number of nodes.
func New(t testing.TB, nodes int, layout bootstrap.Layout) *Cluster {
	t.Helper()
	plan, err := bootstrap.NewPlan("test", Nodes(nodes), layout)
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{Plan: plan}
	for _, desc := range plan.View().System {
		c.ranges = append(c.ranges, &served{replica.Initial(desc, 0), Install(t, plan, desc.Replicas[0].Node)})
	}
	return c
}

// Do is a system.Do.
func (c *Cluster) Do(_ context.Context, req *api.Request) (resp *api.Response, err error) {
	if c.Down.Load() {
		return nil, ErrDown
	}
	shape, err := batch.Check(req)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.ranges {
		if req.Space != r.Desc.Space || !shape.In(r.Desc.Span) {
			continue
		}
		if shape.Writes {
			c.Writes.Add(1)
			resp, err = r.write(req)
		} else {
			c.Reads.Add(1)
			resp, err = r.engine.Read(req, r.Desc)
		}
		if err == nil && resp.Error != nil {
			return nil, errors.New(resp.Error.Message)
		}
		return resp, err
	}
	return nil, fmt.Errorf("no system range has key %q", shape.Key)
}

func (r *served) write(req *api.Request) (*api.Response, error) {
	return statetest.Write(r.engine, &r.State, req, clock.System{}.Now().Wall)
}
