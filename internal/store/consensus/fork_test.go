package consensus

import "testing"

// Only a log of the pinger's term, or an earlier one, can lose an election for being shorter.
func TestALongerHistoryOfAnEarlierTermDoesNotOutdateALog(t *testing.T) {
	c, _ := ledByOne(t, 3)
	leader := c.elect(2)
	c.settle()
	follower, term := c.nodes[3].Group, leader.Group.Standing().Term
	for _, tc := range []struct {
		term, index uint64
		outdated    bool
	}{{term - 1, 100, false}, {term, 101, true}} {
		c.must(follower.Receive(&Message{Kind: Ping, From: 1, To: 3, Term: tc.term, index: tc.index}))
		if follower.Outdated() != tc.outdated {
			t.Errorf("in term %d, after a ping of term %d, outdated is %v", term, tc.term, !tc.outdated)
		}
	}
}
