package consensus

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/rules/replica"
)

func TestWordOfACommitCountsOnlyForTheSameEntry(t *testing.T) {
	c, leader := ledByOne(t, 5)
	at := leader.write("a", Urgent)
	c.settle()
	for name, follower := range map[string]*node{"a follower": c.nodes[2], "one that has restarted": c.nodes[3].cutPower()} {
		standing := follower.Standing()
		for _, other := range []replica.Position{{Index: at.Index, Term: at.Term + 1}, {Index: at.Index + 1, Term: at.Term}} {
			if follower.CommitThrough(other) {
				t.Errorf("%s took %v for %v", name, other, at)
			}
		}
		c.settle()
		c.wantApplied(follower.id)
		if !follower.CommitThrough(at) {
			t.Errorf("%s refused %v", name, at)
		}
		c.settle()
		c.wantApplied(follower.id, "a")
		if follower.Committed() != at || follower.Standing() != standing {
			t.Errorf("%s has committed %v, and stands at %+v", name, follower.Committed(), follower.Standing())
		}
	}
}
