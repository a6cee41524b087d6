package keeper

import "testing"

func TestDamagedLeaderNeverAcquires(t *testing.T) {
	checkDecisions(t, 1, 1, []decisionCase{
		{name: "sound", change: func(s *scene) { s.Phase = Vacant }, action: Acquire, reason: Committing},
		{name: "damaged", change: func(s *scene) { s.Phase, s.Damaged = Vacant, true }, action: Wait, reason: Damaged},
	})
}

func TestDamagedReplicaCampaignsLast(t *testing.T) {
	damaged, leaving := newScene(2, 1), newScene(5, 1)
	damaged.Damaged, leaving.nodes[5].Leaving = true, true
	got, _ := rank(&damaged.Range, damaged.node)
	if other, _ := rank(&leaving.Range, leaving.node); got <= other {
		t.Errorf("a damaged replica at home has rank %d, and a draining one far away %d", got, other)
	}
}
