package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

var leave = ranges.Step{Kind: ranges.LeaveJoint}

// swapping has three voters, of which 3 is giving way to 4.
func swapping(t *testing.T) (*cluster, *node) {
	c, leader := ledByOne(t, 3)
	leader.change(ranges.Step{Kind: ranges.AddLearner, Node: 4})
	c.start(4, vfs.NewCrashableMem(), leader.state)
	leader.Installed(4, leader.state.Applied.Index)
	leader.change(ranges.Step{Kind: ranges.EnterJoint, Node: 4, Outgoing: 3})
	return c, leader
}

func TestJointConfigurationNeedsBothMajorities(t *testing.T) {
	for _, tc := range []struct {
		name    string
		lost    []ranges.ReplicaID
		leave   bool
		commits bool
	}{
		{"only the old", []ranges.ReplicaID{2, 4}, false, false},
		{"only the new", []ranges.ReplicaID{2, 3}, false, false},
		{"both", []ranges.ReplicaID{2}, false, true},
		{"only the new, once it is left", []ranges.ReplicaID{2, 3}, true, true},
	} {
		c, leader := swapping(t)
		if tc.leave {
			leader.change(leave)
		}
		c.isolate(tc.lost...)
		leader.write("a", Urgent)
		if (len(leader.applied) == 1) != tc.commits {
			t.Errorf("%s: the leader has applied %q", tc.name, leader.applied)
		}
	}
}

// A follower that had two changes and knew neither to have committed would count
// votes among replicas that have since left.
func TestCommitOfAChangeIsNeverHeldBack(t *testing.T) {
	c, other := ledByOne(t, 5)
	other.write("a", Announced)
	c.isolate(3)
	other.change(ranges.Step{Kind: ranges.EnterJoint, Outgoing: 5})
	other.change(leave)
	leader := c.elect(2)
	c.heal()
	leader.ping()
	if got := c.nodes[3].state.Desc; !got.Removed(5) {
		t.Errorf("the follower has the whole log, and the replicas %v", got.Replicas)
	}
}

func TestRangeDoesWithoutAnOutgoingVoterThatIsGone(t *testing.T) {
	c, leader := swapping(t)
	// Only replica 3 hears that leaving has committed, and then the leader is lost.
	c.lose = func(m *Message) bool { return m.Kind == Append && len(m.entries) == 0 && m.To != 3 }
	leader.change(leave)
	c.isolate(1)
	if c.nodes[3] != nil || c.campaign(2) {
		t.Fatal("replica 3 should be gone, and the old voters one short")
	}

	c.must(c.nodes[2].Receive(&Message{Kind: Gone, From: 1}))
	if c.campaign(2) {
		t.Fatal("it answered for a voter that is not outgoing")
	}
	c.must(c.nodes[2].Receive(&Message{Kind: Gone, From: 3}))
	c.isolate(1, 4)
	if c.campaign(2) {
		t.Fatal("it won without a majority of the new voters")
	}
	c.isolate(1)
	c.elect(2).write("a", Announced)
	c.wantApplied(4, "a")
}
