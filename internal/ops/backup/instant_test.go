package backup

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/cut"
)

func TestWhichPinsSpoilACut(t *testing.T) {
	for _, c := range []struct {
		name    string
		pin     *api.PinnedRange
		spoils  bool
		sources int
	}{
		{"another replica's", &api.PinnedRange{RangeId: 1, Index: 9, HolderNodeId: 1, HolderProcess: 5}, false, 2},
		{"of a range that never had a holder", &api.PinnedRange{RangeId: 2}, false, 1},
		{"at another entry", &api.PinnedRange{RangeId: 1, Index: 8, HolderNodeId: 1, HolderProcess: 5}, true, 1},
		{"after a holder that was not named", &api.PinnedRange{RangeId: 2, HolderNodeId: 2, HolderProcess: 5}, true, 0},
		{"after another process of a named node", &api.PinnedRange{RangeId: 2, HolderNodeId: 1, HolderProcess: 4}, true, 0},
	} {
		in := &instant{named: cut.Named{{Node: 1, Process: 5}: true}, found: map[ranges.ID]*mark{}}
		in.add(new(source), &api.PinnedRange{RangeId: 1, Index: 9, HolderNodeId: 1, HolderProcess: 5})
		in.add(new(source), c.pin)
		sources := 0
		if m := in.found[ranges.ID(c.pin.RangeId)]; m != nil {
			sources = len(m.sources)
		}
		if (in.spoiled != nil) != c.spoils || sources != c.sources {
			t.Errorf("a pin %s: the cut's error is %v, and the range has %d sources", c.name, in.spoiled, sources)
		}
	}
}

// listingNode is a node that has already pinned all of its replicas.
type listingNode struct {
	api.BackupClient
	pins []*api.PinnedRange
}

func (n *listingNode) ListPins(_ context.Context, req *api.ListPinsRequest, _ ...grpc.CallOption) (*api.ListPinsResponse, error) {
	rest := n.pins[req.Skip:]
	return &api.ListPinsResponse{Pins: rest[:min(len(rest), pinsPerPage)]}, nil
}

func (n *listingNode) Release(context.Context, *api.ReleaseRequest, ...grpc.CallOption) (*api.ReleaseResponse, error) {
	return &api.ReleaseResponse{}, nil
}

// BenchmarkCollectingMarks is the command's own work for a cut of a full-size cluster.
func BenchmarkCollectingMarks(b *testing.B) {
	const nodeCount, rangeCount, replicas = 90, 120_000, 5
	nodes := make([]listingNode, nodeCount)
	var start []byte
	for i := range rangeCount {
		pin := &api.PinnedRange{RangeId: uint64(i), Start: start}
		if i < rangeCount-1 {
			pin.End = fmt.Appendf(nil, "east/{%08d}", i)
		}
		for j := range replicas {
			n := &nodes[(i+j*17)%nodeCount]
			n.pins = append(n.pins, pin)
		}
		start = pin.End
	}
	for b.Loop() {
		in := &instant{cluster: new(cluster), found: map[ranges.ID]*mark{}}
		for i := range nodes {
			in.sources = append(in.sources, &source{BackupClient: &nodes[i]})
		}
		if err := in.awaitMarks(b.Context()); err != nil || len(in.marks) != rangeCount {
			b.Fatalf("found %d marks: %v", len(in.marks), err)
		}
		in.release(b.Context())
	}
}
