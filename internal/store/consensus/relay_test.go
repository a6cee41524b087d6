package consensus

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// unevenLogs leaves only replicas 3 to 5 of five. Replica 1 led, and only replica 3 has its last
// entry, which it has relayed. The result is the relay to replica 5.
func unevenLogs(t *testing.T) (*cluster, *Message) {
	c, leader := ledByOne(t, 5)
	leader.write("a", Announced)
	c.nodes[3].host.SetTime(100)
	c.isolate(2, 4, 5)
	leader.write("b", Urgent)
	c.isolate(1, 2)
	if c.nodes[3].Relay(100); len(c.queue) > 0 {
		t.Fatal("an old entry was relayed")
	}
	c.nodes[3].Relay(99)
	if len(c.queue) != 2 {
		t.Fatalf("the other two followers are sent %+v", c.queue)
	}
	relay := &c.queue[1]
	c.queue = nil
	return c, relay
}

func anyCommand([]byte) bool { return true }

func TestRelayLetsAFollowerThatWasBehindWin(t *testing.T) {
	c, relay := unevenLogs(t)
	c.nodes[5].TakeRelay(relay, 1, anyCommand)
	c.nodes[5].TakeRelay(relay, 1, anyCommand)
	c.settle()
	c.wantApplied(5, "a") // A relay commits nothing.
	c.elect(5).write("c", Announced)
	c.wantApplied(4, "a", "b", "c")
}

func TestRelayIsIgnored(t *testing.T) {
	for name, spoil := range map[string]func(m *Message, leader *ranges.ReplicaID, genuine *func([]byte) bool){
		"from another term":         func(m *Message, _ *ranges.ReplicaID, _ *func([]byte) bool) { m.Term++ },
		"with another term's entry": func(m *Message, _ *ranges.ReplicaID, _ *func([]byte) bool) { m.entries[0].Term++ },
		"after a gap":               func(m *Message, _ *ranges.ReplicaID, _ *func([]byte) bool) { m.index++ },
		"under another leader":      func(_ *Message, leader *ranges.ReplicaID, _ *func([]byte) bool) { *leader = 2 },
		"with an entry that is forged": func(_ *Message, _ *ranges.ReplicaID, genuine *func([]byte) bool) {
			*genuine = func([]byte) bool { return false }
		},
	} {
		c, relay := unevenLogs(t)
		leader, genuine := ranges.ReplicaID(1), anyCommand
		spoil(relay, &leader, &genuine)
		c.nodes[5].TakeRelay(relay, leader, genuine)
		if c.settle(); c.campaign(5) {
			t.Errorf("a relay %s was taken", name)
		}
	}
}

// A relay has no commit index. If it brought a second change of membership, its receiver could campaign among voters
// that are two changes old, with a log that lets it win. Their majorities need not meet those of the present voters.
func TestARelayDoesNotLetAnOldMembershipElectALeader(t *testing.T) {
	c, leader := ledByOne(t, 5)
	leader.change(ranges.Step{Kind: ranges.AddLearner, Node: 6})
	c.start(6, vfs.NewCrashableMem(), leader.state)
	leader.Installed(6, leader.state.Applied.Index)
	c.settle()
	// Replica 2 gets the first change and not its commit, and replica 3 the second change and not its commit.
	c.lose = func(m *Message) bool { return m.To == 5 || m.To == 2 && len(m.entries) == 0 }
	leader.change(ranges.Step{Kind: ranges.EnterJoint, Node: 6, Outgoing: 5})
	c.lose = func(m *Message) bool { return m.To == 5 || m.To == 2 || m.To == 3 && len(m.entries) == 0 }
	c.nodes[3].host.SetTime(100)
	leader.change(leave)

	c.lose = func(m *Message) bool {
		return slices.Contains([]ranges.ReplicaID{2, 3, 5}, m.From) != slices.Contains([]ranges.ReplicaID{2, 3, 5}, m.To)
	}
	leader.write("acknowledged", Announced)
	c.wantApplied(1, "acknowledged")
	// This is what release 0.4 relays.
	three := c.nodes[3]
	relay := &Message{Kind: Relay, From: 3, To: 2, Term: leader.Standing().Term, index: three.storage.applied, entries: slices.Clone(three.entriesFrom(three.storage.applied + 1))}
	c.nodes[2].TakeRelay(relay, 1, anyCommand)
	if c.campaign(2) {
		t.Errorf("replica 2 leads, and has committed %v where the write is %v", c.nodes[2].Committed(), leader.latest.Position)
	}
	if three.Relay(99); len(c.queue) > 0 {
		t.Errorf("a change is relayed, which release 0.4 would take: %+v", c.queue[0])
	}
}
