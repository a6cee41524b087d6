package cli

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ops/admin"
)

// ailing is a cluster whose node 2 is silent, and whose node 1 gives up one
// lease each time that it is asked.
type ailing struct {
	api.UnimplementedAdminServer
	leases atomic.Int64
}

func serveAiling(t *testing.T) string {
	a := &ailing{}
	a.leases.Store(3)
	return serveNode(t, func(s *grpc.Server, _ string) { api.RegisterAdminServer(s, a) })
}

func (*ailing) Init(stream api.Admin_InitServer) error {
	req, err := admin.ReceiveInit(stream)
	if err != nil {
		return err
	}
	id := fmt.Sprintf("%d-splits-%d-policies-%d-nodes", len(req.GetSplitKeys()), len(req.GetPolicies()), req.GetNodes())
	return stream.SendAndClose(&api.InitResponse{ClusterId: id, Existed: true})
}

func (*ailing) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{
		Nodes: []*api.NodeSummary{
			{Node: &api.NodeAddress{Id: 1, Region: "east", Addr: "a:1"}, Vitals: &api.NodeVitals{CaughtUp: true, Replicas: 3, Leases: 2, Version: "v1"}},
			{Node: &api.NodeAddress{Id: 2, Region: "west", Addr: "b:1"}, Error: "silent\x1b"},
		},
		User:   &api.RangeCounts{Total: 2, Leased: 1, AtHome: 1},
		System: &api.RangeCounts{Total: 1, Leased: 1, AtHome: 1},
	}, nil
}

// Ranges has three pages of one range.
func (*ailing) Ranges(_ context.Context, req *api.RangesRequest) (*api.RangesResponse, error) {
	if string(req.GetStart()) == "gone/" {
		return &api.RangesResponse{}, nil
	}
	n := len(req.GetResume())
	resp := &api.RangesResponse{Silent: []*api.SilentNode{{NodeId: 2, Error: "silent"}}, Ranges: []*api.ReplicaView{{
		NodeId: 1, Holder: 1, Serving: n != 1, AtHome: true,
		Range: &api.Range{Id: uint64(n + 1), Start: []byte{'a' + byte(n)}, Replicas: []*api.Replica{{NodeId: 1}}},
	}}}
	if n < 2 {
		resp.Resume = make([]byte, n+1)
	}
	return resp, nil
}

func (*ailing) MarkNode(_ context.Context, req *api.MarkNodeRequest) (*api.MarkNodeResponse, error) {
	if req.GetUndo() {
		return &api.MarkNodeResponse{}, nil
	}
	return &api.MarkNodeResponse{Mark: req.GetMark()}, nil
}

func (a *ailing) Remaining(_ context.Context, ref *api.NodeRef) (*api.RemainingResponse, error) {
	if ref.GetNodeId() == 2 {
		return &api.RemainingResponse{Mark: api.NodeMark_NODE_MARK_DECOMMISSIONING, Unknown: true}, nil
	}
	left := uint64(a.leases.Add(-1))
	return &api.RemainingResponse{
		Mark: api.NodeMark_NODE_MARK_DRAINING, Answered: true, Leases: left,
		LeaseReasons: []*api.RangeGroup{{Reason: "the target lags", Count: left, Examples: []uint64{7}}},
	}, nil
}

func (*ailing) SafeToStop(context.Context, *api.NodeRef) (*api.SafeToStopResponse, error) {
	return &api.SafeToStopResponse{Ranges: 3, Obstacles: []*api.RangeGroup{{Reason: "no majority", Count: 1, Examples: []uint64{7}}}}, nil
}

func TestASilentNodeIsUnknownAndNotEmpty(t *testing.T) {
	serveAiling(t)
	runSteps(t,
		step{args: "status --check", code: exitNo, err: "2 problems", out: `REGION  NODES UP  REPLICAS  LEASES  REQUESTS/S
east    1 of 1    3         2       0
west    0 of 1    ?         ?       ?

RANGES  TOTAL  LEASED  NO LEASE  AT HOME  AWAY  UNDER-REPLICATED  AT RISK
user    2      1       1         1        0     0                 0
system  1      1       0         1        0     0                 0

1 node did not answer, so what is there is unknown: see 'leasekeeper node list'
1 user range with no lease: see 'leasekeeper range list --only no-lease'
`},
		step{args: "node list --json", out: `{"nodes":[` +
			`{"id":1,"region":"east","addr":"a:1","state":"up","replicas":3,"leases":2,"requests_per_second":0,"version":"v1"},` +
			`{"id":2,"region":"west","addr":"b:1","state":"no answer","detail":"silent\u001b"}]}` + "\n"},
		step{args: "node drain 2 --max-wait 1ns", code: exitFailed, err: "its leases are unknown"},
		step{args: "node decommission 2 --max-wait 1ns", code: exitFailed, err: "may still need the node"},
		step{args: "node safe-to-stop --node 1", code: exitNo, err: "1 range (7): no majority"},
	)
}

func TestADrainWaitsAndSaysWhy(t *testing.T) {
	serveAiling(t)
	runSteps(t, step{args: "node drain 1 --json", out: `{"node":1,"mark":"draining","done":true}` + "\n", err: "2 ranges (7, ...): the target lags"})
}

func TestAListingFollowsPagesUpToItsLimit(t *testing.T) {
	serveAiling(t)
	runSteps(t, step{args: "range list --limit 2", err: "node 2 did not answer", out: `RANGE  START  END    HOLDER  REPLICAS  STATE
1      a      (end)  1       1         ok
2      b      (end)  -       1         no-lease
`})
}

func TestInitSendsAFileLargerThanOneMessage(t *testing.T) {
	serveNode(t, func(s *grpc.Server, _ string) { api.RegisterAdminServer(s, &leased{}) })
	var file strings.Builder
	file.WriteString("place east/ east\r\n")
	for i := range 30_000 {
		fmt.Fprintf(&file, "split east/{%080d}\r\n", i)
	}
	runSteps(t,
		step{args: "init - --nodes 9 --json", stdin: file.String(), out: `{"cluster":"30000-splits-1-policies-9-nodes","existed":true}` + "\n"},
		step{args: "init -", stdin: "\nsplat a", code: exitUsage, err: "line 2"},
	)
}

func TestAnyOneLiveAddressWillDo(t *testing.T) {
	var dead *grpc.Server
	deadAddr := serveNode(t, func(s *grpc.Server, _ string) { dead = s })
	live := serveAiling(t)
	dead.Stop()
	runSteps(t,
		step{args: "node undrain 1 --addr " + deadAddr + "," + live, out: "node 1 may take leases and replicas\n"},
		step{args: "status --addr " + deadAddr, code: exitFailed, err: "Check that the node is running"},
	)
}

func TestKeysWithNoCopyAreNotCalledSound(t *testing.T) {
	var out strings.Builder
	code := Run(t.Context(), []string{"lost", "list", "--prefix", "gone/", "--addr", serveAiling(t)}, nil, &out, &out)
	if code != 1 || !strings.Contains(out.String(), "--create-empty") {
		t.Errorf("it exited with %d:\n%s", code, &out)
	}
}
