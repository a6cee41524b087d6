package consensus

import "testing"

func TestStepDownNeedsNoTicks(t *testing.T) {
	c, leader := ledByOne(t, 3)
	leader.StepDown()
	if leader.Standing() != (Standing{Term: 2}) {
		t.Errorf("it has %+v", leader.Standing())
	}
	c.elect(2).write("a", Announced)
	c.wantApplied(1, "a")
}

// The owner must check, or it would say that it had resigned and go on serving.
func TestSoleVoterCannotStepDown(t *testing.T) {
	_, leader := ledByOne(t, 1)
	leader.StepDown()
	if !leader.Leading() {
		t.Error("it stepped down")
	}
}

func TestResignation(t *testing.T) {
	for _, tc := range []struct {
		name   string
		notice Message
		want   Standing
	}{
		{"from the leader", Message{From: 1, Term: 2}, Standing{Term: 2}},
		{"from an earlier term", Message{From: 1, Term: 1}, Standing{Term: 2, Leader: 1}},
		{"from another replica", Message{From: 3, Term: 2}, Standing{Term: 2, Leader: 1}},
	} {
		c, _ := ledByOne(t, 3)
		tc.notice.Kind = Resign
		c.must(c.nodes[2].Receive(&tc.notice))
		if c.nodes[2].Standing() != tc.want {
			t.Errorf("%s: the follower has %+v", tc.name, c.nodes[2].Standing())
		}
	}
}

func TestLostCampaignRaisesNoTermAndCanBeRepeated(t *testing.T) {
	c, _ := ledByOne(t, 3)
	c.isolate(1, 2)
	if c.campaign(2) || c.nodes[2].Standing().Term != 2 {
		t.Fatalf("with nobody's backing it has %+v", c.nodes[2].Standing())
	}
	c.isolate(1) // Replica 3 still takes it for the leader, and has never been ticked.
	c.elect(2)
}

func TestCrossingPreVotesDoNotSplitTheVote(t *testing.T) {
	c, _ := ledByOne(t, 3)
	c.isolate(1)
	c.nodes[3].Campaign()
	if got := c.elect(2).Standing().Term; got != 3 {
		t.Errorf("it leads in term %d", got)
	}
}

func TestPreVoteIsWeighedAgainstAnEntryOfTheSameTurn(t *testing.T) {
	for _, missed := range []bool{false, true} {
		c, leader := ledByOne(t, 3)
		c.isolate(2)
		if missed {
			leader.Propose(nil, Urgent)
			leader.work()
		}
		c.heal()
		c.nodes[2].Campaign()
		c.nodes[2].work()
		voter, backs := c.nodes[3], false
		for i := range c.queue {
			if m := &c.queue[i]; m.To == voter.id {
				c.must(voter.Receive(m))
				backs = voter.WillBack(m)
			}
		}
		if backs == missed {
			t.Errorf("the candidate missed an entry: %t, and is backed: %t", missed, backs)
		}
	}
}

func TestTransferWaitsForItsTargetToCatchUp(t *testing.T) {
	c, leader := ledByOne(t, 3)
	c.isolate(2)
	leader.write("a", Urgent)
	c.heal()
	leader.Transfer(2)
	c.settle()
	if !c.nodes[2].Leading() {
		t.Fatalf("the target has %+v", c.nodes[2].Standing())
	}
	c.wantApplied(2, "a")
}

func TestLostTransferCanBeAborted(t *testing.T) {
	c, leader := ledByOne(t, 3)
	c.isolate(2)
	leader.Transfer(2)
	c.settle()
	leader.Transfer(1)
	leader.write("a", Urgent)
	c.wantApplied(1, "a")
}
