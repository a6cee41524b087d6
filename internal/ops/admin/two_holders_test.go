package admin

import (
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// newRivalry has one user range, whose ID is 2. Node 2 holds it under lease 1, and nodes 7 to 9 have no replica.
func newRivalry(t *testing.T) *cluster {
	c := newCluster(t, 9, 1)
	c.report(2, 2).Desc.NextReplica, c.report(2, 2).Lease.Sequence = 6, 1
	return c
}

// addRival has a node serve some keys, with a replica whose ID the first history has on another node.
func (c *cluster) addRival(node ranges.NodeID, id ranges.ID, generation uint64, span keys.Span) *stats.Report {
	desc := &ranges.Descriptor{ID: id, Span: span, Generation: generation, Replicas: []ranges.Replica{{ID: 1, Node: node}}, NextReplica: 6}
	c.stores[node].reports = append(c.stores[node].reports, stats.Report{Desc: desc, Serving: true})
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

func TestTwoHoldersAreNamed(t *testing.T) {
	t.Parallel()
	left, right := keys.Span{End: key(5)}, keys.Span{Start: key(5)}
	for name, tc := range map[string]struct {
		edit  func(*cluster)
		named []uint64
	}{
		"the rival is earlier":  {func(c *cluster) { c.addRival(7, 2, 1, keys.Span{}) }, []uint64{2}},
		"the rival is later":    {func(c *cluster) { c.addRival(7, 2, 3, keys.Span{}) }, []uint64{2}},
		"a tie":                 {func(c *cluster) { c.addRival(7, 2, 2, keys.Span{}) }, []uint64{2}},
		"the rival has split":   {func(c *cluster) { c.addRival(7, 2, 9, left); c.addRival(8, 3, 12, right) }, []uint64{2, 3}},
		"only its half is left": {func(c *cluster) { c.addRival(8, 3, 12, right) }, []uint64{2, 3}},
		"the rival has replaced every replica": {func(c *cluster) {
			desc := c.addRival(7, 2, 20, keys.Span{}).Desc
			desc.Replicas[0].ID, desc.NextReplica = 11, 12
		}, []uint64{2}},
		"the rival has no holder": {func(c *cluster) { c.addRival(7, 2, 9, keys.Span{}).Serving = false }, nil},
		"both have split, at different keys": {func(c *cluster) {
			c.report(2, 2).Desc.Span.End = key(5)
			c.addRival(1, 3, 2, right)
			c.addRival(7, 2, 2, keys.Span{End: key(3)})
			c.addRival(8, 4, 2, keys.Span{Start: key(3)})
		}, []uint64{2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRivalry(t)
			tc.edit(c)
			equal(t, "ranges with two holders", c.withTwoHolders(t), tc.named)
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
			c := newRivalry(t)
			edit(c)
			equal(t, "ranges with two holders", c.withTwoHolders(t), nil)
		})
	}
}
