package cli

import (
	"context"
	"testing"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
)

// gapped is one node with one sound range, in a cluster that has lost every copy of another.
type gapped struct {
	api.UnimplementedAdminServer
	api.UnimplementedScrubServer
	addr string
}

func (g gapped) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Nodes: []*api.NodeSummary{{Node: &api.NodeAddress{Id: 1, Addr: g.addr}}}, MissingCount: 1}, nil
}

func (gapped) Inventory(context.Context, *api.InventoryRequest) (*api.InventoryResponse, error) {
	return &api.InventoryResponse{NodeId: 1, Replicas: []uint64{4}, Held: []uint64{4}}, nil
}

func (gapped) CheckTables(context.Context, *api.CheckTablesRequest) (*api.CheckTablesResponse, error) {
	return &api.CheckTablesResponse{}, nil
}

func (gapped) CompareRange(context.Context, *api.CompareRangeRequest) (*api.CompareRangeResponse, error) {
	return &api.CompareRangeResponse{}, nil
}

func TestAScrubDoesNotPassKeysThatHaveNoCopy(t *testing.T) {
	serveNode(t, func(s *grpc.Server, addr string) {
		api.RegisterAdminServer(s, gapped{addr: addr})
		api.RegisterScrubServer(s, gapped{})
	})
	runSteps(t,
		step{args: "scrub --json", code: exitNo, out: `{"bytes":0,"ranges":1,"nodes":[],"findings":[],"missing_spans":1}` + "\n", err: "not everything"},
		step{args: "scrub --json --range 4", out: `{"bytes":0,"ranges":1,"nodes":[],"findings":[]}` + "\n"},
	)
}
