package main

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/api"
)

// rangeOn has a voter on each node. A node's ID is its number in the lab.
func rangeOn(id uint64, start string, nodes ...labNode) *api.ReplicaView {
	r := &api.Range{Id: id, Start: []byte(start)}
	for _, n := range nodes {
		r.Replicas = append(r.Replicas, &api.Replica{NodeId: uint32(n), Region: n.region()})
	}
	return &api.ReplicaView{Range: r}
}

func TestEachFlawInALayoutBreaksItsPromise(t *testing.T) {
	east := func(nodes ...labNode) layout { return layout{rangeOn(1, "east/", nodes...)} }
	placed := east(1, 4, 2, 5, 3)
	for name, c := range map[string]struct {
		check  func(*promise)
		broken int
	}{
		"placed":                  {placed.checkSpread, 0},
		"one at home":             {east(1, 2, 5, 3, 6).checkSpread, 1},
		"two in the far region":   {east(1, 4, 2, 3, 6).checkSpread, 1},
		"three at home":           {east(1, 4, 7, 2, 5).checkSpread, 1},
		"four voters":             {east(1, 4, 2, 5).checkSpread, 1},
		"no policy":               {layout{rangeOn(1, "shop/", 1, 2, 5, 3, 6)}.checkSpread, 0},
		"no policy, two regions":  {layout{rangeOn(1, "shop/", 1, 4, 7, 2, 5)}.checkSpread, 1},
		"no ranges listed":        {layout{}.checkSpread, 1},
		"the node has gone":       {func(p *promise) { placed.checkWithout(p, 7) }, 0},
		"the node is still there": {func(p *promise) { placed.checkWithout(p, 4) }, 1},
		"gone from no listing":    {func(p *promise) { layout{}.checkWithout(p, 4) }, 1},
		"the node is kept":        {func(p *promise) { placed.checkKeeps(p, placed, 4) }, 0},
		"rebuilt too soon":        {func(p *promise) { east(1, 7, 2, 5, 3).checkKeeps(p, placed, 4) }, 1},
		"split between groups":    {layout{rangeOn(1, "a/"), rangeOn(2, "a/{4}")}.checkSplit, 0},
		"split inside a group":    {layout{rangeOn(1, "a/"), rangeOn(2, "a/{4}/e")}.checkSplit, 1},
		"not split":               {layout{rangeOn(1, "a/")}.checkSplit, 1},
	} {
		p := &promise{}
		if c.check(p); p.broken != c.broken {
			t.Errorf("%s: broken %d times", name, p.broken)
		}
	}
}

func TestANewNodeMustTakeItsShare(t *testing.T) {
	for s, fair := range map[share]bool{{34, 40, true}: true, {33, 40, true}: false, {40, 40, false}: false, {0, 0, true}: false} {
		if s.isFair() != fair {
			t.Errorf("%v: fair is %v", s, !fair)
		}
	}
}

func TestLeavingFourNodesIsFound(t *testing.T) {
	p := newPromises()
	p.checkFiveStay(1, "refused")
	wantBroken(t, p)
	p.checkFiveStay(0, "")
	wantBroken(t, p, p.retired)
}

func TestALeaseIsNotHomeOnItsHoldersWordAlone(t *testing.T) {
	for holder, want := range map[labNode]float64{4: 1, 2: 0} {
		w := newWatcher(newPromises())
		w.record(holder, []polled{{lease: lease{1, 1}, Preferred: true, Start: "east/{1}"}}, 0, 0)
		if _, share := w.census(-1); share != want {
			t.Errorf("held by n%d: %v at home", holder, share)
		}
	}
}

func TestTooManyRightsAndTooFewAreFound(t *testing.T) {
	for admits, broken := range map[rank]int{nobody: 2, asClient: 1, asAdmin: 0, asNode: 1} {
		p := &promise{}
		checkRoles(p, []caller{{rank: nobody}, {rank: asClient}, {rank: asAdmin}}, []deed{{"Status", asAdmin, func(c caller) error {
			if c.rank < admits {
				return errors.New("denied")
			}
			return nil
		}}})
		if p.broken != broken {
			t.Errorf("a node that admits rank %d: broken %d times", admits, p.broken)
		}
	}
}
