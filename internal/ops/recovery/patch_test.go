package recovery

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
)

// partsNode has some records of transactions, and notes those that it is asked to rebuild a range with.
type partsNode struct {
	api.RecoveryClient
	has   []string
	given *[]string
}

func (n partsNode) ReadCopy(_ context.Context, req *api.CopyPart, _ ...grpc.CallOption) (*api.CopyPart, error) {
	resp := new(api.CopyPart)
	for _, key := range n.has {
		if req.WantsParts {
			resp.Parts = append(resp.Parts, &api.KeyValue{Key: []byte(key)})
		}
	}
	return resp, nil
}

func (n partsNode) Rebuild(_ context.Context, req *api.RebuildRequest, _ ...grpc.CallOption) (*api.RecoveryDone, error) {
	for _, r := range req.Ranges {
		for _, part := range r.Parts {
			if !req.Prepare {
				*n.given = append(*n.given, string(part.Key))
			}
		}
	}
	return new(api.RecoveryDone), nil
}

func TestARebuiltRangeHasTheRecordsThatAnyCopyHas(t *testing.T) {
	withoutIDs := func(c *api.RangeCopy) { c.LostRequestIds, c.Stranded = true, true }
	if r := planAtNoon(t, []uint32{1, 2}, copyOn(1, 2, 5, withoutIDs), copyOn(2, 2, 5, nil)).Ranges[0]; r.Source.GetLostRequestIds() {
		t.Error("a copy with all its records was passed over")
	}
	// Node 4's copy has missed a write, so its records may be of transactions that have been resolved.
	plan := planAtNoon(t, []uint32{1, 2, 3, 4}, copyOn(1, 2, 5, withoutIDs), copyOn(2, 2, 5, withoutIDs), copyOn(3, 2, 5, withoutIDs), copyOn(4, 2, 4, withoutIDs))
	has, given := map[uint32][]string{1: {"a"}, 2: {"b", "d"}, 3: {"c", "d"}, 4: {"old"}}, []string{}
	nodes := map[string]api.RecoveryClient{}
	for _, h := range plan.Hosts {
		h.Addr = fmt.Sprint(h.NodeId)
		nodes[h.Addr] = partsNode{has: has[h.NodeId], given: &given}
	}
	r := round{plan, Options{Dial: func(addr string) (api.RecoveryClient, error) { return nodes[addr], nil }}}
	_ = r.rebuild(t.Context()) // It always says what it waits for next.
	if source := plan.Ranges[0].Source.Host.NodeId; source != 1 || fmt.Sprint(given) != "[b c d]" {
		t.Errorf("node %d's copy is rebuilt with the records %v", source, given)
	}
}
