//go:build faults

package faults

import (
	"context"
	"maps"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
)

// A crash orphans the system ranges among a node's worth of user ranges, while no core is idle. Polling
// cannot tell their order from their distances, so package store tests that, on virtual time.
//
//lanes:machine
func TestSystemRangesMeetTheirLimitInAStorm(t *testing.T) {
	c := newCluster(t)
	before := c.settle(t)
	victim := before.Busiest(c.IDs())
	defer must(drill.HogCPU(c.ctx))(t)()
	failure := must(drill.Fail(c.ctx, c.Lab, before, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{victim}}, victim))(t)
	t.Logf("%d system and %d user leases were regained in %v and %v",
		failure.Orphaned.System, failure.Orphaned.User, round(failure.Recovery.System), round(failure.Recovery.User))
	check(t, failure.Err())
	if failure.Orphaned.System == 0 {
		t.Error("no system range had to fail over")
	}
}

func TestUserRangesFailOverWithNoSystemRange(t *testing.T) {
	// With nine nodes, no range could lose one more after the system ranges' majorities.
	c := newClusterOf(t, 18, 180)
	system, user := c.replicas(t, api.Space_SPACE_SYSTEM), c.replicas(t, api.Space_SPACE_USER)
	var dead []lab.NodeID
	alive := func(r placed) []lab.NodeID {
		return slices.DeleteFunc(slices.Clone(r.nodes), func(id lab.NodeID) bool { return slices.Contains(dead, id) })
	}
	for _, id := range slices.Sorted(maps.Keys(system)) {
		dead = append(dead, alive(system[id])[min(2, len(alive(system[id]))):]...)
	}
	// fail kills nodes, and holds every user range that keeps a majority to the limit.
	fail := func(victims ...lab.NodeID) {
		before := must(c.Census(c.ctx))(t)
		for node, leases := range before {
			before[node] = slices.DeleteFunc(leases, func(l lab.Lease) bool { return l.System || len(alive(user[l.Range])) < 3 })
		}
		failure := must(drill.Fail(c.ctx, c.Lab, before, lab.Fault{Kind: lab.Kill, Nodes: victims}, victims...))(t)
		t.Logf("with %v dead, %d of %d user leases were regained in %v", dead, failure.Orphaned.User, before.Counts().User, round(failure.Recovery.User))
		check(t, failure.Err())
		if failure.Orphaned.User == 0 {
			t.Fatal("no range had to fail over")
		}
	}
	fail(dead...)

	// Every lease that is left has then been renewed with no system range.
	c.hold(t, drill.UserLimit)
	census := must(c.Census(c.ctx))(t)
	if n := census.Counts().System; n > 0 {
		t.Fatalf("%d system ranges are still served", n)
	}
	expendable := func(id lab.NodeID) (n int) {
		for _, l := range census[id] {
			if len(alive(user[l.Range])) > 3 {
				n++
			}
		}
		return n
	}
	next := slices.MaxFunc(c.IDs(dead...), func(a, b lab.NodeID) int { return expendable(a) - expendable(b) })
	dead = append(dead, next)
	fail(next)

	// A client that has never seen the directory still finds each of them.
	ctx, cancel := context.WithTimeout(c.ctx, settleTimeout)
	defer cancel()
	kv := must(client.Dial(ctx, c.Addrs(), client.Options{}))(t)
	defer kv.Close()
	for id, r := range user {
		if len(alive(r)) < 3 {
			continue
		}
		key := r.start + "/probe"
		check(t, kv.Put(ctx, key, []byte("written")))
		if got := must(kv.Get(ctx, key))(t); got == nil || string(got.Value) != "written" {
			t.Errorf("range %d has %v for %q", id, got, key)
		}
	}
}

// placed is where a range starts, and which of the lab's nodes have its replicas.
type placed struct {
	start string
	nodes []lab.NodeID
}

func (c cluster) replicas(t *testing.T, space api.Space) map[ranges.ID]placed {
	conn := must(rpc.Dial(c.Nodes[0].Addr, nil))(t)
	defer conn.Close()
	operator := &living{cluster: c, admin: api.NewAdminClient(conn)}
	inLab := map[uint32]lab.NodeID{}
	for _, n := range c.Nodes {
		inLab[operator.nodeID(t, n)] = n.ID
	}
	all := map[ranges.ID]placed{}
	for _, view := range operator.ranges(t, space, "", "") {
		r := placed{start: string(view.Range.Start)}
		for _, replica := range view.Range.Replicas {
			r.nodes = append(r.nodes, inLab[replica.NodeId])
		}
		all[ranges.ID(view.Range.Id)] = r
	}
	return all
}
