package consensus

import (
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

func (c *cluster) doubt(ids ...ranges.ReplicaID) {
	c.doubts = nil
	for _, id := range ids {
		c.doubts = append(c.doubts, proof.Doubt{Replica: id, Weight: proof.Unproved})
	}
}

func TestAnElectionNeedsAProvedMajorityOrEveryVoter(t *testing.T) {
	for _, tc := range []struct {
		name             string
		unproved, silent []ranges.ReplicaID
		wins             bool
	}{
		{"a voter has rebooted beside two silent ones", []ranges.ReplicaID{3}, []ranges.ReplicaID{4, 5}, false},
		{"the candidate has", []ranges.ReplicaID{1}, []ranges.ReplicaID{4, 5}, false},
		{"the candidate has, beside one silent voter", []ranges.ReplicaID{1}, []ranges.ReplicaID{5}, true},
		{"four return after a power cut", []ranges.ReplicaID{1, 2, 3, 4, 5}, []ranges.ReplicaID{5}, false},
		{"all five do", []ranges.ReplicaID{1, 2, 3, 4, 5}, nil, true},
	} {
		c := newCluster(t, 5)
		c.doubt(tc.unproved...)
		c.isolate(tc.silent...)
		if won := c.campaign(1); won != tc.wins || !won && c.count(Vote) > 0 {
			t.Errorf("%s: won is %t, after %d requests for votes", tc.name, won, c.count(Vote))
		}
	}
}

func TestAVoteIsCountedLikeAPreVote(t *testing.T) {
	c := newCluster(t, 5)
	c.doubt(2, 3, 4)
	c.lose = func(m *Message) bool { return m.Kind == VoteReply && m.From == 5 }
	if c.campaign(1) || c.count(VoteReply) != 4 {
		t.Errorf("the candidate is %+v after %d replies, of which one was lost", c.nodes[1].Standing(), c.count(VoteReply))
	}
}

func TestAnUnprovedAcknowledgementWaitsForAQuorum(t *testing.T) {
	for name, unproved := range map[string]ranges.ReplicaID{"a follower's": 3, "the leader's own": 1} {
		t.Run(name, func(t *testing.T) {
			c, leader := ledByOne(t, 5)
			c.doubt(unproved)
			c.isolate(4, 5)
			leader.write("a", Urgent)
			c.wantApplied(1)

			// Nothing more is sent, so the acknowledgement must have been kept.
			c.doubt()
			leader.Reweigh()
			leader.work()
			c.wantApplied(1, "a")
		})
	}
}

func TestUnprovedVotersCommitOnlyWhatAllOfThemHave(t *testing.T) {
	c, leader := ledByOne(t, 5)
	c.doubt(1, 2, 3, 4, 5)
	leader.write("a", Urgent)
	c.isolate(5)
	leader.write("b", Urgent)
	c.wantApplied(1, "a")
	c.heal()
	leader.ping()
	c.wantApplied(1, "a", "b")
}

// Raft sends a follower only 4 MiB that it has not heard acknowledged.
func TestUnprovedVotersCommitALongTailFromAnEarlierTerm(t *testing.T) {
	const entries = 40
	c, leader := ledByOne(t, 5)
	c.isolate(1)
	for range entries {
		leader.Propose((&replica.Command{Kind: replica.Write, Data: []byte(strings.Repeat("x", 200<<10))}).Encode(), Urgent)
	}
	c.settle()
	leader = leader.cutPower()
	c.heal()
	c.doubt(1, 2, 3, 4, 5)
	if c.elect(1); len(leader.applied) != entries {
		t.Errorf("the leader has applied %d of %d entries", len(leader.applied), entries)
	}
}

func TestAVoteIsNeverRepeated(t *testing.T) {
	c := newCluster(t, 3)
	c.lose = func(m *Message) bool { return m.Kind == VoteReply }
	c.campaign(1)
	replies := c.count(VoteReply)
	for _, m := range c.sent {
		if m.Kind == Vote {
			c.queue = append(c.queue, m)
		}
	}
	if c.settle(); replies != 2 || c.count(VoteReply) != replies {
		t.Errorf("there were %d replies, and %d once the requests had been repeated", replies, c.count(VoteReply))
	}
}

func TestASavedCommitOutlastsARestart(t *testing.T) {
	c, leader := ledByOne(t, 3)
	leader.write("a", Announced)
	c.nodes[2].SaveCommit()
	c.settle()
	c.nodes[2].cutPower()
	c.nodes[3].cutPower()
	c.settle()
	c.wantApplied(2, "a")
	c.wantApplied(3)
}
