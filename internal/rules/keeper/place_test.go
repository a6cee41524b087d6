package keeper

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

func move(from, to *health.Work, load int) {
	from.Leases, from.Load = from.Leases-1, from.Load-load
	to.Leases, to.Load = to.Leases+1, to.Load+load
}

// worthMoving leaves out the limit of a fair share, which only forbids moves.
func worthMoving(from, to health.Work, load int) bool {
	return relieves(from, to, load) || evensOut(Node{Work: from}, Node{Work: to, FairShare: math.Inf(1)}, load)
}

func workOf(leases, load, capacity int) health.Work {
	return health.Work{Leases: leases, Load: load, Forecast: health.Forecast{Capacity: capacity}}
}

func TestMoveNeverMakesTheCaseForItsReversal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		work := func(label string) health.Work {
			return workOf(rapid.IntRange(1, 2000).Draw(t, label+" leases"), rapid.IntRange(0, 50_000).Draw(t, label+" load"), rapid.IntRange(2500, 100_000).Draw(t, label+" capacity"))
		}
		a, b := work("a"), work("b")
		for load := range a.Load + 1 {
			if from, to := a, b; worthMoving(from, to, load) {
				move(&from, &to, load)
				if worthMoving(to, from, load) {
					t.Fatalf("a range with load %d moves, and then back from %+v to %+v", load, to, from)
				}
			}
		}
	})
}

func TestHotHolderShedsItsBusierRangesAndTakesNoneBack(t *testing.T) {
	hot, other := workOf(1000, 28_000, 30_000), workOf(1000, 3000, 30_000)
	for range 100 {
		if !worthMoving(hot, other, 28) {
			t.Fatalf("a range stays on %+v", hot)
		}
		move(&hot, &other, 28)
	}
	if worthMoving(hot, other, 25_000) || worthMoving(hot, other, 1) || worthMoving(other, hot, 28) || worthMoving(other, hot, 0) {
		t.Errorf("the nodes have not settled at %+v and %+v", hot, other)
	}
}

// Moves for count and moves for load could also undo each other through different ranges.
func TestBalancingComesToRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type held struct{ node, load int }
		var leases []held
		nodes := make([]health.Work, rapid.IntRange(2, 4).Draw(t, "nodes"))
		for i := range nodes {
			nodes[i].Capacity = rapid.IntRange(2500, 1_000_000).Draw(t, "capacity")
		}
		for range rapid.IntRange(1, 8).Draw(t, "kinds of range") {
			h := held{rapid.IntRange(0, len(nodes)-1).Draw(t, "node"), rapid.IntRange(0, 5000).Draw(t, "load")}
			for range rapid.IntRange(1, 200).Draw(t, "ranges") {
				leases = append(leases, h)
				nodes[h.node].Leases++
				nodes[h.node].Load += h.load
			}
		}
		for moves, before := 0, -1; moves != before; {
			before = moves
			for i := range leases {
				for to := range nodes {
					if h := &leases[i]; worthMoving(nodes[h.node], nodes[to], h.load) {
						move(&nodes[h.node], &nodes[to], h.load)
						h.node, moves = to, moves+1
						break
					}
				}
			}
			if moves > 2*len(nodes)*len(leases) {
				t.Fatalf("%d leases have made %d moves, and the nodes have %+v", len(leases), moves, nodes)
			}
		}
	})
}

func TestAfterARegionsReturnEachLeaseMovesOnce(t *testing.T) {
	first, second := 1, 2
	if s := newScene(3, 3); CompareByPolicy(s.Desc.ID, s.Preferred, s.Desc.Replicas[0], s.Desc.Replicas[1]) > 0 {
		first, second = 2, 1
	}
	regrouping := func(change func(*scene)) func(*scene) {
		return func(s *scene) {
			s.load(0)
			s.nodes[s.Self.Node].Regrouping = true
			change(s)
		}
	}
	checkDecisions(t, 3, 3, []decisionCase{
		{"it goes to the first by policy, though the other has fewer", regrouping(func(s *scene) { s.nodes[second].Work.Leases = 0 }), Move, GoingHome, ranges.NodeID(first)},
		{"it waits for that one to catch up", regrouping(func(s *scene) { s.lagging = []ranges.ReplicaID{ranges.ReplicaID(first)} }), Wait, TargetLagging, 0},
		{"but not for one that is silent", regrouping(func(s *scene) { s.quiet(time.Hour, first) }), Move, GoingHome, ranges.NodeID(second)},
		{"it is not evened out meanwhile", regrouping(func(s *scene) { s.lagging, s.nodes[4].Work.Leases = []ranges.ReplicaID{1, 2}, 0 }), Wait, TargetLagging, 0},
	})
	checkDecisions(t, 1, 1, []decisionCase{
		{"nor is a lease at home", regrouping(func(s *scene) { s.nodes[2].Work.Leases = 0 }), Wait, AtHome, 0},
		{"but a busy node still gets relief", regrouping(func(s *scene) { s.load(500, 8000, 1000) }), Move, Balancing, 2},
	})
}
