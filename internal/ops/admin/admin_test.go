package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/testing/protocmp"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if diff := cmp.Diff(want, got, protocmp.Transform()); diff != "" {
		t.Errorf("%s (-want +got):\n%s", what, diff)
	}
}

func refused(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got error %v, want one with %q", err, want)
	}
}

func reasons(groups []*api.RangeGroup) string {
	var all []string
	for _, g := range groups {
		all = append(all, fmt.Sprintf("%d: %s", g.GetCount(), g.GetReason()))
	}
	return strings.Join(all, "; ")
}

func TestStatusCountsEachRangeOnce(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		edit func(*cluster)
		want *api.RangeCounts
	}{
		"healthy":               {func(*cluster) {}, &api.RangeCounts{Total: 9, Leased: 9, AtHome: 9}},
		"system ranges down":    {func(c *cluster) { c.systemDown = errors.New("down") }, &api.RangeCounts{Total: 9, Leased: 9, AtHome: 9}},
		"away":                  {func(c *cluster) { c.report(2, 2).Preferred = false }, &api.RangeCounts{Total: 9, Leased: 9, AtHome: 8}},
		"one node down":         {func(c *cluster) { c.stop(5) }, &api.RangeCounts{Total: 9, Leased: 8, AtHome: 8, UnderReplicated: 5}},
		"two neighbours down":   {func(c *cluster) { c.stop(5, 6) }, &api.RangeCounts{Total: 9, Leased: 7, AtHome: 7, UnderReplicated: 6, AtRisk: 4}},
		"three neighbours down": {func(c *cluster) { c.stop(4, 5, 6) }, &api.RangeCounts{Total: 9, Leased: 6, AtHome: 6, UnderReplicated: 7, AtRisk: 5}},
		"seen at both ends of a move": {func(c *cluster) {
			r := c.report(1, 6)
			r.Serving, r.Preferred = true, true
		}, &api.RangeCounts{Total: 9, Leased: 9, AtHome: 9}},
	} {
		c := newCluster(t, 9, 9)
		tc.edit(c)
		resp := must(c.Status(t.Context(), nil))
		equal(t, name, resp.GetUser(), tc.want)
		for _, n := range resp.GetNodes() {
			equal(t, name+": vitals are unknown", n.GetVitals() == nil, c.stores[ranges.NodeID(n.GetNode().GetId())].stopped)
		}
	}
}

func TestVitalsSayWhatAnOperatorMustActOn(t *testing.T) {
	const draining, stalled = "the node is draining", "the disk makes no progress"
	for name, tc := range map[string]struct {
		status stats.Status
		want   string
	}{
		"healthy":          {stats.Status{CaughtUp: true}, ""},
		"drained":          {stats.Status{CaughtUp: true, Draining: true, NotReady: draining}, ""},
		"full":             {stats.Status{CaughtUp: true, DiskFull: true}, "the disk is nearly full, so it takes only reads and deletes"},
		"full and stalled": {stats.Status{DiskFull: true, NotReady: stalled}, stalled},
	} {
		equal(t, name, vitals(tc.status, 0, 0).GetNotReady(), tc.want)
	}
}

func (c *cluster) list(t testing.TB, req *api.RangesRequest) (ids []uint64, unserved int) {
	for {
		page := must(c.Ranges(t.Context(), req))
		for _, v := range page.GetRanges() {
			ids = append(ids, v.GetRange().GetId())
			if !v.GetServing() {
				unserved++
			}
		}
		if req.Resume = page.GetResume(); len(req.Resume) == 0 {
			return ids, unserved
		}
	}
}

func TestPagesListEachRangeOnceAsItsHolderSeesIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 40)
	c.missSplits(4, 3)
	var want []uint64
	for id := uint64(12); id <= 41; id++ {
		want = append(want, id)
	}
	for _, limit := range []uint32{0, 1, 2, 7} {
		ids, unserved := c.list(t, &api.RangesRequest{Start: append(key(10), "/x"...), Limit: limit})
		equal(t, fmt.Sprint("pages of ", limit), ids, want)
		equal(t, "ranges that node 4 would have held", unserved, 4)
	}
}

func TestANodeThatKnowsOfNoNodesAnswers(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.view.Nodes = nil
	if status := must(c.Status(t.Context(), &api.StatusRequest{})); len(status.GetNodes()) > 0 {
		t.Errorf("status lists %v", status.GetNodes())
	}
	if ids, _ := c.list(t, &api.RangesRequest{}); len(ids) > 0 {
		t.Errorf("it lists the ranges %v", ids)
	}
}

func TestListingsAreFiltered(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 9)
	c.stop(5, 6)
	c.report(8, 8).Preferred = false
	c.missSplits(3, 2)
	for name, tc := range map[string]struct {
		req  *api.RangesRequest
		want []uint64
	}{
		"no lease":   {&api.RangesRequest{Filter: api.RangeFilter_RANGE_FILTER_NO_LEASE, Limit: 1}, []uint64{3, 5, 6}},
		"away":       {&api.RangesRequest{Filter: api.RangeFilter_RANGE_FILTER_AWAY}, []uint64{8}},
		"at risk":    {&api.RangesRequest{Filter: api.RangeFilter_RANGE_FILTER_AT_RISK}, []uint64{2, 3, 4, 5}},
		"held":       {&api.RangesRequest{HeldBy: 7}, []uint64{7}},
		"dead node":  {&api.RangesRequest{ReplicaOn: 6}, []uint64{2, 3, 4, 5, 6}},
		"system":     {&api.RangesRequest{Space: api.Space_SPACE_SYSTEM}, []uint64{1}},
		"none match": {&api.RangesRequest{HeldBy: 7, Filter: api.RangeFilter_RANGE_FILTER_AWAY}, nil},
		"not by a stale replica's span": {
			&api.RangesRequest{Start: key(2), Filter: api.RangeFilter_RANGE_FILTER_AWAY}, []uint64{8},
		},
	} {
		ids, _ := c.list(t, tc.req)
		equal(t, name, ids, tc.want)
	}
}

func TestExplainIgnoresAReplicaThatMissedASplit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 9)
	c.missSplits(3, 2)
	c.systemDown = errors.New("down")
	var nodes []uint32
	for _, v := range must(c.Explain(t.Context(), &api.RangeRef{Key: key(4)})).GetReplicas() {
		nodes = append(nodes, v.GetNodeId())
	}
	equal(t, "replicas, holder first", nodes, []uint32{6, 1, 7, 8, 9})
	_, err := c.Explain(t.Context(), &api.RangeRef{Id: 99})
	refused(t, err, "no such range")
}

func TestSafeToStop(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		edit func(*cluster)
		want string
	}{
		"healthy":    {func(*cluster) {}, ""},
		"one behind": {func(c *cluster) { c.report(2, 2).Followers[0].CaughtUp = false }, ""},
		"two behind": {func(c *cluster) {
			followers := c.report(2, 2).Followers
			followers[0].CaughtUp, followers[1].CaughtUp = false, false
		}, "1: no caught-up majority would be left"},
		"itself and one behind": {func(c *cluster) {
			followers := c.report(2, 2).Followers
			followers[0].CaughtUp, followers[2].CaughtUp = false, false
		}, ""},
		"a holder is silent":         {func(c *cluster) { c.stop(4) }, "1: no node that answered holds the lease"},
		"a stranger is silent":       {func(c *cluster) { c.stop(9) }, ""},
		"a whole range is not heard": {func(c *cluster) { c.stop(1, 2, 3, 4, 5, 6, 7, 8, 9) }, "0: the node did not answer, and ranges without a holder may depend on it"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 9, 9)
			tc.edit(c)
			resp := must(c.SafeToStop(t.Context(), &api.NodeRef{NodeId: 5}))
			equal(t, "obstacles", reasons(resp.GetObstacles()), tc.want)
			equal(t, "safe", resp.GetSafe(), tc.want == "")
		})
	}
}

func TestSafeToStopDoesNotWaitForLeadersToMissANode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 1) // Nodes 4 and 5 hold no lease.
	c.stores[4].stopped, c.stores[5].stopped = true, true
	resp := must(c.SafeToStop(t.Context(), &api.NodeRef{NodeId: 3}))
	equal(t, "obstacles", reasons(resp.GetObstacles()), "2: no caught-up majority would be left")
}

func TestALeaseThatIsBeingHandedOverHasNotLeft(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 9)
	r := c.report(2, 2)
	r.Serving, r.Reason = false, keeper.HandingOver
	c.stores[2].draining = true
	equal(t, "leases", reasons(must(c.Remaining(t.Context(), &api.NodeRef{NodeId: 2})).GetLeaseReasons()), "1: handing the lease over")
}

func TestADeadNodeIsDecommissionedOnlyWhenEveryHolderSaysSo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 2) // Nodes 1 to 7 have replicas, and node 7 only of range 3.
	c.stop(7)
	ref := &api.NodeRef{NodeId: 7}
	must(c.MarkNode(t.Context(), &api.MarkNodeRequest{NodeId: 7, Mark: api.NodeMark_NODE_MARK_DECOMMISSIONING}))
	check := func(when string, replicas uint64, unknown bool, why string, mark api.NodeMark) {
		t.Helper()
		left := must(c.Remaining(t.Context(), ref))
		equal(t, when, fmt.Sprint(left.GetReplicas(), left.GetUnknown(), reasons(left.GetReplicaReasons())), fmt.Sprint(replicas, unknown, why))
		equal(t, when, must(c.Status(t.Context(), nil)).GetNodes()[6].GetMark(), mark)
	}
	check("at first", 1, false, "1: "+notStarted, api.NodeMark_NODE_MARK_DECOMMISSIONING)

	held := c.report(3, 3)
	held.Desc = must(held.Desc.After(ranges.Step{Kind: ranges.AddLearner, Node: 8, Region: "central"}))
	check("with a silent learner", 1, false, "1: blocked: the new replica's node is silent", api.NodeMark_NODE_MARK_DECOMMISSIONING)

	held.Desc = must(must(held.Desc.After(ranges.Step{Kind: ranges.EnterJoint, Node: 8, Outgoing: 7})).After(ranges.Step{Kind: ranges.LeaveJoint}))
	check("once moved, whatever stale followers say", 0, false, "", api.NodeMark_NODE_MARK_DECOMMISSIONED)

	c.stop(3, 4, 5, 6)
	check("with no word of range 3 at all", 0, true, "", api.NodeMark_NODE_MARK_DECOMMISSIONING)
}

func TestADecommissionThatCouldNotFinishIsRefused(t *testing.T) {
	t.Parallel()
	decommission := func(c *cluster, node uint32) (*api.MarkNodeResponse, error) {
		return c.MarkNode(t.Context(), &api.MarkNodeRequest{NodeId: node, Mark: api.NodeMark_NODE_MARK_DECOMMISSIONING})
	}
	c := newCluster(t, 6, 1)
	c.stop(6)
	_, err := decommission(c, 2)
	refused(t, err, "needs 5 live nodes")
	equal(t, "marked", c.view.Nodes[1].Decommissioning, false)
	equal(t, "warning for the dead node", must(decommission(c, 6)).GetWarning(), "")

	c = newCluster(t, 7, 1)
	c.view.Rules.Table = must(placement.NewTable([]placement.Policy{{Prefix: []byte("w/"), Regions: []string{"west"}}}))
	must(decommission(c, 3))
	_, err = decommission(c, 6)
	refused(t, err, `no live node would be left in [west], where "w/" belongs`)
	c.view.Rules.Table = nil
	planned := must(c.MarkNode(t.Context(), &api.MarkNodeRequest{NodeId: 6, Mark: api.NodeMark_NODE_MARK_DECOMMISSIONING, DryRun: true}))
	refused(t, errors.New(planned.GetWarning()), "would not outlive")
	equal(t, "marked by a dry run", c.view.Nodes[5].Decommissioning, false)
	refused(t, errors.New(must(decommission(c, 6)).GetWarning()), "would not outlive")

	c.systemDown = errors.New("down")
	_, err = decommission(c, 1)
	refused(t, err, "needs the system ranges")
}

func TestPlacementProgress(t *testing.T) {
	t.Parallel()
	// Range 4 is on nodes 4 to 8: two in east, where it is held, and two in central.
	for name, tc := range map[string]struct {
		prefix  string
		regions []string
		want    string
	}{
		"in place":       {"", []string{"east", "central"}, ""},
		"lease away":     {"", []string{"central", "east"}, "1: the lease is away: " + string(keeper.AtHome)},
		"replicas away":  {"", []string{"east", "west"}, "1: " + notStarted},
		"inside a range": {"{000003a}", []string{"west"}, "1: waiting to split where the policy changes"},
	} {
		c := newCluster(t, 9, 9)
		policies := []placement.Policy{{Regions: tc.regions}}
		if tc.prefix != "" {
			policies = []placement.Policy{{Regions: []string{"east"}}, {Prefix: []byte(tc.prefix), Regions: tc.regions}}
		}
		c.view.Rules.Table = must(placement.NewTable(policies))
		resp := must(c.PlacementProgress(t.Context(), &api.PlacementProgressRequest{Prefix: key(2)}))
		equal(t, name, reasons(resp.GetWaiting()), tc.want)
		equal(t, name, resp.GetRanges()-resp.GetInPlace(), total(resp.GetWaiting()))
	}
}

func TestChangesGoToTheHolder(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 9)
	c.stores[4].outcomes = []error{replicas.ErrNotHolder, nil, replicas.ErrTargetUnready}
	equal(t, "after the lease moved", must(c.Split(t.Context(), &api.SplitRequest{Key: append(key(2)[:7], "~"...)})), &api.SplitResponse{RangeId: 1000})
	equal(t, "repeated", must(c.Split(t.Context(), &api.SplitRequest{Key: key(2)})), &api.SplitResponse{RangeId: 4, Existed: true})
	_, err := c.Split(t.Context(), &api.SplitRequest{Key: slices.Concat(key(2), []byte("/x"))})
	refused(t, err, `split at "{000002}"`)
	_, err = c.Transfer(t.Context(), &api.TransferRequest{Range: &api.RangeRef{Id: 4}, To: 5})
	refused(t, err, replicas.ErrTargetUnready.Error())
	_, err = c.Transfer(t.Context(), &api.TransferRequest{Range: &api.RangeRef{Id: 4}, To: 1})
	refused(t, err, "node 1 has no replica of range 4")
}

// The right half of a split has no lease until it has held an election.
func TestChangesWaitForALeaseAndForAnotherChange(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 9)
	c.stores[4].servesFrom, c.stores[4].outcomes = time.Now().Add(5*moveTime), []error{replicas.ErrBusy, nil}
	equal(t, "split", must(c.Split(t.Context(), &api.SplitRequest{Key: append(key(2)[:7], "~"...)})), &api.SplitResponse{RangeId: 1000})

	c.stores[5].servesFrom = time.Now().Add(time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), 5*moveTime)
	defer cancel()
	_, err := c.Transfer(ctx, &api.TransferRequest{Range: &api.RangeRef{Id: 5}, To: 6})
	refused(t, err, "range 5 has no holder that answers")
}

// BenchmarkFullSize runs all 90 nodes' shares of the work in this one process.
func BenchmarkFullSize(b *testing.B) {
	c := newCluster(b, 90, 120_000)
	b.Run("status", func(b *testing.B) {
		for b.Loop() {
			if got := must(c.Status(b.Context(), nil)).GetUser().GetLeased(); got != 120_000 {
				b.Fatalf("%d ranges have a lease", got)
			}
		}
	})
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			if ids, _ := c.list(b, &api.RangesRequest{}); len(ids) != 120_000 {
				b.Fatalf("listed %d ranges", len(ids))
			}
		}
	})
}
