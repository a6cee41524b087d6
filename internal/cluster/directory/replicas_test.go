package directory_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap/bootstraptest"
	"tallybrook.example/leasekeeper/internal/cluster/directory"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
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

// slowStart is a large cluster whose directory and nodes answer nothing, and counts who asks whom.
type slowStart struct {
	*bootstraptest.Cluster
	mu              sync.Mutex
	readers, called map[ranges.NodeID]bool
}

func newSlowStart(t *testing.T) *slowStart {
	return &slowStart{Cluster: bootstraptest.New(t, 150, bootstrap.Layout{}), readers: map[ranges.NodeID]bool{}, called: map[ranges.NodeID]bool{}}
}

func (s *slowStart) start(t *testing.T, id ranges.NodeID) *directory.Directory {
	note := func(ctx context.Context, in map[ranges.NodeID]bool, who ranges.NodeID) error {
		s.mu.Lock()
		in[who] = true
		s.mu.Unlock()
		<-ctx.Done()
		return ctx.Err()
	}
	return directory.New(directory.Config{
		Node: id, Store: &node{cluster: &cluster{t: t}}, Members: membership.NewTracker(s.Plan.View(), s.Do), Routes: mirror{table: routes.NewTable()},
		Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler),
		Do: func(ctx context.Context, _ *api.Request) (*api.Response, error) { return nil, note(ctx, s.readers, id) },
		Ask: func(ctx context.Context, to ranges.NodeID, _ *api.LocateRequest) (*api.LocateResponse, error) {
			return nil, note(ctx, s.called, to)
		},
	})
}

func TestASlowDirectoryGetsFewReadersHoweverLongItStaysSlow(t *testing.T) {
	s := newSlowStart(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		var running sync.WaitGroup
		for _, planned := range s.Plan.Nodes() {
			running.Go(func() { s.start(t, planned.ID).Run(ctx) })
		}
		running.Wait()
	})
	if readers := len(s.readers); readers < 3 || readers > 3*9 {
		t.Errorf("%d of 150 nodes read the directory", readers)
	}
}

func TestSearchesAmongSilentNodesKeepToAFew(t *testing.T) {
	s := newSlowStart(t)
	synctest.Test(t, func(t *testing.T) {
		d := s.start(t, 1)
		for range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			if _, err := d.Locate(ctx, &api.LocateRequest{Key: []byte("k")}); err == nil {
				t.Error("a range was found")
			}
			cancel()
		}
	})
	// The searches may span two samples.
	if called := len(s.called); called < 32 || called > 64 {
		t.Errorf("five searches asked %d of 150 nodes", called)
	}
}
