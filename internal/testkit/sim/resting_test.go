package sim

import "testing"

var twoNodesWithOneLink = [][2]int{{1, 2}, {1, 3}, {1, 5}, {3, 4}, {3, 5}}

// In each of these, a holder reaches a replica that should have the lease, and that replica reaches no majority.
func TestLeasesComeToRestWhileLinksStayCut(t *testing.T) {
	t.Parallel()
	for name, cuts := range map[string][][2]int{
		"two nodes with one link each": twoNodesWithOneLink,
		"six links of ten":             {{1, 2}, {1, 5}, {2, 4}, {2, 5}, {3, 4}, {3, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if said := changesUnderCuts(t, "cluster machines=5", cuts); said != "no lease has changed" {
				t.Errorf("40 s after the cuts, %s", said)
			}
		})
	}
}

// changesUnderCuts says whether leases still change 40 s after the cuts. They must go home once those have healed.
func changesUnderCuts(t *testing.T, cluster string, cuts [][2]int) string {
	s := &script{world: newWorld(*firstSeed), names: make(map[string]*machine)}
	defer s.close()
	if v := attempt(func() {
		s.run(cluster)
		for _, ends := range cuts {
			s.impair(cut, bothWays, s.machines[ends[0]-1:ends[0]], s.machines[ends[1]-1:ends[1]])
		}
		s.run("repeat 1: advance 40s; mark; advance 30s; changes")
		// The replica that declined is sent its leases once it can take them.
		s.heal()
		s.insist(homeLimit, s.awayFromHome)
	}); v != nil {
		t.Fatal(v.what)
	}
	return s.said[0]
}
