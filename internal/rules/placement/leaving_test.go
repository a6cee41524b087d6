package placement

import (
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// retire makes every move that the range needs, and fails if one gives a region a majority.
func retire(t *testing.T, topology *Topology, desc *ranges.Descriptor, home []string, nodes func(ranges.NodeID) Standing) {
	t.Helper()
	for {
		move, needed := topology.Next(Range{Desc: desc, Preferred: home}, nodes)
		if !needed || move.Reason > Surplus {
			return
		}
		desc.Replicas = slices.DeleteFunc(desc.Replicas, func(r ranges.Replica) bool { return r.Node == move.Remove })
		desc.Replicas = append(desc.Replicas, ranges.Replica{Node: move.Add.ID, Region: move.Add.Region})
		if !desc.Majority(func(r ranges.Replica) bool { return r.Region != move.Add.Region }) {
			t.Fatalf("%+v gives %s a majority: %v", move, move.Add.Region, desc.Replicas)
		}
	}
}

func TestNodesThatLeaveTogetherGiveNoRegionAMajority(t *testing.T) {
	// Every choice of at most one node from each of three regions of three.
	for choice := range 4 * 4 * 4 {
		m := newModel(t, 30, 3, 3, 3)
		m.nodes = slices.DeleteFunc(m.nodes, func(n Node) bool {
			return int(n.Seat) == choice>>(2*slices.Index(regionNames, n.Region))&3
		})
		for i, desc := range m.descs {
			retire(t, m.topology(), desc, m.homes[i], func(ranges.NodeID) Standing { return Standing{} })
		}
		m.measure()
	}
}

func TestARestingNodeIsAwaitedRatherThanGiveARegionAMajority(t *testing.T) {
	// East has nodes 1 to 3, central 4 to 6 and west 7 to 9. Node 2 leaves, and 3 is dead.
	m := newModel(t, 0, 3, 3, 3)
	desc := &ranges.Descriptor{ID: 1}
	for _, id := range []ranges.NodeID{1, 2, 4, 5, 7} {
		desc.Replicas = append(desc.Replicas, ranges.Replica{Node: id, Region: m.nodes[id-1].Region})
	}
	m.nodes = slices.Delete(m.nodes, 1, 2)
	conditions := map[ranges.NodeID]Condition{3: Dead, 8: Resting, 9: Resting}
	standing := func(id ranges.NodeID) Standing { return Standing{Condition: conditions[id]} }
	retire(t, m.topology(), desc, []string{"east"}, standing)
	conditions[8] = Usable
	retire(t, m.topology(), desc, []string{"east"}, standing)
	if _, on := desc.On(8); !on {
		t.Errorf("once node 8 had rested, the range was on %v", desc.Replicas)
	}
}
