package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// lose removes every replica of some ranges, from nodes that go on answering.
func (c *cluster) lose(ids ...ranges.ID) {
	for _, s := range c.stores {
		s.reports = slices.DeleteFunc(s.reports, func(r stats.Report) bool { return slices.Contains(ids, r.Desc.ID) })
	}
}

func TestStatusNamesKeysThatHaveNoRange(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		edit func(*cluster)
		want string
	}{
		"none":                       {func(*cluster) {}, ""},
		"a range with no holder":     {func(c *cluster) { c.stop(4, 5, 6, 7) }, ""},
		"a stale replica, no holder": {func(c *cluster) { c.missSplits(7, 3); c.stop(3) }, ""},
		"the first range":            {func(c *cluster) { c.lose(2) }, `USER ["", "{000001}")`},
		"the last range":             {func(c *cluster) { c.lose(10) }, `USER ["{000008}", end)`},
		"two neighbours and another": {func(c *cluster) { c.lose(4, 5, 8) }, `USER ["{000002}", "{000004}") USER ["{000006}", "{000007}")`},
		"the system range":           {func(c *cluster) { c.lose(1) }, `SYSTEM ["", end)`},
		"every replica is silent":    {func(c *cluster) { c.stop(4, 5, 6, 7, 8) }, `USER ["{000002}", "{000003}")`},
		"only a stale parent has it": {func(c *cluster) { c.missSplits(7, 3); c.lose(4) }, `USER ["{000002}", "{000003}")`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 9, 9)
			tc.edit(c)
			resp := must(c.Status(t.Context(), nil))
			var got []string
			for _, m := range resp.GetMissing() {
				got = append(got, fmt.Sprint(strings.TrimPrefix(m.GetSpace().String(), "SPACE_"), " ", keys.Span{Start: m.GetStart(), End: m.GetEnd()}))
			}
			equal(t, "missing keys", strings.Join(got, " "), tc.want)
			equal(t, "their count", int(resp.GetMissingCount()), len(got))
		})
	}
}

func TestStatusNamesRangesThatWouldNotSurviveARegion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 9)
	// Range 4 has two replicas in east, two in central, and now its fifth in east.
	members := c.report(4, 4).Desc.Replicas
	members[2].Region = "east"
	resp := must(c.Status(t.Context(), nil))
	equal(t, "count", resp.GetUser().GetRegionBound(), 1)
	equal(t, "findings", resp.GetFindings(), []*api.RangeGroup{
		{Reason: "the loss of east would leave no majority. " + spreadAdvice, Count: 1, Examples: []uint64{4}},
	})
	ids, _ := c.list(t, &api.RangesRequest{Filter: api.RangeFilter_RANGE_FILTER_REGION_BOUND})
	equal(t, "listed", ids, []uint64{4})

	for i := range c.view.Nodes {
		c.view.Nodes[i].Region = regions[i%2]
	}
	equal(t, "in two regions, where nothing better can be done", must(c.Status(t.Context(), nil)).GetUser().GetRegionBound(), 0)
}

func TestStatusNamesDamageAndAilingNodes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 9)
	c.report(6, 3).Damaged, c.report(6, 4).Damaged = true, true
	c.stores[6].ailing.Stranded = 1
	c.stores[8].ailing = stats.Status{Diverged: 2, Conflicts: 3}
	c.stores[7].ailing = stats.Status{ClockAstray: true, ClockOffset: time.Hour}
	equal(t, "findings", must(c.Status(t.Context(), nil)).GetFindings(), []*api.RangeGroup{
		{Reason: "the replica on node 6 is damaged, and waits to be refilled", Count: 2, Examples: []uint64{3, 4}},
		{Reason: "node 6 has found no good copy for 1 of its damaged replicas: bring back any nodes that are down"},
		{Reason: "node 7 has a clock that disagrees with most of its peers', and is 1h0m0s from the cluster's time"},
		{Reason: "node 8 holds 2 of the ranges whose replicas differ: run 'leasekeeper scrub'"},
		{Reason: "node 8 keeps 3 copies in conflicts/ that may have writes which the cluster lacks: 'leasekeeper recover' lists their files, " +
			"'leasekeeper recover show' prints one, and deleting it discards it"},
	})
	equal(t, "obstacles to a stop", reasons(must(c.SafeToStop(t.Context(), &api.NodeRef{NodeId: 5})).GetObstacles()), "")
}

func TestInitWarnsOfALayoutThatCouldNotLoseARegion(t *testing.T) {
	for nodes, want := range map[string]string{
		"a a a a a":     "",
		"a a a b b":     "",
		"a a b b c":     "",
		"a a b c d":     "",
		"a b b b c":     crowdedWarning("b"),
		"a a a a a b c": crowdedWarning("a"),
	} {
		var founders []bootstrap.Node
		for i, region := range strings.Fields(nodes) {
			founders = append(founders, bootstrap.Node{ID: ranges.NodeID(i + 1), Region: region})
		}
		equal(t, nodes, InitWarning(founders), want)
	}
}

// BenchmarkMissingKeys is the costliest status: every range is listed to name one gap.
func BenchmarkMissingKeys(b *testing.B) {
	c := newCluster(b, 90, 120_000)
	c.lose(60_000)
	for b.Loop() {
		if got := must(c.Status(b.Context(), nil)).GetMissingCount(); got != 1 {
			b.Fatalf("%d spans are missing", got)
		}
	}
}
