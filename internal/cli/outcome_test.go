package cli

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
)

// leased is a cluster in which every range has a lease.
type leased struct{ ailing }

func (*leased) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{User: &api.RangeCounts{Total: 2, Leased: 2}, System: &api.RangeCounts{Total: 1, Leased: 1}}, nil
}

func TestARepeatedInitWaitsForLeases(t *testing.T) {
	serveAiling(t)
	runSteps(t, step{args: "init --max-wait 1s", code: exitFailed, err: "2 of 3 ranges have a lease"})
}

// changing is a cluster that others change while a command runs. Node 1 is replaced during
// a wait, node 2 was replaced before, node 3 is drained, and the mark of node 4 is out of
// reach at first. Node 5 keeps conflicts, node 6 is silent, and node 7 has left.
// The only policy puts "e/" in east.
type changing struct {
	api.UnimplementedAdminServer
	reached atomic.Bool
}

func (*changing) MarkNode(_ context.Context, req *api.MarkNodeRequest) (*api.MarkNodeResponse, error) {
	switch req.GetNodeId() {
	case 2:
		return &api.MarkNodeResponse{Mark: api.NodeMark_NODE_MARK_REPLACED}, nil
	case 3:
		return &api.MarkNodeResponse{Mark: api.NodeMark_NODE_MARK_DRAINING}, nil
	}
	return &api.MarkNodeResponse{Mark: req.GetMark()}, nil
}

func (c *changing) Remaining(_ context.Context, ref *api.NodeRef) (*api.RemainingResponse, error) {
	switch {
	case ref.GetNodeId() > 4:
		conflicts := map[uint32]*uint64{5: new(uint64(2)), 7: new(uint64(0))}
		return &api.RemainingResponse{Mark: api.NodeMark_NODE_MARK_DECOMMISSIONING, Conflicts: conflicts[ref.GetNodeId()]}, nil
	case ref.GetNodeId() != 4:
		return &api.RemainingResponse{Mark: api.NodeMark_NODE_MARK_REPLACED, Successor: 9}, nil
	case c.reached.Swap(true):
		return &api.RemainingResponse{Mark: api.NodeMark_NODE_MARK_DRAINING, Answered: true}, nil
	}
	return &api.RemainingResponse{Answered: true, Unknown: true}, nil
}

func (*changing) SetPlacement(context.Context, *api.SetPlacementRequest) (*api.SetPlacementResponse, error) {
	return &api.SetPlacementResponse{}, nil
}

func (*changing) PlacementProgress(context.Context, *api.PlacementProgressRequest) (*api.PlacementProgressResponse, error) {
	return &api.PlacementProgressResponse{Ranges: 1, InPlace: 1}, nil
}

func (*changing) ListPlacement(context.Context, *api.ListPlacementRequest) (*api.ListPlacementResponse, error) {
	return &api.ListPlacementResponse{Policies: []*api.PlacementPolicy{{Prefix: []byte("e/"), Regions: []string{"east"}}}}, nil
}

func TestCommandsReportWhatCameOfThem(t *testing.T) {
	for name, s := range map[string]step{
		"replaced meanwhile": {args: "node decommission 1", code: exitFailed, err: "came back as node 9"},
		"replaced before": {
			args: "node decommission 2",
			out:  "node 2 is decommissioned: no range needs its old files. It came back as node 9, which keeps replicas and must stay\n",
		},
		"conflicts are kept": {args: "node decommission 5 --max-wait 1ms", code: exitFailed, err: "2 files in conflicts/"},
		"conflicts are unknown": {
			args: "node decommission 6",
			out:  "node 6 is decommissioned: no range needs it. Its conflicts/ could not be checked, so keep any files there when you delete its directory\n",
		},
		"nothing is kept":   {args: "node decommission 7", out: "node 7 is decommissioned: no range needs it, so it can be stopped and its directory deleted\n"},
		"still drained":     {args: "node recommission 3", out: "node 3 keeps its replicas, and stays drained until 'leasekeeper node undrain'\n"},
		"mark out of reach": {args: "node drain 4 --json", out: `{"node":4,"mark":"draining","done":true}` + "\n", err: "could not be confirmed"},
		"policy stands":     {args: "placement set --wait e/ east", out: "e/ belongs in east\n"},
		"policy stays off":  {args: "placement unset --wait w/", out: "w/ has no policy of its own\n"},
		"policy replaced":   {args: "placement set --wait e/ west", code: exitFailed, err: "meanwhile, to east"},
		"policy removed":    {args: "placement set --wait w/ west", code: exitFailed, err: "meanwhile, to none"},
		"policy put back":   {args: "placement unset --wait e/", code: exitFailed, err: "meanwhile, to east"},
	} {
		t.Run(name, func(t *testing.T) {
			serveNode(t, func(s *grpc.Server, _ string) { api.RegisterAdminServer(s, &changing{}) })
			runSteps(t, s)
		})
	}
}
