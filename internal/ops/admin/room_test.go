package admin

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

func TestADecommissionMustFit(t *testing.T) {
	t.Parallel()
	// Nodes 1 to 4 are in east, and store 100 MiB each. Node 5 is in west, with all the room that is wanted.
	for name, c := range map[string]struct {
		room    int64
		leaving []ranges.NodeID
		silent  ranges.NodeID
		want    string
	}{
		"it just fits":                    {room: 34},
		"it does not":                     {room: 33, want: "100 MiB of replicas would have to move, and node 2 has room for 33 MiB, and node 3"},
		"a silent node may have room":     {room: 0, silent: 2},
		"another is leaving too":          {room: 99, leaving: []ranges.NodeID{2}, want: "200 MiB of replicas"},
		"other regions take the replicas": {room: 0, leaving: []ranges.NodeID{2, 3}},
	} {
		view := &membership.View{}
		var answers []answer[api.SurveyResponse]
		for id := ranges.NodeID(1); id <= 5; id++ {
			node, room := membership.Node{ID: id, Region: "east", Version: 1}, c.room<<20
			if id == 5 {
				node.Region, room = "west", 1<<40
			}
			a := answer[api.SurveyResponse]{node: node}
			if id != c.silent {
				a.report = &api.SurveyResponse{Vitals: &api.NodeVitals{StoredBytes: 100 << 20, RoomBytes: &room}}
			}
			view.Nodes, answers = append(view.Nodes, node), append(answers, a)
		}
		for _, id := range c.leaving {
			view.Nodes[id-1].Decommissioning = true
		}
		if err := fits(view, view.Nodes[0], answers); c.want == "" {
			equal(t, name, err, nil)
		} else {
			refused(t, refusef("%v", err), c.want)
		}
	}
}
