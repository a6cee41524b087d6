package router

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
)

// One range's second replica moves through thousands of nodes.
func TestNodesThatHaveLeftAreForgotten(t *testing.T) {
	r := New(Config{})
	defer r.Close()
	const streaming, last = 2, 10 * fewDestinations
	r.destination(streaming).open = true
	r.destination(1).addr = "first:1"
	for node := uint32(3); node <= last; node++ {
		_, _ = r.Learn(api.Space_SPACE_USER, &api.LocateResponse{
			Ranges: []*api.LocatedRange{{Range: &api.Range{Generation: uint64(node), Replicas: []*api.Replica{{NodeId: 1}, {NodeId: node}}}}},
			Nodes:  []*api.NodeAddress{{Id: node, Addr: "second:1"}},
		})
		r.sweep()
	}
	if len(r.destinations) > fewDestinations || r.destination(1).addr == "" || r.destination(last).addr == "" || !r.destination(streaming).open {
		t.Errorf("it keeps %d nodes, and must keep at most %d, with those in use among them", len(r.destinations), fewDestinations)
	}
}
