package admin

import (
	"errors"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/ops/admin/explain"
)

func TestTrafficAddsUpOverAChangeOfHolder(t *testing.T) {
	const ms = time.Millisecond
	c := newCluster(t, 5, 1)
	before, after := &c.stores[1].traffic, &c.stores[2].traffic
	before.Stages[measure.Read] = measure.StageTime{Requests: 6, Total: 6 * ms, Longest: 2 * ms}
	before.Groups = []measure.GroupLoad{{Group: "{a}", Requests: 4}, {Group: "{b}", Requests: 2}}
	after.Stages[measure.Read] = measure.StageTime{Requests: 4, Total: 14 * ms, Longest: 9 * ms}
	after.Stages[measure.LeaseWait] = measure.StageTime{Requests: 1, Total: 80 * ms, Longest: 80 * ms}
	after.Groups = []measure.GroupLoad{{Group: "{b}", Requests: 4}}

	resp := must(c.Explain(t.Context(), &api.RangeRef{Id: 2}))
	busiest := []explain.GroupLoad{{Group: []byte("{b}"), Requests: 6, Share: 0.6}, {Group: []byte("{a}"), Requests: 4, Share: 0.4}}
	if diff := cmp.Diff(busiest, explain.BusiestGroups(resp)); diff != "" {
		t.Error(diff)
	}
	want := []explain.StageTime{
		{Stage: "lease_wait", Requests: 1, MeanMillis: 80, LongestMillis: 80, Share: 0.8},
		{Stage: "replication"},
		{Stage: "apply"},
		{Stage: "read", Requests: 10, MeanMillis: 2, LongestMillis: 9, Share: 0.2},
	}
	if diff := cmp.Diff(want, explain.Stages(resp)); diff != "" {
		t.Error(diff)
	}
}

func TestASkippedNodeCountsAsSilent(t *testing.T) {
	c := newCluster(t, 5, 9)
	skipping := c.Skipping(func(id ranges.NodeID) error { return map[ranges.NodeID]error{3: errors.New("known to be paused")}[id] })
	status := must(skipping.Status(t.Context(), &api.StatusRequest{}))
	if status.Nodes[2].Error != "known to be paused" || status.User.Total != 9 || status.User.Leased != 7 {
		t.Errorf("got %v", status)
	}
}

// BenchmarkConsole times a page of the console's list at 90 nodes and 120,000 ranges,
// with every node's share done in this process.
func BenchmarkConsole(b *testing.B) {
	c := newCluster(b, 90, 120_000)
	c.stop(2)
	for name, filter := range map[string]api.RangeFilter{"all": api.RangeFilter_RANGE_FILTER_ALL, "problems": api.RangeFilter_RANGE_FILTER_UNDER_REPLICATED} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if page := must(c.Ranges(b.Context(), &api.RangesRequest{Filter: filter, Limit: 10})); len(page.Ranges) != 10 {
					b.Fatalf("got %d ranges", len(page.Ranges))
				}
			}
		})
	}
}
