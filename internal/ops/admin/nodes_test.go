package admin

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

func (c *cluster) decommission(t *testing.T, node uint32) error {
	_, err := c.MarkNode(t.Context(), &api.MarkNodeRequest{NodeId: node, Mark: api.NodeMark_NODE_MARK_DECOMMISSIONING})
	return err
}

// overtaken is a list of nodes with a change that only a refresh or a write brings to light.
type overtaken struct {
	*cluster
	onRefresh, onMark func()
}

func (o overtaken) RefreshNodes(ctx context.Context) error {
	if o.onRefresh != nil {
		o.onRefresh()
	}
	return o.cluster.RefreshNodes(ctx)
}

func (o overtaken) Mark(ctx context.Context, id ranges.NodeID, edit func(*membership.Marks)) (membership.Node, error) {
	o.onMark()
	return o.cluster.Mark(ctx, id, edit)
}

func TestAnOldIDIsNotSafeToStop(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 1) // Nodes 7 to 9 have no replicas.
	c.stop(7, 8)
	equal(t, "dead", must(c.SafeToStop(t.Context(), &api.NodeRef{NodeId: 7})).GetSafe(), true)
	c.cfg.Members = overtaken{cluster: c, onRefresh: func() { c.view.Nodes[6].ReplacedBy, c.view.Nodes[7].ReplacedBy = 8, 9 }}
	resp := must(c.SafeToStop(t.Context(), &api.NodeRef{NodeId: 7}))
	equal(t, "replaced twice", reasons(resp.GetObstacles()), "0: node 7 lost its disk, and came back as node 9: name that one")

	equal(t, "successor", must(c.Remaining(t.Context(), &api.NodeRef{NodeId: 7})).GetSuccessor(), 9)
	c.view.Nodes[8].Decommissioning = true
	equal(t, "a successor that leaves too", must(c.Remaining(t.Context(), &api.NodeRef{NodeId: 7})).GetSuccessor(), 0)
}

func TestTheOnlyBridgeIsNotSafeToStop(t *testing.T) {
	t.Parallel()
	// The system range is on nodes 1 to 5, and the user range on 2 to 6. Node 5 is down.
	for name, tc := range map[string]struct {
		unheardBy3 []ranges.NodeID
		want       string
	}{
		"every link is up":      {nil, ""},
		"node 4 is a bridge":    {[]ranges.NodeID{1, 6}, ""},
		"node 3 hears only one": {[]ranges.NodeID{1, 4, 6}, "2: no caught-up majority would be left"},
	} {
		c := newCluster(t, 6, 1)
		c.stop(5)
		for _, peer := range tc.unheardBy3 {
			c.stores[3].ailing.Peers = append(c.stores[3].ailing.Peers, stats.PeerStatus{Node: peer})
		}
		equal(t, name, reasons(must(c.SafeToStop(t.Context(), &api.NodeRef{NodeId: 2})).GetObstacles()), tc.want)
	}
}

func TestADecommissionDoesNotCountOnAStalledNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6, 1)
	c.stores[6].ailing = stats.Status{Unable: true, NotReady: "the disk makes no progress"}
	refused(t, c.decommission(t, 2), "needs 5 live nodes")
	equal(t, "the stalled node itself", c.decommission(t, 6), nil)
}

func TestADecommissionDoesNotCountOnANodeThatAnotherTakes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6, 1)
	c.cfg.Members = overtaken{cluster: c, onMark: func() { c.view.Nodes[5].Decommissioning = true }}
	refused(t, c.decommission(t, 2), "needs 5 live nodes")
	equal(t, "marked", c.view.Nodes[1].Decommissioning, false)
}

func TestADecommissionNamesTheDrainThatItWaitsFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6, 1) // Only the user range is on node 6, and only node 1 can take it.
	c.view.Rules.Table = must(placement.NewTable([]placement.Policy{{Regions: regions}}))
	equal(t, "decommission", c.decommission(t, 6), nil)
	why := func() string {
		return reasons(must(c.Remaining(t.Context(), &api.NodeRef{NodeId: 6})).GetReplicaReasons())
	}
	c.view.Nodes[2].Draining = true
	equal(t, "beside a drain that is not in the way", why(), "1: "+notStarted)
	c.view.Nodes[0].Draining = true
	equal(t, "beside one that is", why(), "1: blocked: node 1 is drained, and takes no replica until 'leasekeeper node undrain 1'")
}

func TestWhatRemainsIsJudgedByTheStoredMark(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 1)
	c.view.Nodes[8].Decommissioning = true
	c.systemDown = errors.New("down")
	equal(t, "unknown while the list is out of reach", must(c.Remaining(t.Context(), &api.NodeRef{NodeId: 9})).GetUnknown(), true)
	c.systemDown = nil
	c.cfg.Members = overtaken{cluster: c, onRefresh: func() { c.view.Nodes[8].Decommissioning = false }}
	equal(t, "once called off", must(c.Remaining(t.Context(), &api.NodeRef{NodeId: 9})).GetMark(), api.NodeMark_NODE_MARK_NONE)
}

func TestADirectoryIsNeededForAllThatItKeeps(t *testing.T) {
	t.Parallel()
	// The system range is on nodes 1 to 5, and the user range on 2 to 6. Node 9 is leaving.
	succeed := func(c *cluster, old, next ranges.NodeID) { c.view.Nodes[old-1].ReplacedBy = next }
	for name, tc := range map[string]struct {
		edit  func(*cluster)
		about uint32
		want  string
	}{
		"it has only ever been itself": {func(*cluster) {}, 9, "0 replicas, unknown false, 0 conflicts, done true, safe true"},
		"no range names its old ID":    {func(c *cluster) { succeed(c, 7, 9) }, 9, "0 replicas, unknown false, 0 conflicts, done true, safe true"},
		"a range names its old ID":     {func(c *cluster) { succeed(c, 6, 9) }, 9, "1 replicas, unknown false, 0 conflicts, done false, safe true"},
		"or the one before":            {func(c *cluster) { succeed(c, 6, 7); succeed(c, 7, 9) }, 9, "1 replicas, unknown false, 0 conflicts, done false, safe true"},
		"it is named by an old ID":     {func(c *cluster) { succeed(c, 6, 9); succeed(c, 7, 9) }, 7, "1 replicas, unknown false, 0 conflicts, done false, safe true"},
		"that range has no holder":     {func(c *cluster) { succeed(c, 2, 9) }, 9, "1 replicas, unknown true, 0 conflicts, done false, safe false"},
		"nobody else knows of the range": {func(c *cluster) {
			succeed(c, 6, 9)
			for id := ranges.NodeID(2); id <= 5; id++ {
				c.stores[id].reports = c.stores[id].reports[:1]
			}
		}, 9, "0 replicas, unknown true, 0 conflicts, done false, safe false"},
		"its old files are not examined": {func(c *cluster) { c.stores[9].ailing.Unexamined = true }, 9, "0 replicas, unknown true, 0 conflicts, done false, safe true"},
		"nor are they, and it stays": {func(c *cluster) {
			succeed(c, 7, 9)
			c.view.Nodes[8].Decommissioning, c.stores[9].ailing.Unexamined = false, true
		}, 7, "0 replicas, unknown true, 0 conflicts, done false, safe true"},
		"it keeps conflicts": {func(c *cluster) { c.stores[9].ailing.Conflicts = 2 }, 9, "0 replicas, unknown false, 2 conflicts, done false, safe true"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 9, 1)
			c.view.Nodes[8].Decommissioning = true
			tc.edit(c)
			left, nodes := must(c.Remaining(t.Context(), &api.NodeRef{NodeId: tc.about})), must(c.Status(t.Context(), nil)).GetNodes()
			done := nodes[len(nodes)-1].GetMark() == api.NodeMark_NODE_MARK_DECOMMISSIONED
			safe := must(c.SafeToStop(t.Context(), &api.NodeRef{NodeId: 9})).GetSafe()
			got := fmt.Sprintf("%d replicas, unknown %v, %d conflicts, done %v, safe %v", left.GetReplicas(), left.GetUnknown(), left.GetConflicts(), done, safe)
			equal(t, "node 9", got, tc.want)
		})
	}
}

func TestALostNodeCannotBeRecommissioned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 1)
	c.view.Nodes[8].Marks = membership.Marks{Decommissioning: true, Lost: true}
	_, err := c.MarkNode(t.Context(), &api.MarkNodeRequest{NodeId: 9, Mark: api.NodeMark_NODE_MARK_DECOMMISSIONING, Undo: true})
	refused(t, err, "given up by a recovery")
}

// handingOver is a store whose leases are on the move at the first look.
type handingOver struct {
	*fakeStore
	looked bool
}

func (s *handingOver) Reports(done func([]stats.Report)) {
	s.fakeStore.Reports(func(reports []stats.Report) {
		for i := range reports {
			reports[i].Serving = reports[i].Serving && s.looked
		}
		s.looked = true
		done(reports)
	})
}

func TestStatusLooksAgainDespiteANodeThatWasSwitchedOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 1)
	c.view.Nodes[8].Decommissioning = true
	c.stop(9)
	c.cfg.Local = NewLocal(1, &handingOver{fakeStore: c.stores[1]}, c.View)
	equal(t, "leased", must(c.Status(t.Context(), nil)).GetSystem().GetLeased(), 1)
}

func TestATransferMustNameItsRange(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 1)
	c.stores[2].outcomes = []error{nil}
	_, err := c.Transfer(t.Context(), &api.TransferRequest{To: 3})
	refused(t, err, "name the range")
}

func TestASplitWaitsForOneThatOvertookIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 1)
	c.stores[2].outcomes = []error{ranges.ErrBadChange, nil}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := c.Split(ctx, &api.SplitRequest{Key: key(5)})
	equal(t, "error", err, nil)
}
