package recovery

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// scripted is a host whose listing the test chooses, and that notes any call to rebuild.
type scripted struct {
	api.UnimplementedRecoveryServer
	list    func() (*api.ListCopiesResponse, error)
	rebuilt atomic.Bool
	applied atomic.Bool
	callers atomic.Pointer[[]string]
	server  *grpc.Server
	addr    string
}

func (s *scripted) ListCopies(context.Context, *api.ListCopiesRequest) (*api.ListCopiesResponse, error) {
	return s.list()
}

func (*scripted) Bar(context.Context, *api.BarRequest) (*api.RecoveryDone, error) {
	return &api.RecoveryDone{}, nil
}

func (s *scripted) Rebuild(context.Context, *api.RebuildRequest) (*api.RecoveryDone, error) {
	s.rebuilt.Store(true)
	return &api.RecoveryDone{}, nil
}

// newestInOldFiles has a stale survivor, node 4, and a newer copy in the old files of node 3,
// which waits for an ID. The waiter answers through edit.
func newestInOldFiles(t *testing.T, edit func(*api.ListCopiesResponse) error) (survivor, waiter *scripted, opts Options) {
	survivor, waiter = &scripted{}, &scripted{}
	view := &membership.View{Cluster: "c"}
	for id := range ranges.NodeID(5) {
		view.Nodes = append(view.Nodes, membership.Node{ID: id + 1, Version: 1})
	}
	survivor.list = func() (*api.ListCopiesResponse, error) {
		resp := censusOf([]uint32{4}, []held{{node: 4, id: 9, generation: 1, term: 2, index: 5}}).Hosts[0].ListCopiesResponse
		resp.ClusterId, resp.View, resp.Barred = "c", view.Encode(), []uint32{1, 2, 3, 5}
		if survivor.applied.Load() {
			resp.Applicants = map[uint32]string{3: waiter.addr}
		}
		if callers := survivor.callers.Load(); callers != nil {
			resp.Callers = *callers
		}
		return resp, nil
	}
	waiter.list = func() (*api.ListCopiesResponse, error) {
		newest := held{id: 9, generation: 1, term: 2, index: 8}.proto()
		newest.OldFiles = &api.OldFiles{NodeId: 3, Path: "state"}
		resp := &api.ListCopiesResponse{ClusterId: "c", View: view.Encode(), Copies: []*api.RangeCopy{newest}}
		return resp, edit(resp)
	}
	pool := rpc.NewPool(nil)
	t.Cleanup(func() { pool.Close() })
	opts = Options{Timeout: 2 * time.Second, Lost: []ranges.NodeID{1, 2, 3, 5}, Dial: func(addr string) (api.RecoveryClient, error) {
		conn, err := pool.Conn(addr)
		return api.NewRecoveryClient(conn), err
	}}
	for _, s := range []*scripted{survivor, waiter} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		s.server, s.addr = rpc.NewServer(nil), listener.Addr().String()
		api.RegisterRecoveryServer(s.server, s)
		go func() { _ = s.server.Serve(listener) }()
		t.Cleanup(s.server.Stop)
		opts.Addrs = append(opts.Addrs, s.addr)
	}
	return survivor, waiter, opts
}

func TestARunDoesNotGoOnWithoutTheCopyThatWasConfirmed(t *testing.T) {
	for _, want := range []string{"waiting for the node at", "has gone"} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			var unreadable atomic.Bool
			survivor, waiter, opts := newestInOldFiles(t, func(resp *api.ListCopiesResponse) error {
				if unreadable.Load() {
					resp.Copies = nil
				}
				return nil
			})
			plan, err := Look(t.Context(), opts)
			if err != nil || len(plan.Ranges) != 1 || plan.Ranges[0].Source.Host.Addr != waiter.addr {
				t.Fatalf("got %+v, %v", plan, err)
			}
			if unreadable.Store(true); want != "has gone" {
				waiter.server.Stop()
			}
			err = Run(t.Context(), plan, opts, 3*time.Second, func(string) {})
			if survivor.rebuilt.Load() || !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("got %v, and rebuilding from the stale copy is %v", err, survivor.rebuilt.Load())
			}
		})
	}
}

func TestARunAddsToItsPlanARangeThatSeemedToServe(t *testing.T) {
	survivor, waiter, opts := newestInOldFiles(t, func(*api.ListCopiesResponse) error { return nil })
	waiter.server.Stop()
	var noticed atomic.Bool
	list := survivor.list
	survivor.list = func() (*api.ListCopiesResponse, error) {
		resp, err := list()
		resp.Copies = censusOf([]uint32{4}, []held{
			{node: 4, id: 8, generation: 1, end: "m", edit: func(c *api.RangeCopy) { c.Serving = !noticed.Load() }},
			{node: 4, id: 9, generation: 1, start: "m"},
		}).Hosts[0].Copies
		return resp, err
	}
	plan, err := Look(t.Context(), opts)
	if err != nil || len(plan.Ranges) != 1 {
		t.Fatalf("got %+v, %v", plan, err)
	}
	noticed.Store(true)
	var announced []int
	opts.Announce = func(p *Plan) { announced = append(announced, len(p.Ranges)) }
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	err = Run(ctx, plan, opts, time.Minute, func(string) {}) // The scripted host never finishes.
	if got := slices.Compact(announced); !slices.Equal(got, []int{1, 2}) {
		t.Errorf("before it was interrupted, it announced plans of %v ranges", got)
	}
	if len(plan.Ranges) != 2 || plan.Ranges[0].Desc.ID != 8 || plan.Ranges[1].Desc.ID != 9 {
		t.Errorf("after %v, the plan has %s", err, summary(plan))
	}
}

func TestANewCommandDoesNotGoOnWithoutANodeThatHasAskedForAnID(t *testing.T) {
	survivor, waiter, opts := newestInOldFiles(t, func(*api.ListCopiesResponse) error { return nil })
	survivor.applied.Store(true)
	waiter.server.Stop()
	for _, opts.AbandonOldFiles = range []bool{false, true} {
		if plan, err := Look(t.Context(), opts); err != nil || (plan.Refusal() == nil) != opts.AbandonOldFiles {
			t.Errorf("abandoning its files is %v: got %+v, %v", opts.AbandonOldFiles, plan, err)
		}
	}
}

// A survivor that has changed its address reports who has waited, and not where.
func TestAWaitingNodeWithNoAddressIsMissedUnlessItsFilesAreListed(t *testing.T) {
	survivor, waiter, opts := newestInOldFiles(t, func(*api.ListCopiesResponse) error { return nil })
	survivor.applied.Store(true)
	waiter.addr = ""
	if plan, err := Look(t.Context(), opts); err != nil || plan.Refusal() != nil {
		t.Errorf("while it answers: got %+v, %v", plan, err)
	}
	waiter.server.Stop()
	if plan, err := Look(t.Context(), opts); err != nil || !strings.Contains(fmt.Sprint(plan.Refusal()), "once node 3") {
		t.Errorf("once it is down: got %+v, %v", plan, err)
	}
}

func TestAProcessThatIsStillLoadingIsNotTakenForLost(t *testing.T) {
	var refusals atomic.Int64
	_, waiter, opts := newestInOldFiles(t, func(*api.ListCopiesResponse) error {
		if refusals.Add(-1) >= 0 {
			return status.Error(codes.Unavailable, "the node is loading")
		}
		return nil
	})
	refusals.Store(1)
	if plan, err := Look(t.Context(), opts); err != nil || plan.Ranges[0].Source.Host.Addr != waiter.addr {
		t.Errorf("after one refusal: got %+v, %v", plan, err)
	}
	refusals.Store(1000)
	if plan, err := Look(t.Context(), opts); err != nil || !strings.Contains(fmt.Sprint(plan.Refusal()), "has yet to list") {
		t.Errorf("while it refuses: got %+v, %v", plan, err)
	}
}
