package admin

import (
	"fmt"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func (s *fakeStore) Outbid(id ranges.ID, rival *ranges.Descriptor, done func(*ranges.Descriptor, error)) {
	winner := *s.reports[slices.IndexFunc(s.reports, func(r store.Report) bool { return r.Desc.ID == id })].Desc
	winner.Generation = max(winner.Generation, rival.Generation) + 1
	done(&winner, nil)
}

func (s *fakeStore) Supersede(winner *ranges.Descriptor) {
	s.reports = slices.DeleteFunc(s.reports, func(r store.Report) bool {
		return winner.CanReplace(r.Desc) && winner.Generation > r.Desc.Generation
	})
}

// newRivalry has one user range, whose ID is 2. Node 2 holds it under lease 1, and nodes 7 to 9 have no replica.
func newRivalry(t *testing.T) *cluster {
	c := newCluster(t, 9, 1)
	c.report(2, 2).Desc.NextReplica, c.report(2, 2).Lease.Sequence = 6, 1
	return c
}

// addRival has a node serve some keys, with a replica whose ID the first history has on another node.
func (c *cluster) addRival(node ranges.NodeID, id ranges.ID, generation uint64, span keys.Span) *store.Report {
	desc := &ranges.Descriptor{ID: id, Span: span, Generation: generation, Replicas: []ranges.Replica{{ID: 1, Node: node}}, NextReplica: 6}
	c.stores[node].reports = append(c.stores[node].reports, store.Report{Desc: desc, Serving: true})
	r := c.report(node, id)
	r.Lease.Sequence = 1
	return r
}

func (c *cluster) withTwoHolders(t *testing.T) (ids []uint64) {
	for _, finding := range must(c.Status(t.Context(), nil)).GetFindings() {
		if finding.GetReason() == twoHolders {
			ids = finding.GetExamples()
		}
	}
	slices.Sort(ids)
	return ids
}

// usersNodes returns those that have a replica of any user range.
func (c *cluster) usersNodes() (nodes []ranges.NodeID) {
	for _, node := range c.view.Nodes {
		if slices.ContainsFunc(c.stores[node.ID].reports, func(r store.Report) bool { return !r.Desc.System() }) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

func TestTwoHoldersAreNamedAndThenReconciled(t *testing.T) {
	t.Parallel()
	first, left, right := []ranges.NodeID{2, 3, 4, 5, 6}, keys.Span{End: key(5)}, keys.Span{Start: key(5)}
	for name, tc := range map[string]struct {
		edit  func(*cluster)
		named []uint64
		left  []ranges.NodeID
	}{
		"the rival is earlier":  {func(c *cluster) { c.addRival(7, 2, 1, keys.Span{}) }, []uint64{2}, first},
		"the rival is later":    {func(c *cluster) { c.addRival(7, 2, 3, keys.Span{}) }, []uint64{2}, []ranges.NodeID{7}},
		"a tie":                 {func(c *cluster) { c.addRival(7, 2, 2, keys.Span{}) }, []uint64{2}, []ranges.NodeID{7}},
		"the rival has split":   {func(c *cluster) { c.addRival(7, 2, 9, left); c.addRival(8, 3, 12, right) }, []uint64{2, 3}, first},
		"only its half is left": {func(c *cluster) { c.addRival(8, 3, 12, right) }, []uint64{2, 3}, first},
		"the rival has replaced every replica": {func(c *cluster) {
			desc := c.addRival(7, 2, 20, keys.Span{}).Desc
			desc.Replicas[0].ID, desc.NextReplica = 11, 12
		}, []uint64{2}, []ranges.NodeID{7}},
		"a later rival has no holder, and is in the way": {func(c *cluster) {
			c.addRival(7, 2, 9, keys.Span{}).Serving = false
			c.report(2, 2).Followers[0].NeedsSnapshot = true
		}, nil, first},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRivalry(t)
			tc.edit(c)
			equal(t, "ranges with two holders", c.withTwoHolders(t), tc.named)
			equal(t, "winners", len(must(c.Reconcile(t.Context()))), 1)
			equal(t, "nodes with replicas", c.usersNodes(), tc.left)
			equal(t, "ranges that still have two", c.withTwoHolders(t), nil)
		})
	}
}

func TestAHalfThatHasReplacedEveryReplicaOfAServedRangeIsNamed(t *testing.T) {
	t.Parallel()
	c := newRivalry(t)
	half := c.addRival(7, 3, 20, keys.Span{Start: key(5)}).Desc
	half.Replicas[0].ID, half.NextReplica = 11, 12
	equal(t, "ranges with two holders", c.withTwoHolders(t), []uint64{2, 3})
}

func TestOneHistoryIsNotTakenForTwo(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*cluster){
		"the lease moves between two answers": func(c *cluster) {
			next := c.report(3, 2)
			next.Serving, next.Lease.Sequence = true, 2
			c.stores[2].afterPage = func() { c.report(2, 2).Serving = false }
		},
		"a holder has yet to hear of its split": func(c *cluster) {
			half := c.addRival(3, 3, 3, keys.Span{Start: key(5)})
			half.Desc.Replicas = c.report(2, 2).Desc.Replicas
		},
		"a replica has missed the removal of all its peers": func(c *cluster) {
			old := c.addRival(7, 2, 1, keys.Span{})
			old.Serving, old.Desc.NextReplica = false, 2
			c.report(2, 2).Desc.Replicas[0].ID, c.report(2, 2).Desc.NextReplica = 6, 7
			c.report(2, 2).Followers[0].NeedsSnapshot = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, other := newRivalry(t), newRivalry(t)
			edit(c)
			edit(other)
			equal(t, "ranges with two holders", c.withTwoHolders(t), nil)
			equal(t, "winners", len(must(other.Reconcile(t.Context()))), 0)
		})
	}
}

func TestHistoriesThatSplitAtDifferentKeysAreReconciled(t *testing.T) {
	t.Parallel()
	c := newRivalry(t)
	c.report(2, 2).Desc.Span.End = key(5)
	c.addRival(1, 3, 2, keys.Span{Start: key(5)})
	c.addRival(7, 2, 2, keys.Span{End: key(3)})
	c.addRival(8, 4, 2, keys.Span{Start: key(3)})
	for range 3 {
		must(c.Reconcile(t.Context()))
	}
	var err error
	if ids := c.withTwoHolders(t); len(ids) > 0 {
		err = fmt.Errorf("ranges %v still have two holders", ids)
	}
	known.Failure(t, "histories-that-moved-apart", err)
}
