package placement

import (
	"maps"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

var testLimits = Weight{Bytes: 64, Load: 2500}

// weighted is a model whose ranges have weights. The first replica of each holds its lease.
type weighted struct {
	*model
	weights map[ranges.ID]Weight
}

// split gives the first range count neighbours on the same nodes, each of the given weight.
func (m weighted) split(count int, each Weight) {
	for i := range count {
		desc := &ranges.Descriptor{ID: ranges.ID(len(m.descs) + 1), Replicas: slices.Clone(m.descs[0].Replicas)}
		desc.Replicas[0], desc.Replicas[i%2] = desc.Replicas[i%2], desc.Replicas[0]
		m.descs, m.homes, m.weights[desc.ID] = append(m.descs, desc), append(m.homes, m.homes[0]), each
	}
}

// settle makes every move, and returns how many there were, and the most that a node then has.
func (m weighted) settle() (moves int, most Weight) {
	topology, nodes := m.topology(), map[ranges.NodeID]Standing{}
	count := func(desc *ranges.Descriptor, times int) {
		for i, r := range desc.Replicas {
			node, w := nodes[r.Node], m.weights[desc.ID]
			node.Replicas, node.Bytes, node.Room = node.Replicas+times, node.Bytes+int64(times)*w.Bytes, 40*testLimits.Bytes
			if i == 0 {
				node.Load += times * w.Load
			}
			nodes[r.Node] = node
		}
	}
	for _, desc := range m.descs {
		count(desc, 1)
	}
	for pass, before := 0, -1; moves > before; pass++ {
		if before = moves; pass == 200 {
			m.t.Fatal("replicas are still moving after 200 passes")
		}
		for i, desc := range m.descs {
			w := m.weights[desc.ID]
			// The keeper moves a lease within its region long before a replica may move.
			if j := slices.IndexFunc(desc.Replicas, func(r ranges.Replica) bool {
				return r.Region == desc.Replicas[0].Region && w.Load > 0 && Cools(nodes[desc.Replicas[0].Node].Load, nodes[r.Node].Load, w.Load, testLimits)
			}); j > 0 {
				count(desc, -1)
				desc.Replicas[0], desc.Replicas[j] = desc.Replicas[j], desc.Replicas[0]
				count(desc, 1)
			}
			r := Range{Desc: desc, Preferred: m.homes[i], Bytes: w.Bytes, Load: w.Load, Holder: desc.Replicas[0].Node, Limits: testLimits, ForLoad: true, ForBytes: true}
			if move, ok := topology.Next(r, func(id ranges.NodeID) Standing { return nodes[id] }); ok {
				count(desc, -1)
				desc.Replicas[slices.IndexFunc(desc.Replicas, func(r ranges.Replica) bool { return r.Node == move.Remove })].Node = move.Add.ID
				count(desc, 1)
				moves++
			}
		}
	}
	for id, node := range nodes {
		m.replicas[id], most = node.Replicas, Weight{max(most.Bytes, node.Bytes), max(most.Load, node.Load)}
	}
	return moves, most
}

func TestASpanThatGrowsSpreadsAndComesToRest(t *testing.T) {
	t.Parallel()
	m := weighted{newModel(t, 3000, 30, 30, 30), map[ranges.ID]Weight{}}
	const count, size = 400, 48
	m.split(count, Weight{Bytes: size})
	moves, most := m.settle()
	peers := m.measure().mostPeers
	t.Logf("%d moves leave at most %d of %d ranges on a node, and %d peers", moves, most.Bytes/size, count, peers)
	if most.Bytes > count*size/4 || peers > 16 {
		t.Error("the span has not spread, or has not kept to its windows")
	}
}

func TestABusySpanSpreadsAndIsDrawnBackOnceItCools(t *testing.T) {
	t.Parallel()
	m := weighted{newModel(t, 3000, 30, 30, 30), map[ranges.ID]Weight{}}
	const count, load = 40, 1500
	m.split(count, Weight{Load: load})
	moves, most := m.settle()
	peers := m.measure().mostPeers
	t.Logf("%d moves leave at most %d of %d requests a second on a node, and %d peers", moves, most.Load, count*load, peers)
	if Overheated(most.Load-load, testLimits) || peers > maxPeers+Replicas {
		t.Error("the span has not spread, or has too many peers")
	}
	maps.DeleteFunc(m.weights, func(ranges.ID, Weight) bool { return true })
	if m.settle(); m.measure().mostPeers > 16 {
		t.Errorf("once it has cooled, a node has %d peers", m.measure().mostPeers)
	}
}
