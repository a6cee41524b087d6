package recovery

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

func TestARebuiltRangeGetsNoVoterOutsideItsRegions(t *testing.T) {
	survivor := held{node: 5, id: 9, generation: 1, term: 2, index: 10}
	for name, c := range map[string]struct {
		prefix  string
		inside  []uint32
		copies  []held
		want    string
		refused bool
	}{
		"another node inside": {"", []uint32{5, 6}, []held{survivor}, `9 ["", end) on 5 6`, false},
		"none":                {"", []uint32{5}, []held{survivor}, `9 ["", end) on 5`, false},
		"keys with no copy": {
			"eu/", []uint32{6}, nil, `new ["", "eu/") on 4 5 empty; new ["eu/", "eu0") on 6 empty; new ["eu0", end) on 4 5 empty`, false,
		},
		"no copy, and no node": {"", nil, nil, `new ["", end) on empty`, true},
	} {
		census := censusOf([]uint32{4, 5, 6}, c.copies)
		census.View.Rules.Table, _ = placement.NewTable([]placement.Policy{{Prefix: []byte(c.prefix), Regions: []string{"eu"}, Only: true}})
		for _, h := range census.Hosts {
			for _, id := range c.inside {
				if h.NodeId == id {
					h.Region = "eu"
				}
			}
		}
		p, err := NewPlan(census, Options{Lost: []ranges.NodeID{1, 2, 3}, CreateEmpty: true})
		if err != nil {
			t.Fatal(err)
		}
		if got := summary(p); got != c.want || (p.Refusal() != nil) != c.refused {
			t.Errorf("%s: the plan is %s, and its refusal %v", name, got, p.Refusal())
		}
	}
}
