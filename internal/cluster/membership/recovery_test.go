package membership

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestTwoRecoveriesGiveOutDifferentIDs(t *testing.T) {
	cached, now := &View{Version: 5, Nodes: []Node{{ID: 5, Version: 5}}}, idEpoch.AddDate(1, 0, 0)
	given := map[ranges.NodeID]bool{}
	for _, at := range []time.Time{now, now.Add(time.Minute)} {
		v := cached
		for range 5 {
			var id ranges.NodeID
			if v, id = v.Enlist(Applicant{}, at); given[id] {
				t.Errorf("ID %d was given out twice", id)
			}
			given[id] = true
		}
	}
}

func TestAnOverrideThatKeepsTheListStillSkipsTheSmallIDs(t *testing.T) {
	if got := (&View{Version: 5, Nodes: []Node{{ID: 5}}}).nextID(idEpoch.Add(time.Hour), 1); got != 3600 {
		t.Errorf("got %d, want 3600", got)
	}
}

func TestTheNextNodeID(t *testing.T) {
	for name, c := range map[string]struct {
		version uint64
		now     time.Time
		want    ranges.NodeID
	}{
		"with no recovery":             {5, idEpoch.Add(time.Hour), 6},
		"after one":                    {5 + reseeded, idEpoch.Add(time.Hour), 3600},
		"by a clock that was reset":    {5 + reseeded, time.Unix(0, 0), 6},
		"by one that is a long way on": {5 + reseeded, idEpoch.AddDate(200, 0, 0), 1<<31 - 1},
	} {
		if got := (&View{Version: c.version, Nodes: []Node{{ID: 5}}}).nextID(c.now, 0); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestAnotherHistoryDoesNotPassForTheNextChanges(t *testing.T) {
	cached := &View{Version: 50, Nodes: []Node{{ID: 1, Version: 50, Marks: Marks{Lost: true}}}}
	for name, c := range map[string]struct {
		stored Node
		want   bool
	}{
		"a later change":                  {Node{ID: 1, Version: 51, Marks: Marks{Lost: true}}, true},
		"one that forgets a loss":         {Node{ID: 1, Version: 51}, false},
		"a recovery from an earlier copy": {Node{ID: 1, Version: 40 + reseeded, Marks: Marks{Lost: true}}, false},
	} {
		if got := cached.leadsTo([]Node{c.stored}); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
