package backup

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

func TestANodeListsTheMembersOnlyToACallerThatLacksThem(t *testing.T) {
	view := &membership.View{Nodes: []membership.Node{{ID: 1, Addr: "a:1"}, {ID: 2, Addr: "b:1"}}}
	var s Service
	s.node.Members = membership.NewTracker(view, nil)
	for name, c := range map[string]struct {
		known map[uint32]string
		want  int
	}{
		"release 0.4's command":   {nil, 2},
		"the same list":           {map[uint32]string{1: "a:1", 2: "b:1"}, 0},
		"a node has joined":       {map[uint32]string{1: "a:1"}, 2},
		"two have changed places": {map[uint32]string{1: "b:1", 2: "a:1"}, 2},
	} {
		asker := coordinator{members: map[string]bool{}}
		asker.learn(c.known)
		if got := s.newMembers(&api.IdentifyRequest{MembersDigest: asker.digest}); len(got) != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
